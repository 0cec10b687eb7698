# After `salvage --without-checkpoint`, resending doubles batches

**Fixed.**

The flag kept five batches and forgot their ids. Five more had been acknowledged in the same epoch, so a producer had to
double the first or lose the second.

**Cause.** The ids behind the lost checkpoint must be freed, and all were freed with them.

**Fix.** The kept batches keep their ids, now in epoch 0, even those that the old cluster had forgotten. Every other id
is freed. The advice is then the same as for any salvage: send everything again, under the same ids. A session that the
log knows goes on, though its name holds an epoch that the new cluster has yet to reach.

**Test.** `without_the_checkpoint_sending_everything_again_applies_each_batch_once`, and
`without_the_checkpoint_an_old_session_goes_on_and_shuts_out_no_new_one`.

**Cost.** That of [keeping the ids](salvaged-cluster-refuses-its-missing-batches.md).
