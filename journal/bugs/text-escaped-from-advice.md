# An event's text escaped from the advice that `load` printed

**Fixed.**

**How it showed.** An independent test of the clients found it. A device id with a quote and a semicolon gave advice
that ran a second command when it was pasted. A terminal's escapes were printed raw.

**Cause.** Each message put its own quotes around the text.

**Fix.** `rows/quoting.rs` has one function for a text in a message, and one for a word of a shell.

**Test.** `test_advice_is_one_word_for_a_shell_and_has_no_escapes`.
