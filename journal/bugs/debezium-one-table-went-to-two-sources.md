# One table's rows went to two sources

**Fixed.**

**How it showed.** An independent test with a real Debezium routed a partitioned table to one topic, moved a table to
another schema, and typed `TRUNCATE Links` for `links`. Each left deleted links for good.

**Cause.** A source was opened in silence for each new spelling of a table's name.

**Fix.** The connector stops at a second name until it is given `--renamed-table` or `--other-table`. `--gone-table`
removes the rows that came under a name. MySQL's truncation also matches its table in lower case. Other events do not,
since two tables can differ in their case alone.

**Tests.** `a_second_table_stops_the_connector_until_it_is_said_to_be_the_first_or_another`,
`a_table_that_is_gone_loses_its_links_though_format_6_sent_them`,
`a_truncation_in_other_letters_takes_its_tables_links`.
