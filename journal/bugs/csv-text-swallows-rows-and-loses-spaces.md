# Text in CSV swallowed later rows, and lost its spaces

**Fixed.**

**How it showed.** In a job with a text column, a quote that was never closed took the rest of the body into its field,
and the batch was acknowledged. `" a "` and `"a"` became one key, though they were two in Arrow.

**Cause.** The `csv` crate never fails on a quote, and every field was trimmed.

**Fix.** Each row's bytes are checked: a quoted field must end with a quote, followed by a comma or the end of the line.
That also catches two stray quotes on different lines. Only numbers are trimmed. Python had two faults of the kind:
`changes()` split rows at characters such as U+2028, and `send` could leave a carriage return unquoted.

**Tests.** `text_in_csv_…` in `server/src/rows/tests.rs`, whose property test now draws spaces, quotes and line breaks;
`acceptance/test_python_text.py`.

**Cost.** A second pass over bodies that hold a quote. A producer that writes `1, a` now sends the text ` a`. Numbers
given as Arrow strings may now have spaces around them too.
