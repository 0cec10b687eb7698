# The console answers for another id

**Fixed.**

An independent test of the console searched for `bob `, with a space, and got the ring of `bob`.

**Cause.** The search box trimmed its text, and the page collapsed spaces.

**Fix.** Only numbers are trimmed. An id with odd spaces or invisible characters is shown in quotes, with escapes.

**Test.** `test_it_answers_for_the_very_id_that_was_asked_about`.
