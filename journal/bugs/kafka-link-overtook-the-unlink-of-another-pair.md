# A link from Kafka overtook the unlink of another pair

**Fixed.**

**How it showed.** An independent test of the clients unlinked a device from a fraudster, waited for Kafka's
acknowledgement, and linked it to a new owner. With no fault, nine of ten new owners were in an alert with the
fraudster.

**Cause.** A link [waited only for unlinks of its own pair](kafka-unlinks-wait-for-other-pairs.md), while each batch of
unlinks waits for an epoch to close. So unlinks were always an epoch behind.

**Fix.** A link waits for every earlier unlink, and an unlink for every earlier link. That alone would cost an epoch for
each unlink. So an unlink does not wait for a link that is itself waiting for an unlink. It goes ahead, and the link is
left out, as if both had been in one epoch. Unlinks may then be early, but never late.

No two records can now wait for each other, so the search for such cycles is gone, with the wrong answer that broke
them. The rule rests on what the peer does, so rounds have format 5, which an old connector refuses.

That also ended a lag without bound, which the same test found. Pairs that were linked, unlinked and linked again passed
one in each epoch. After 30 s of two a second, an unrelated link took 34 s, and now takes 3.

A second test found a lag that the fix had brought. A round took 1 MiB of a partition, and only one or two rounds of
unlinks pass in an epoch, so 1,000 unlinks a second of 2.5 kB left all links behind. A round of unlinks now takes up to
256 MiB. `test_a_backlog_of_large_unlinks_takes_one_round` shows that.

**What is left.** An epoch can close between a batch of unlinks and the links that it passed. It then lacks links, which
joins no strangers unless an account falls under its hub limit. To rule that out, two connectors' batches would have to
join one epoch or neither, which the cluster does not offer. Taking strict turns would pass only a few unlinks a second.
That [has since been fixed](kafka-unlinks-passed-the-links-between-them.md).

**Cost.** If one of these connectors is down and has records, the others wait from the next unlink on. A link that
follows an unlink waits for the close that the unlink waits for. One with a timestamp in the future waits until no
unlink is pending. More links are left out and reported in `NAME.rejected`, above all in a backlog.

In one run with 1 s epochs, a link's epoch closed 0.6 s after it was written, on average. Beside five unlinks a second
that was 1.5 s, and at most 2.5. A backlog of 1.5 million records, with 2% unlinks, took 17 s, and 9% were left out.

**Tests.** `test_an_unlink_waits_for_earlier_links_and_holds_up_later_links_of_every_pair`, which replaces one that
required the overtaking, and `test_links_that_are_soon_unlinked_do_not_take_an_epoch_each`. The model in
`peers/rules/tests.rs` now checks every state on the way, and not only the last.
