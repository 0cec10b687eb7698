# A probe from another cluster, under a removed id, could stop elections

**Fixed.**

In a simulation with strangers, six nodes of eight were up, and elected no leader. The cluster was shrinking, and needed
the vote of one node. That node refused every log, its own too, for lacking a commit of term 5. The cluster was in
term 3.

**Cause.** A probe under a removed id is answered if it names another cluster or none, since that node may have lost its
disk. Every message says how far its sender has applied the log, and that was noted unless the sender stood as foreign.
But a removed id stands as removed, whatever cluster it names. The other cluster had had more changes of nodes, so the
node took its own history to have missed one, and put the stranger's position in place of the furthest commit that it
had heard of. That lasted until it restarted, or its log passed that position. The removed node's key is all it takes.

**Fix.** How far a sender has applied the log is noted only if it is in this cluster and has not been removed, as was
already so for a hello.

**Test.** `a_probe_from_another_cluster_under_a_removed_id_does_not_stop_elections`. It was first shown by `cargo xtask
sim cluster --strangers --resize --machines 5 --sparse --seed 3`, which later changes of timing have dealt afresh.

**Cost.** None.
