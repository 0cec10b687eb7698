# An unlink that Debezium repeated dropped a new link

**Fixed.**

**How it showed.** An independent test unlinked a pair, killed Debezium, and linked the pair again. The repeat reached
Kafka with a new timestamp while the link was in its producer's buffer. Both were left out.

**Cause.** The connector of links took every record of its peer for an unlink, also those that the peer had left out.

**Fix.** `Pending::discount_repeats` ignores the events that the peer's last round lists as left out.

At first, a repeat that was in no round yet still passed for an unlink. The link could not wait for the peer's verdict,
since the unlink might be waiting for the link. [Now it can](kafka-link-overtook-the-unlink-of-another-pair.md), and
only an unlink that was applied clears a link. Each batch of unlinks waits for the earlier links, so the peer does not
forget a repeat while those still need it.

**Cost.** One more pass over the peer's rows that are in a round. It was not measured.

**Tests.** `an_unlink_that_was_left_out_as_a_repeat_clears_no_link` and
`a_repeated_unlink_that_is_in_no_round_yet_clears_no_link`.
