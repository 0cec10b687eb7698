# A salvage kept a batch that was refused, so its rows could be in twice

**Fixed.**

A leader logged a batch that was pinned to an epoch, and was cut off. The others closed that epoch, and answered the
resend with `409 epoch-closed`, so the producer sent the rows under a new id. The old leader's disk was the best that
survived. The salvage kept the first batch, and the producer's resend added the second.

**Cause.** A salvage kept every entry that is not known to have committed. That disk would be just the same if the entry
had been acknowledged, so we had argued that no rule can be right in both cases. But the producer knows which it was,
and the report already asks it to send every acknowledged batch of that epoch again.

**Fix.** Only a pinned batch can be refused for good after an attempt of it was logged. So the salvage leaves out the
pinned batches that are not known to have committed, and names them as missing. Following the report then applies each
batch once, in either case. Other batches are kept as before, which took
[one more rule](salvage-keeps-an-unpinned-batch-that-was-refused.md).

**The first fix went too far, twice.** It kept the close that followed such a batch, which with `replay` is often in the
same entry. The new cluster then announced the epoch without the batch, and `replay` stopped there for good. So the
closes from that epoch on are now taken back. None is known to have committed either. It also left out batches that
a majority of the logs held, as when a whole cluster is stopped just after its last batch. Those have committed, and are
kept.

**That count of a majority had two holes.** It compared hashes, which leave out terms, so the empty first entries of two
leaders passed for one. And it let the new nodes alone commit the entry that ends a joint stage, which the old ones
could still overwrite. Either way a batch that was later refused could be kept. It now compares terms too, and wants a
majority of every membership since the last commit. Both were found by reading, and shown on logs that were made by
hand: `the_empty_first_entries_of_two_leaders_are_not_counted_as_one` and
`the_new_nodes_alone_do_not_commit_the_entry_that_ends_a_joint_stage`.

**Tests.** `a_salvage_keeps_no_batch_that_was_refused_for_good`,
`a_batch_that_is_left_out_as_unconfirmed_can_be_sent_to_its_own_epoch`,
`a_pinned_batch_that_a_majority_of_the_logs_have_is_kept` and
`a_pinned_batch_is_named_as_missing_until_its_commit_is_known_unless_it_is_to_be_kept`.

**Cost.** A commit reaches the disk with the next write, so from a minority of the logs the pinned batches of the last
second or so are reported as missing though they were acknowledged and can be read. For a producer that cannot resend
the argument stands, and the operator must choose: `--keep-unconfirmed` keeps them. The old folders are unchanged, so
that can be a second salvage.

**Not chosen.** Having our clients reuse a refused id would not help other clients, nor a producer that gives the rows
up. Naming the batches but keeping them leaves a producer no way to take one out.
