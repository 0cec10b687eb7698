# A truth value was ordered against a quoted one as text

**Fixed.**

**How it showed.** An independent test of inputs compared `--where` with DuckDB. `is_test > 't'` took the rows with
`true`, of which SQL takes none.

**Cause.** A quoted word was taken to show that its column holds text.

**Fix.** The comparison is refused if both sides are truth values, and have another order as such.

**Test.** The table of quoted comparisons in `crates/server/src/rows/sql/tests.rs`.
