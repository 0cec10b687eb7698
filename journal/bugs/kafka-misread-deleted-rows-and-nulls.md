# The connector applied deleted rows, and joined strangers through nulls

**Fixed.**

**How it showed.** A retracted `true` left an account flagged. A Debezium update that set `deleted_at` kept its link.
The text `NULL` became an account, and so did a column's default, which Kafka Connect writes for a null.

**Cause.** The connector looked only at the fields that it read, and took any valid id for a real one.

**Fix.** Every row of every encoding goes through `Input::judge`, as those of `load` do. `--soft-deletes` turns a marked
row of a table into a delete. An id that may be null and equals its default stops the connector, until `--nulls-kept`.
Without a schema nothing shows that, so the converter's setting is part of `--debezium-set-up`. Each round holds these
words, and tells the node to allow every id, so that it gives the same batch later.

**Tests.** `a_row_whose_meaning_is_in_doubt_needs_a_word_in_every_encoding` and
`test_an_id_that_looks_missing_needs_a_word_but_not_in_a_round_of_format_5`.
