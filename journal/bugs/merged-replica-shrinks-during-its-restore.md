# A merged replica is halved in the middle of its restore

**Fixed.** After 124 of 250 machines froze, one survivor seemed cut off. The merged replica then started again on 64
nodes, where it had 126.

**Cause.** A replica counted as merged only while more than half of the voters were fit for it.

**Fix.** It keeps its size until another replica can run.

**Test.** `a_merged_replica_keeps_its_size_when_one_more_node_is_cut_off`
