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
batch once, in either case. Other batches are kept as before.

**Tests.** `a_salvage_keeps_no_batch_that_was_refused_for_good`, and
`a_pinned_batch_is_named_as_missing_until_its_commit_is_known_unless_it_is_to_be_kept`.

**Cost.** A commit reaches the disk with the next write, so the last pinned batches of a busy cluster are reported as
missing though they were acknowledged and can be read. For a producer that cannot resend the argument stands, and the
operator must choose: `--keep-unconfirmed` keeps them. The old folders are unchanged, so that can be a second salvage.

**Not chosen.** Having our clients reuse a refused id would not help other clients, nor a producer that gives the rows
up. Naming the batches but keeping them leaves a producer no way to take one out.
