# Rows that differed only in their key counted once

**Fixed.**

**How it showed.** An independent test of the Kafka connector left the primary key out of Debezium's columns. Two rows
for one pair counted once, so deleting one removed the link.

**Cause.** The search for repeated events hashed the position and the rows. Rows of a snapshot share a position.

**Fix.** The record's key is hashed too.

**Test.** `reproductions/fixed/debezium_rows_that_differ_only_in_their_key_count_once.py`.
