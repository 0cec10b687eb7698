# An unlink that Debezium repeated dropped a new link

**Partly fixed.**

**How it showed.** An independent test unlinked a pair, killed Debezium, and linked the pair again. The repeat reached
Kafka with a new timestamp while the link was in its producer's buffer. Both were left out.

**Cause.** The connector of links took every record of its peer for an unlink, also those that the peer had left out.

**Fix.** `Pending::discount_repeats` ignores the events that the peer's last round lists as left out.

**What is left.** A repeat that is in no round yet still passes for an unlink. It drops an earlier link only if that
link lies behind a record that is at least as late as the repeat. The link cannot simply wait for the peer's verdict,
since the unlink may be waiting for the link. Nor can it go, since the peer may have passed it. A fix must have the peer
judge repeats before it holds them. `known_bug_a_repeated_unlink_that_is_in_no_round_yet_drops_a_late_link` shows it. A
repeat also passes for an unlink once the peer has forgotten it, as a rule over 100,000 events later.

**Cost.** One more pass over the peer's rows that are in a round. It was not measured.

**Test.** `an_unlink_that_was_left_out_as_a_repeat_clears_no_link`.
