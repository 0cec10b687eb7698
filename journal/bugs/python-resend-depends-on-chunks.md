# Python's late resend of a large table depended on its chunks

**Fixed.**

**How it showed.** An independent test of the clients resent the same rows after 300 epochs, and got `Unknown`.

**Cause.** A forgotten piece is [proved by a hash](python-takes-forgotten-pieces-for-its-own.md) of the table's Arrow
bytes, which differ with its chunks.

**Fix.** Each piece is copied into one chunk before it is measured and written.

**Cost.** A copy of each piece, and another each time that it is halved.

**Test.** `test_the_pieces_of_a_table_do_not_depend_on_its_chunks`.
