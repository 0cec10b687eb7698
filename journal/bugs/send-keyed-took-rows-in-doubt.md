# `send_keyed` took rows in doubt, and a refused call barred versions

**Fixed.**

**How it showed.** An independent test of the clients found it. A key of two columns with `nan` in one gave 50 rows one
key. A struct with `deleted: true` was linked. A call that forgot `version` was refused, and the source then refused
versions for good.

**Cause.** Python joined a key's parts before a node saw them, showed a struct as one null, and took its era before it
read a row.

**Fix.** A node checks each part as a key of its own, and is shown a struct's fields. A source's first era is taken only
after a node has checked the rows. The one judge now excuses a `delete` that is marked as deleted, for every way in.

**Cost.** One more request for each part of a key of several, and one for a source's first call.

**Test.** `test_send_keyed_judges_rows_as_load_does_and_a_refusal_bars_no_versions`.
