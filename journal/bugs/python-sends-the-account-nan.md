# Python sends a missing id as the account `nan`

**Fixed.**

An independent test of the clients got an alert that named 49 strangers.

**Cause.** Any value was turned into text.

**Fix.** Only strings, whole numbers and UUIDs are ids, in reads too.

**Test.** `test_a_value_that_spells_no_id_is_neither_sent_nor_looked_up`.

**Cost.** Other objects must be converted first.
