# A load in several epochs is repeated by a much later failure

**Open.**

**How it shows.** 20M links are loaded as ten epochs, and all are announced. After 30 s of rest one node is killed, and
the next epoch takes 28 to 59 s.

**The cause.** Only the first of several like epochs counts as a bulk load, and waits for its checkpoint
(`recognize_bulk_load` in `ledger/src/state/epochs.rs`). Any other checkpoint is cut at the epoch that is open when it
is planned, so the rest stay unsaved until a later close.

**The test** is
[`failure_after_a_load_in_several_epochs.py`](../reproductions/open/failure_after_a_load_in_several_epochs.py). A fast
machine passes it.

**What was tried.** The earlier cut that was made for [tight disks](bug-tight-disks-stall-an-epoch-for-good.md) does
save closed epochs, but it costs the very replay that this bug is about. Workers that have begun the open epoch cannot
go back, so that cut starts a new generation, and the stall would then come with no failure at all.

**The fix to try.** Decide at each close, before the workers pass it: mark an epoch as a bulk load whenever the unsaved
input up to it would take too long to replay. That slows a load by its checkpoints, and steady input must still never
count as one.
