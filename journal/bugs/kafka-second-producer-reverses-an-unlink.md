# A second producer reversed a link and its unlink

**Fixed.**

**How it showed.** An independent test of the Kafka connector sent a link, and its unlink 10 ms later, with
`linger.ms=50`. Another producer's link reached the partition first. Nine of ten links outlived their unlinks.

**Cause.** A record counted as no earlier than those before it in its partition, so the link waited for its unlink.

**A failed try.** A pair's own timestamps were compared, and a wait against the order of a partition ended after half a
second, since such waits can form a cycle. That failed whenever the other connector was down. On a busy machine it also
failed for up to three links of ten. No wait can be long enough, since a link may reach Kafka at any later time.

**Fix.** A link that its later unlink has passed, or will not wait for, is left out. That gives the sums of the order of
timestamps. Each connector writes in its rounds how much of the other's topic it has seen, so that a link is never sent
while its unlink is passing it. No clock is read. A link waits for an earlier unlink behind a later one, unless it finds
that the later one is waiting for it in turn.

**What no reader can do.** An unlink that reaches Kafka after a later link of its pair was applied clears that link too,
as it does in such a cycle. The link may be in a final epoch by then. The unlink was unacknowledged when the link was
produced, so Kafka gives the two no order. The connector [now stops](kafka-late-unlink-cleared-a-later-link.md) at it.

**Cost.** With a peer, each batch of links asks Kafka one more question. A link that has a later unlink waits while the
connector of unlinks is down. A link that is left out appears in no epoch. If its producer's clock is slow, a link that
is made soon after an unlink is now left out, as it always was cleared in a backlog.

**Tests.** `timestamps_decide_the_sums_however_late_a_link_lands_and_whenever_a_connector_pauses`,
`test_a_link_that_reaches_kafka_after_its_unlink_was_applied_is_left_out`,
`test_an_unlink_waits_for_a_stopped_connector_to_see_it_if_its_link_is_behind_a_later_one`, and
`reproductions/fixed/kafka_link_waits_for_its_later_unlink.py`.

**The script once failed by chance.** When topics of one partition came to need `--clocks-agree`, its connector stopped
at the first unlink. The script did not notice, and passed unless the first link had already been applied. It now gives
that option, and fails if the connector stops.
