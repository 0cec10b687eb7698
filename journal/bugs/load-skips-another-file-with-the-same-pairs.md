# `load` skipped a file whose wanted columns equalled another's

**Fixed.**

**How it showed.** An independent test of the clients found it. Three hourly files linked, unlinked and linked a pair.
The third was "loaded already".

**The cause.** A file's id covers only the columns that are sent.

**The fix.** Two files with one id refuse their command. A file's record also has a hash of all its contents, if it has
ignored columns, and a later file that differs there is refused.

**Its cost.** Such a file is read once more, and the same table in another format is refused where it was skipped. A
file that equals a loaded one byte for byte cannot be told from it, and is still reported as loaded already.

**Not chosen.** Putting the other columns in the id would apply every file again that an earlier release had loaded.

**Tests.** `test_another_file_with_the_same_pairs_is_not_skipped`.
