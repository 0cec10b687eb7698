# Two whole disks of five could not be salvaged

**Fixed,** but for the cases below.

An independent follow-up of suspected losses killed one node of five, and lost three other disks ten seconds later. The
checkpoint could not be decoded.

**Cause.** Chunks that are saved before a crash is noticed need two fragments, and only one of the two survivors has
any. The salvage knew only the best log.

**A first fix** falls back on the next best log, and reports how far the old cluster had come. That works while the
other survivors still have their fragments of the earlier checkpoint. The finder's race still failed, at its fourth try.

**Fix.** A chunk that four nodes of five hold waits for the fifth. If that has fallen silent, the chunk is stored again
as whole copies, as it would be once the crash was noticed. If it still answers after 0.5 s, the chunk commits.

**Tests.** `two_disks_of_five_have_a_checkpoint_that_was_saved_as_one_of_their_nodes_crashed`, and for the fallback,
`test_a_salvage_falls_back_on_the_checkpoint_of_nodes_that_stopped_earlier`.

**Cost.** Only clusters of five pay. A save goes at the pace of its slowest holder while that is under 0.5 s behind. A
crash delays a save by about an election timeout.

**What is left.** A node that is over 0.5 s behind with its fragments can crash before it has caught up. Nor is a chunk
stored whole on disks that could not hold the checkpoint twice more, since a save that does not fit stops all input.
`known_bug_two_tight_disks_of_five_lack_a_checkpoint_that_was_saved_as_one_of_their_nodes_crashed` shows that. Batches
never wait for a fifth holder. The salvage lists those that it lacks.

**Two tries that failed.** [One patch](../../experiments/chunks-on-all-five-nodes.patch) always waited for the fifth
holder. In `a_sound_replica_does_not_wait_with_a_bulk_load_for_one_on_a_thin_link`, a sound majority then waited for
42 s. The same rule for batches too failed four other tests.

We then stored a chunk whole whenever its fifth holder was late, even if that answered. It doubled the bytes on links
that all lost packets, and cost a generation in `loss_that_all_links_share_costs_nothing_whichever_packets_are_lost`.
