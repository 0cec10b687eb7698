# A spreadsheet changes the ids in the console's CSV

**Fixed.**

An independent test of the console imported the members of a ring, and two long numbers became the same.

**Cause.** Only formulas got an apostrophe, and an id's own apostrophe was not escaped.

**Fix.** So does any id that looks like a number, a numeric date or a truth value, unless it is a plain number of up to
15 digits.

**Test.** `test_a_spreadsheet_cannot_take_a_member_for_another_id`.

**Cost.** A program that reads this CSV must remove one leading apostrophe. The evidence has the ids unchanged.
