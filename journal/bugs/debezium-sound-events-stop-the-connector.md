# Three kinds of sound Debezium events stopped the connector

**Fixed.**

**How it showed.** An independent test against a real Debezium found three stops. None gives a wrong answer. All came
with [the checks of repeats](debezium-repeats-were-guessed.md), which stay, since they prevent lasting wrong links.

| Case | The event looks like |
|---|---|
| An `UPDATE` moves rows onto each other's `DEFERRABLE` keys | A second row with one key |
| An outbox with `skipped.operations=d` uses a key again | An insert after a missed delete |
| Debezium restarts within a second, and repeats its last event | An equal row of one `COPY`, under a key that is not unique |

**Cause.** The checks took a key to name one row after every event, and a restart to take a second.

**Fix.** In the first two cases, a sound topic and a broken one have the same events up to the stop. So the stop names
`--reused-keys`, with which a new event need not begin with its key's last row. Repeats are still found by their places.
Keeping several rows for a key until its transaction ends was rejected: it would not help an outbox, and it would find
a broken topic only after applying its row.

The operator now [says that keys are unique](debezium-skips-a-truncation.md), so the third is a repeat. Equal events
that were read under 20 ms apart still stop the connector, since they show that word to be false.

**Cost.** With `--reused-keys`, a topic that has missed a change goes unnoticed.

**Tests.** `each_change_counts_once_under_a_deferrable_key_and_in_an_outbox_if_keys_are_said_to_be_reused`,
`a_repeat_after_a_restart_within_a_second_counts_once` and
`test_a_key_that_is_used_again_needs_a_word_and_its_repeats_still_count_once`.
