# Python resends a used iterator as an empty batch

**Fixed.**

An independent test of the clients lost every row in the documented resend.

**Cause.** The id carried the rows only from the first `PUT`.

**Fix.** An iterator is remembered until a call succeeds. Its resend has the same rows, or raises.

**Test.** `test_what_is_left_of_an_iterator_does_not_pass_for_all_of_it`.

**Cost.** A cursor that was interrupted must be replaced, and only the latest 4,096 iterators are remembered.
