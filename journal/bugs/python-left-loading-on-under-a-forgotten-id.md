# Python left `loading` on under a forgotten id

**Fixed.**

**How it showed.** An independent test of the Python client sent another large table under an id of over 300 epochs
before. The call failed, and every later epoch said `loading`.

**Cause.** The call cleared its mark after a conflict, but not after `gone`.

**Fix.** It clears it after both.

**Test.** `reproductions/fixed/python_table_under_a_forgotten_id_leaves_loading_on.py`.
