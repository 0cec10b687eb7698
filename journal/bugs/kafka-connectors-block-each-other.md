# Three Kafka connectors starved one another

**Fixed.**

They applied nothing for up to 50 s.

**Cause.** A round counted only at the offset that its writer expected. A round that did not count took an offset too,
and so spoilt the others' next ones.

**Fix.** A round names the round that it follows, and the first to do so counts wherever it lands. So every contest has
a winner.

**Test.** In `acceptance/test_kafka.py`, `test_a_round_that_does_not_count_spoils_no_other`.

**Cost.** A writer reads the log back after each write. The format changed with
[the fix for a broker's power cut](kafka-loses-records-after-broker-power-loss.md).
