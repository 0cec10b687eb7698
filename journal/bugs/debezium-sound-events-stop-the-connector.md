# Three kinds of sound Debezium events stop the connector

**Open.**

**How it showed.** An independent test against a real Debezium found three stops. None gives a wrong answer. All came
with [the checks of repeats](debezium-repeats-were-guessed.md), which stay, since they prevent lasting wrong links.

| Case | The event looks like | Test |
|---|---|---|
| An `UPDATE` moves rows onto each other's `DEFERRABLE` keys | A second row with one key | `known_bug_rows_that_share_a_deferrable_key_within_a_transaction_stop_the_connector` |
| An outbox with `skipped.operations=d` uses a key again | An insert after a skipped truncation | `known_bug_an_outbox_that_uses_a_key_again_stops_the_connector` |
| Debezium restarts within a second, and repeats its last event | An equal row of one `COPY`, under a key that is not unique | `known_bug_a_repeat_after_a_restart_within_a_second_stops_the_connector` |

**Cause.** The checks take a key to name one row after every event, and a restart to take a second.

**Why no small fix will do.** In the last two cases, a sound topic and a broken one can have the same events. In the
first they differ only by the end of the transaction, so the connector would have to look ahead, and keep several rows
for a key. That was not tried. Each stop's message now names these causes.
