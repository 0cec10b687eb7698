# `export` and `load` change the digest if two text ids collide

**Open.**

**How it showed.** An independent test of backups moved two ids with the same first choice of code to a new cluster. No
row was lost, but the digests differed, so the manual's check of the move failed.

**The cause.** Which of the two gets that code depends on which arrived first. An export does not keep that.

**What was considered.** A code cannot depend on the set of ids alone, since an id would then lose its code when another
arrives. A digest of the texts, or an input that sets codes, would work. But each changes what a log computes, and so
needs a new format. Until then, compare the sorted exports of the two clusters if their digests differ.

`load` cannot restore the codes by its order of sending either. An id keeps its second choice of code after the id that
had the first is gone, and an export then has no trace of that one.
