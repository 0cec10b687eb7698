# The connector passed records that it could not read

**Fixed.**

**How it showed.** With a misspelt field in `--columns`, all 1,000 records of a topic were set aside, the connector
showed no lag, and correcting the name applied none. So were a removal with a renamed field, Avro with no prefix, other
tools' envelopes, an `until` of `infinity`, and MySQL's unsigned ids from 2^63.

**Cause.** A record was malformed, and passed, unless it was on a list of encodings that probably hold a change. That
list had been lengthened three times.

**Fix.** The rule is turned round. Any record that gives no row stops the connector, unless it is known to change
nothing (`LeftOut`), or `--set-aside-unreadable` is given. The list of binary encodings became one test for text. The
part of it that could pass for CSV is kept for rounds of earlier formats, which must give the same rows. A Debezium row
whose id is NULL is no fault, and links nothing. `infinity` is read, and `--unsigned-ids` reads a wrapped id.
`--columns` may name a column once.

**Cost.** A topic with junk in it needs the option. The good records of the round that has the bad one wait with it.

**Tests.** `test_records_that_a_misspelt_column_stopped_are_applied_once_it_is_corrected`,
`test_the_connector_does_not_pass_a_removal_that_it_cannot_read`,
`any_record_that_gives_no_row_stops_the_connector_and_is_told_its_cause` and
`a_sighting_until_infinity_never_lapses_but_an_old_round_keeps_its_rows`.
