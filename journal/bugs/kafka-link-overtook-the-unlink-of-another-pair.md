# A link from Kafka overtook the unlink of another pair

**Fixed.**

**How it showed.** An independent test of the clients unlinked a device from a fraudster, waited for Kafka's
acknowledgement, and linked it to a new owner. With no fault, nine of ten new owners were in an alert with the
fraudster.

**Cause.** A link [waited only for unlinks of its own pair](kafka-unlinks-wait-for-other-pairs.md), while each batch of
unlinks waits for an epoch to close. So unlinks were always an epoch behind.

**Fix.** A link waits for every earlier unlink. That alone would cost an epoch for each short-lived link, since its
unlink would wait for it, and the next link for that unlink. So an unlink does not wait for a link that is itself
waiting for an unlink. It goes ahead, and the link is left out, as if both had been in one epoch. Unlinks may then be
early, but never late.

No two records can now wait for each other, so the search for such cycles is gone, with the wrong answer that broke
them. The rule rests on what the peer does, so rounds have format 5, which an old connector refuses.

**Cost.** All links wait while the connector of unlinks is down and has records. A link that follows an unlink waits
for the close that the unlink waits for. In a backlog, more links are left out and reported in `NAME.rejected`.

**Tests.** `test_an_unlink_waits_for_earlier_links_and_holds_up_later_links_of_every_pair`, which replaces one that
required the overtaking, and `test_links_that_are_soon_unlinked_do_not_take_an_epoch_each`. The model in
`peers/rules/tests.rs` now checks every state on the way, and not only the last.
