# Evidence hides an unfinished load

**Fixed.**

An independent test of a fraud team's work killed a `load`. Later alerts said `loading`, but their evidence did not.

**Cause.** The document had no such field.

**Fix.** It has `loading`, and the console says so of a ring.

**Test.** `acceptance/test_python_rows.py`.
