# Python's `send` refused rows that the last release took

**Fixed.**

**How it showed.** An independent test of the clients found that the new checks of rows refused numpy's records,
`ipaddress` objects, and the blank lines of `csv.reader`. A cursor that had once given a bad row was refused for good.
A table's column of UUIDs had always been refused. And `itertuples()` of a frame that lacked a column sent its index.

**The cause.** The checks listed the types that their author had thought of. A cursor that has run a new query looks
just like one that is half read.

**The fix.** Those types are taken, and a record's names count as a named tuple's do. A refused cursor is read to its
end, so any later row belongs to a new query. A first field `Index` counts only if the others have the right names.

**Not chosen.** Reading every refused iterator to its end would take more from a queue. Trusting any cursor would let
the rest of a half-read one pass for all of it.

**Tests.** `test_records_addresses_and_blank_lines_are_taken`, `test_a_refused_cursor_is_taken_only_with_a_new_query`,
`test_a_tables_uuids_are_spelled_as_a_rows_are` and `test_a_frames_index_does_not_fill_in_for_a_missing_column`.
