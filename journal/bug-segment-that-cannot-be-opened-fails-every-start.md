# A segment that could not be opened failed every start

**Fixed.**

**How it showed.** It was suspected from the code. With one such file among its fragments, as after damage to an inode,
a node refused to start until an operator moved the file.

**The cause.** A start passed over a segment that it could not read, but not one that it could not open or sync.

**The fix.** All three are treated alike. The file is kept for the next start to try, and its fragments are missing, so
they are rebuilt. A lack of permission, descriptors or memory still fails the start: that says nothing against the file,
and could strike every node at once.

**The test** is `a_segment_that_cannot_be_opened_is_kept_and_costs_only_its_own_fragments`. The fix costs nothing.
