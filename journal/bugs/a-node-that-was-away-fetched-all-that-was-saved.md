# A node that was away fetched all that was saved

**Partly fixed.** An independent test found it on 128 real machines, and then on 24 processes.

**How it showed.** Three nodes of 24 were paused for 30 s. Each then fetched the whole checkpoint, to keep a ninth of
it, and counted as failed meanwhile. On 128 machines, 16 such nodes fetched 34 bytes for each that they rebuilt, and
none was ready after 90 s.

**Cause.** A node rebuilt its fragment of every live blob, and a fragment is rebuilt from the whole blob. But no
descriptor counts on a node that was away, and the next checkpoints replace those blobs.

**Fix.** A node that [catches up](the-leader-drowned-in-copies-of-its-log.md) does without the chunks from which the
ledger has [excused](../../crates/ledger/src/state/reliance.rs) it. No holder is excused, so every majority can read
each chunk. A holder that loses its disk still counts as failed until it has rebuilt everything.

At first a node went by the descriptors in the log's entries. So one that had restarted, or was sent a snapshot, still
rebuilt everything. To keep each blob's holders in the catalog would add 20 bytes a blob on 128 nodes, and 130 on 1,000.
The state keeps a mark for each node instead, and the node is excused from the chunks that expire later. That one rule
serves all three ways back. The first rule also [broke a salvage](a-return-left-a-salvage-too-few-fragments.md).

While a node lacked many fragments, its control thread also walked them all at every turn, to see whether any was
damaged. That took 0.04 of a core on a slow member. The damaged ones are now kept apart.

**Cost.** The marks are stored from format 20 on, and clusters of up to five nodes rebuild all, as before.

**Still open.** A node rebuilds the batches that it has missed, and those chunks that a salvage would otherwise lack. It
rebuilds all if it was only paused and the majority needs it at once, or if it has missed under 48 KiB of the log. So
does one that restarts again after it has stored a new chunk, as far as the old ones are still live:
`known_bug_a_node_that_restarts_again_after_its_return_rebuilds_what_nothing_counts_on`.

**Tests,** in the ledger's `absences.rs`: `nodes_that_were_away_rebuild_only_the_chunks_that_a_salvage_would_lack`,
`another_minority_can_be_lost_at_any_stage_of_a_return`, and
`the_holders_can_then_lose_their_disks_one_minority_after_another`. Each tries all ways back.

**A check of the simulator was replaced.** It wanted a node to rebuild every fragment that a fault had deleted, and two
seeds of 360 then failed. No node can tell such a fragment from one that it has missed. So an excused node is now let
off, and these checks take its place:

- In the tests' builds, each node asserts that no descriptor both names it and excuses it.
- Whenever a node counts as rebuilt, the disks themselves must let every majority read every blob.
- No more nodes are excused from a chunk than a salvage can spare.
- Once all are back, the disk of each node that misses nothing has every fragment that it was not excused from.
