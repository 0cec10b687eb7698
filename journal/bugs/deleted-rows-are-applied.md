# Rows that were marked as deleted were applied

**Fixed.**

**How it showed.** An independent test with other tools' files loaded rows with `_fivetran_deleted`, `-D` or a `diff` of
-1, and all became live. Ten of 23 marks passed.

**The cause.** Only `load` looked, and only if `delta` or `value` was missing. It knew whole names, and one unknown word
in a column turned its check off.

**The fix.** [One judge](../meaning.md) looks at each cell of every unread column, for every reader.

**Tests.** `test_no_reader_applies_a_row_that_is_marked_as_deleted`.
