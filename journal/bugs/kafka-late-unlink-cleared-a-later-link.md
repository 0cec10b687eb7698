# An unlink that reached Kafka late cleared a later link

**Fixed.**

**How it showed.** It was left open by [an earlier fix](kafka-second-producer-reverses-an-unlink.md). A pair was linked
while its unlink was still in a producer's buffer, and ended up unlinked.

**Cause.** The connector of unlinks never looked at the links that were already applied.

**Fix.** It now looks through those that are no earlier than its unlinks (`peers/passed.rs`), and stops at an unlink
that one of its pair has overtaken. An unlink also waits until the peer has seen it, if a later link of its pair may be
on its way.

Neither applying the unlink nor leaving it out gives the right sum. Applying it and sending the later links again
would, but one connector would then write to another's input, and an epoch between the two would lack a true link.

**Cost.** Each batch of unlinks asks Kafka one more question. A producer of unlinks whose clock is slow can stop the
connector, and with it the links. So can a broker's restart, if separate producers write the same pairs. Their records
have no order but the one in which they arrive, which `--apply-late-unlinks` accepts.

**Tests.** `test_an_unlink_that_reaches_kafka_after_a_later_link_was_applied_is_refused` and
`an_unlink_that_lands_late_gives_the_right_sums_or_is_refused`.
