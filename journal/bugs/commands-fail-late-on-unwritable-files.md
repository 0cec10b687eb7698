# Two commands fail badly on files that cannot be written

**Fixed.**

An independent test of an operator's work ran `remove-node` on a read-only folder. It removed the node, and then failed.
A node with a full log aborted where it should have stopped.

**Cause.** `cluster.toml` was first written at the end, and `eprintln!` panics.

**Fix.** `remove-node` first writes the file back unchanged. An error that cannot be printed is only an exit status.

**Test.** `acceptance/test_unwritable_files.py`.
