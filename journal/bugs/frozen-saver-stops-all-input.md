# Frozen workers in the replica that is to save stop all input

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** On six nodes with two replicas, one node's workers froze after a checkpoint was planned for their
replica. The other announced on time, but nothing was saved, and at the limit on unsaved work all input was refused for good.

**Cause.** Checkups need an overdue epoch, and a saver reports being stuck only once it has reached its cut. Only one
checkpoint may be pending.

**Fix.** The leader withdraws a cut that another replica has passed, once its saver has completed no epoch for 20 s. A
replica that keeps up saves next. A bulk load and a change of job keep their cuts.

**What failed.** At first this acted only at the leader's own limit. The tester's script then passed, but in a story a
node went on refusing input. Followers go by their own estimates.

**Cost.** A saver that is merely 20 s slower over one epoch loses its turn, and the next save is a full one.

**Test.** `input_does_not_wait_for_good_for_a_saver_whose_workers_are_frozen`
