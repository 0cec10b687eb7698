# Requests timed out on slow disks, once entries had to be final

**Fixed.**

**How it showed,** in the ledger's simulated world. On three nodes with syncs of 3.4 s, 3 closes in 10 timed out, and
with syncs of 7 s, 7 closes and 5 batches in 10. None had before
[entries waited to be final](two-resumed-nodes-elect-a-false-entry.md). The syncs that the older tests use, of 1.2,
4 and 10 s, had hidden it.

**The cause.** A commit may take half of the timeout that has backed off, and a request's deadline grew by only as much
as that timeout. That covers two commits. A request may now wait for two entries in flight, its own, and its record, and
each of the last two may be behind one more.

**The fix.** The deadline is at least three times that timeout. The tests are
`requests_wait_for_their_entries_to_be_final_however_long_a_sync_takes` and
`so_does_a_followers_batch_that_comes_with_a_close`.

**What failed.** Twice that timeout was enough for closes alone. But with syncs of 1.7 to 2 s, 3.4 to 4 s and so on,
half to all of a follower's batches still timed out if each came with a close.

**The cost.** Once commits have taken over 1 s, a request that cannot succeed takes up to three times as long to say so.
