# `--where` compared numbers and times as text, and rounded times

**Fixed.**

**How it showed.** Two independent tests found it. `cents >= '500'` took 99. `ts < '2026-03-01 12:00'` took none of the
morning. A bound of `23:59:59.999999` took all of the next day. A float32 of 0.7 met `>= 0.7` in `load`, and not in
Python. Spark's 9999-12-31 wrapped round inside a struct.

**Cause.** A quoted text that was no whole RFC 3339 time was compared by its bytes. Times were rounded to a millisecond
as they were read. Each reader widened floats in its own way, and only outermost INT96 columns got a wide unit.

**Fix.** Times keep their nanoseconds until `until` is made, and a literal is read as SQL reads one. A comparison whose
answer depends on a type that CSV cannot give is refused. One function widens a float, and every INT96 field gets its
unit.

**A sibling.** In CSV with semicolons, `1.250` was less than 500. Such a cell is now refused if it matters whether its
point groups thousands.

**A regression.** The first fix doubted every string that spelt a number, so a payer's zip code of `0` stopped
`zip <> '00000'`, as an independent test of it found. JSON's strings are now no numbers, and a literal that begins with
a letter is text.

**Test.** `test_every_way_in_gives_duckdbs_links`, `test_a_condition_that_one_way_in_refuses_is_refused_by_all`.
