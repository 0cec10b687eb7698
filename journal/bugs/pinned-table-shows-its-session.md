# A pinned table shows its session to other senders

**Open.** No fix has been tried.

**How it showed.** In an independent test of the operator's tools, one sender read another's session from a bookmark,
and used up its next batch id.

**Cause.** Sessions have no owner, since nobody can guess their names. But Python marks a table of over 32 MiB that is
sent with `epoch` by a bookmark that holds its id, and every sender of that input may read that.

**A fix to try.** Leave the id out of the bookmark's value. A mark that an earlier client left must still be taken over.

**Test.** `test_known_bug_a_pinned_table_shows_its_session_to_other_senders`
