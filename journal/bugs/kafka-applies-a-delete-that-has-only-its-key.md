# A Debezium delete that had only its key left the link

**Fixed.**

**How it showed.** An independent test of the Kafka connector deleted a row under PostgreSQL's default replica identity.
The connector applied `0,0,-1` and said nothing.

**Cause.** It expected nulls in the columns that were not logged. Debezium fills required ones with their default or the
zero of their type.

**Fix.** `encoding/old_row.rs` stops at an old row that may have been filled in. A whole row can look the same, since 0
is an account, so `--whole-old-rows` settles it. This and the other changes to reading make round format 4. Earlier
rounds are read by their own rules.

**Test.** `what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.

**Cost.** A table with an account 0 needs the option.
