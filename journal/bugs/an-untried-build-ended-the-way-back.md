# A build that had no trial ended the way back

**Fixed.** No release had it with this consequence.

**Found by** a check of [the refusal of wrapped labels](labels-wrapped-on-a-crowded-shard.md), on a real node.

**How it showed.** `node --upgrade` took over a checkpoint of 0.6 that covered every epoch. The format rose, the job
then refused that state, and neither program could export it.

**Cause.** With no epoch to compute again there is no trial, and the format rose as soon as the build was the cluster's.
A `change-job` to a build that could not load the checkpoint ended the way back in the same way.

**Fix.** While a checkpoint covers every announced epoch and the build has announced none, the format stays. The old
program's `node --upgrade` or `change-job` then takes the cluster back.

**Cost.** With manual epochs, such a cluster keeps the old format until its next epoch is announced.

**Tests.** `a_build_that_takes_over_with_no_trial_leaves_the_way_back_until_it_has_announced_an_epoch`, and at the real
size `a_wrapped_state_of_0_6_is_stranded_by_node_upgrade.py`.
