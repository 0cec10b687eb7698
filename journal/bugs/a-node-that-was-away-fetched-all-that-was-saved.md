# A node that was away fetched all that was saved

**Partly fixed.** An independent test found it on 128 real machines, and then on 24 processes.

**How it showed.** Three nodes of 24 were paused for 30 s. Each then fetched the whole checkpoint, to keep a ninth of
it, and counted as failed meanwhile. On 128 machines, 16 such nodes fetched 34 bytes for each that they rebuilt, and
none was ready after 90 s.

**Cause.** A node rebuilt its fragment of every live blob, and a fragment is rebuilt from the whole blob. But no
descriptor counts on a node that was away, and the next checkpoints replace those blobs.

**Fix.** A node that [catches up](the-leader-drowned-in-copies-of-its-log.md) does without the blobs that were stored
while it was away. The log took each descriptor only because every majority can read the blob from the holders that it
names. One of those that loses its disk still counts as failed until it has rebuilt everything.

At first a node went by the descriptors in the log's entries. So one that had restarted, or was sent a snapshot, still
rebuilt everything. To keep each blob's holders in the catalog would add 20 bytes a blob on 128 nodes, and 130 on 1,000.
The state [keeps one number for each node](../../crates/ledger/src/state/reliance.rs) instead: the latest expiry of any
blob that has named it. Whatever expires later was stored without it. That one rule serves all three ways back.

While a node lacked many fragments, its control thread also walked them all at every turn, to see whether any was
damaged. That took 0.04 of a core on a slow member. The damaged ones are now kept apart.

**Cost.** Until the chain is replaced, those blobs have no more fragments than the promise needs. That matters only to a
salvage, so clusters of up to five nodes rebuild all, as before. The numbers are stored from format 20 on.

**Still open.** A node rebuilds what it has missed if the majority needs it at once, or if that is under 48 KiB of the
log. So does one that restarts again after it has stored anything new, as far as those blobs are still live.

**Tests.** `nodes_that_were_only_away_rebuild_nothing_and_every_majority_can_still_read_everything`,
`another_minority_can_be_lost_at_any_stage_of_a_return`, and
`the_holders_can_then_lose_their_disks_one_minority_after_another`. Each tries all ways back.

**A check of the simulator was replaced.** It wanted a node to rebuild every fragment that a fault had deleted, and two
seeds of 360 then failed. No node can tell such a fragment from one that it has missed, if no descriptor names it. So
those are now excused, above five nodes. In return, whenever a node counts as rebuilt, the simulator checks on the disks
themselves that every majority can read every blob.
