# A slow increment is followed by a full save in the other replica

**Fixed.** On 250 machines of one core, an increment left its replica about 10 s behind. The other replica, which was
serving the clients, then saved its whole state. Input was refused for 18 s.

**Cause.** The chain passed to another replica whenever a checkpoint was due and its owner was over one epoch behind.
After a slow save, both are always true.

**Fix.** The replica that made the last save stays the saver while it is behind by less than twice what that save took,
and by less than 20 s.

**Test.** `a_replica_that_a_slow_save_has_put_behind_keeps_the_chain`
