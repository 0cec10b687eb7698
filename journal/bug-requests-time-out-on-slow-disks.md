# Requests timed out on slow disks, once entries had to be final

**How it showed,** in the ledger's simulated world. On three nodes with syncs of 3.4 s, 3 closes in 10 timed out, and
with syncs of 7 s, 7 closes and 5 batches in 10. None had before
[entries waited to be final](bug-two-resumed-nodes-elect-a-false-entry.md). The syncs that the older tests use, of 1.2,
4 and 10 s, had hidden it.

**The cause.** A commit may take half of the timeout that has backed off, and a request's deadline grew by only as much
as that timeout. That covers two commits. A request may now wait for two entries in flight, its own, and its record.

**The fix.** The deadline is at least twice that timeout. The test is
`requests_wait_for_their_entries_to_be_final_however_long_a_sync_takes`.

**The cost.** Once commits have taken over 2 s, a request that cannot succeed takes up to twice as long to say so.
