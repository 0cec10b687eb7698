# A node that was away fetched all that was saved

**Partly fixed.** An independent test found it on 128 real machines, and then on 24 processes.

**How it showed.** Three nodes of 24 were paused for 30 s. Each then fetched the whole checkpoint, to keep a ninth of
it, and counted as failed meanwhile. On 128 machines, 16 such nodes fetched 34 bytes for each that they rebuilt, and
none was ready after 90 s.

**Cause.** A node rebuilt its fragment of every live blob, and a fragment is rebuilt from the whole blob. But no
descriptor counts on a node that was away, and the next checkpoints replace those blobs.

**Fix.** While a node [catches up](the-leader-drowned-in-copies-of-its-log.md) from the log's entries, it does without
each blob whose descriptor does not name it. The log took that descriptor only because every majority can read the blob
from the holders that it names. One of those that loses its disk still counts as failed until it has rebuilt everything.

**Cost.** Until the chain is replaced, those blobs have no more fragments than the promise needs. That matters only to a
salvage, so clusters of up to five nodes rebuild all, as before.

**Still open.** A node that has restarted, or that is sent a snapshot, rebuilds everything. So does one that the
majority needs at once, or that has missed under 48 KiB of the log. The first two need each blob's holders in the
catalog, which is a new format. The test is
`known_bug_a_node_that_restarts_or_needs_a_snapshot_rebuilds_what_nothing_counts_on`.

**Tests.** `nodes_that_were_only_away_rebuild_nothing_and_every_majority_can_still_read_everything`, and
`the_holders_can_then_lose_their_disks_one_minority_after_another`.
