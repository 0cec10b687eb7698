# The ids `.` and `..` cannot be read

**Fixed.**

An independent test of the console could open neither those ids nor a large ring around one. The commands could not read
them either.

**Cause.** Browsers and URL libraries drop such parts from a path, even if they are percent-encoded.

**Fix.** The five routes that have an id in their path take it in the query too.

**Test.** `test_it_answers_for_the_very_id_that_was_asked_about`.
