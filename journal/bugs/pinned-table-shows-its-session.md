# A pinned table showed its session to other senders

**Fixed.** The bookmark names no producer that Python made up.

**How it showed.** In an independent test of the operator's tools, one sender read another's session from a bookmark,
and used up its next batch id.

**Cause.** Sessions have no owner, since nobody can guess their names. But Python marks a table of over 32 MiB that is
sent with `epoch` by a bookmark that holds its id, and every sender of that input may read that.

**Fix.** For a made-up id, the bookmark's value leaves the id out. Its name had that of the pieces' producer too, before
the first piece could claim it, so it is now a second hash. An unfinished table that an earlier client marked under a
made-up id needs `load --abandon` once it has been resent.

**Test.** `test_a_pinned_table_shows_no_producer_to_other_senders`
