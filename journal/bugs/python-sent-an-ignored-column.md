# Python sent an ignored column that a condition happened to spell

**Fixed.**

**How it showed.** An independent test of the clients found it. With `ignore=["card"]` and `method = 'card'`, the card's
whole number went to a node. `send_keyed` also showed an ignored field of a dict.

**Cause.** The client searched the mapping's text for each column's name, and did not skip its literals.

**Fix.** It splits the mapping into its fields' names, without literals, kinds or comments. A column that is both
ignored and read is refused.

**Test.** `test_an_ignored_column_never_leaves_the_process`.
