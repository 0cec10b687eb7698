# Python's `changes()` could not read a feed with a long field

**Fixed.**

In a job with text in its output, a field of over 131,072 characters ended that epoch's feed with `_csv.Error`, every
time. A batch may hold rows eight times as long.

**Cause.** That is the default limit of Python's `csv`.

**Fix.** `changes()` raises the limit to the length of the feed, which is in memory already.

**Test.** `test_a_feed_is_read_however_long_its_fields`, in `acceptance/test_python_text.py`.

**Cost.** `csv` has one limit for the whole process, so the program's own readers get the higher one too.
