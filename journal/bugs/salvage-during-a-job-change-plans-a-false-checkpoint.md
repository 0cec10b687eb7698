# A salvage during a job change could plan a checkpoint before epoch 0

**Fixed.**

A salvage that lacks a pinned batch opens its epoch again, and takes a handover's fence back with it. If that was the
first epoch after the checkpoint, the old build had nothing left to save. The ledger ends such a handover after each
request, so no request expected to find one. The new cluster's first generation planned a checkpoint of the epoch before
the fence. At epoch 0 that overflowed: with overflow checks every node panicked at that entry, and without them the
state would keep a record of epoch 2^64 - 1 for good. At a later epoch it left a record of a trimmed one. Random
commands and salvages on the ledger's state alone found it, in 54 runs of 3,000.

**Fix.** The salvage draws the same consequences for a handover as a request does. After that, 40,000 such runs found
nothing.

**Test.** `a_job_change_ends_if_the_salvage_leaves_the_old_build_nothing_to_save`.

**Cost.** Such a cluster starts on the new build, where it used to pass to that with its first request.
