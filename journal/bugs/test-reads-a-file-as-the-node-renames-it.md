# A test of tokens read a file as its node renamed it

**Fixed.**

**How it showed.** One run of all the tests failed with `FileNotFoundError`, in a test that searches a running node's
folder for secrets.

**Cause.** A node renames its witness at each write, so a listing of the folder can be stale.

**Fix.** `stored_bytes` in `acceptance/live_files.py` lists the folder again, and reads every file or fails. The product
did not change.
