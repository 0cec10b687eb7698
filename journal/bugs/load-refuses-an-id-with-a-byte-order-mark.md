# `load` refused an id that begins with U+FEFF

**Fixed.**

**How it showed.** An independent test of the clients could not load such an id from CSV.

**Cause.** The check for [joined files](a-second-header-is-a-link.md) looked at the field without its quotes.

**Fix.** A file's own mark comes before any quote, so one within quotes is text. Exports quote such ids. A mark outside
quotes is still refused, since it may begin another file.

**Cost.** One comparison for each row of CSV.

**Test.** `test_a_quoted_id_may_begin_with_a_byte_order_mark`.
