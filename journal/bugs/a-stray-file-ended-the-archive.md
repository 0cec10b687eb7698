# A stray file in the store passed for a later history

**Fixed.**

**How it showed.** An independent test of the operator's tools left a `Thumbs.db` among an archive's segments. The
cluster marked the store as forked for good, and `status` advised a restore that would have dropped batches.

**Cause.** The greatest name in the folder was taken for the last segment, in the check for a fork and in the search for
the end of the history.

**Fix.** Both list the folder through one function, which gives only names of a segment's files.

**Tests.** `test_a_stray_file_among_the_segments_is_no_later_history`.
