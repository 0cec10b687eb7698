# Two whole disks of five could not be salvaged

**Partly fixed.** The salvage may give only the state of the node that stopped first, or fail as before.

An independent follow-up of suspected losses killed one node of five, and lost three other disks ten seconds later. The
checkpoint could not be decoded.

**Cause.** Chunks that are saved before a crash is noticed need two fragments, and only one of the two survivors has
any. The salvage knew only the best log.

**Fix.** It falls back on the next best log, and reports how far the old cluster had come. That works while the other
survivors still have their fragments of the earlier checkpoint. A whole fix must code such chunks again after the crash.

**Tests.** `test_a_salvage_falls_back_on_the_checkpoint_of_nodes_that_stopped_earlier` has the fallback. The finder's
race still failed, at its fourth try.
`known_bug_two_disks_of_five_lack_a_checkpoint_that_was_saved_as_one_of_their_nodes_crashed` shows what is left.

**A try that failed.** [One patch](../../experiments/chunks-on-all-five-nodes.patch) commits a chunk of two fragments
only once all five nodes hold it. The salvage then works, and takes no more disk. But one slow node holds up the save:
in `a_sound_replica_does_not_wait_with_a_bulk_load_for_one_on_a_thin_link`, a sound majority waited for 42 s. That takes
one ordinary fault, and this bug takes four, so we left it out. The same rule for batches too failed four other tests.
