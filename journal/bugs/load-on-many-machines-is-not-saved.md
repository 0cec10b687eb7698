# A load on many machines is too small to be saved

**Fixed.** On 250 simulated machines, recovery from the loss of 124 soon after a load of 1.4 GB took 51 s. There was no
checkpoint, so the load was repeated.

**Cause.** An epoch was a bulk load only with 8 MiB for each node. But nodes beyond a few make a load little quicker to
repeat.

**Fix.** At most sixteen of the nodes that a cluster forms with count. That recovery takes 16 s. Existing clusters keep
their setting.

**Test.** `a_bulk_load_need_be_no_larger_on_many_nodes_than_on_sixteen`
