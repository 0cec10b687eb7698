# `load` judged only the fields of the first JSON line

**Fixed.**

**How it showed.** An independent test of the clients found it. Spark leaves out nulls. If the first suspect had no
`cleared_at`, all 50 cleared accounts were flagged. A later `until` or `version` was dropped.

**Cause.** The first line stood for the header.

**Fix.** A field joins the header when it first appears, and is judged then. A batch of JSON refuses `epoch` on any
line.

**Test.** `test_a_field_is_judged_on_whichever_line_it_first_appears`.
