# Bugs found by reading what the simulator does not run

**Measuring and testing.** Read what the simulator does not run. Two of the bugs found there lost acknowledged data.

A sceptical reading of the disk, the HTTP layer, the connectors and the ledger's rarer branches found eight bugs, two of
which could lose acknowledged data, and nearly all of them lay between two parts that were each right by their own
tests.

The simulator runs the ledger, the cluster and the engine, against a model of a disk that we wrote ourselves. So we read
the real disk, the transport, the handlers, the engine's locks, the clients and the look-ups, asking of each line how it
could lose data, answer wrongly, hang or grow without bound. Each suspicion below was first shown on the unfixed code,
and has a test.

## What we found

| | What happened | Why no test saw it | Now |
|---|---|---|---|
| 1 | **A flipped bit in the log could silently drop synced writes.** `fjall` checksums a record's contents, but takes damage to its framing for a torn tail, and truncates there. One flip left 2 of 4 writes, with no error. The node then passed for sound; alone, it would have lost batches and retracted announcements. | Our trial of `fjall` had seen it refuse a flipped bit. The damage test accepted any prefix of the log. The simulator's flips are all caught by the ledger's own checksums. | A tally of writes is kept beside the log. A log that is shorter than its tally is a lost disk. |
| 2 | **A lone node with a damaged log started a new cluster,** and would a minute later have swept the old one's fragments. So did a larger cluster with no usable log left. | The ledger refuses a damaged only copy, but the server had already moved the log aside and handed it an empty one. | No cluster forms over a folder that holds fragments. |
| 3 | **One failed read gave a fragment up for good.** It was marked missing, and missing fragments were not served. If every holder failed at once, or there was only one, the job stalled until a restart. | Simulated reads never failed for just a moment. | A fragment is served for as long as it is held. The reader checks it anyway. |
| 4 | **A slow disk's queue had no bound.** Writers do not wait for the slowest quarter, so such a node kept every fragment in memory. | Nothing checked memory, and a slow disk harms no answer. | Beyond 256 MiB, fragments are turned away, and rebuilt later. |
| 5 | **A write meant for a cluster that had been replaced landed in the new one.** The client then reported the change, too late. | Both clients sent the cluster's id. The server never looked at it. | `409`. |
| 6 | **The Kafka connector applied 75,501 records of an aborted transaction** of 100,000 before it met the marker. | It was known, and documented. | It reads on to the end of a partition before applying anything from it. |
| 7 | The million-and-first producer was told to slow down and try again, for ever. | It shared an error with a limit that does pass. | `409`, saying what to do. |
| 8 | Adding node 1000 to a cluster of three was accepted. Every later blob would have been coded into 1,001 fragments, and the ids below could never be used. | The command line always picks the next id; the HTTP route takes any. | Ids cannot be skipped. |

## A full disk stopped the node

The black-box checker found this one, on real machines. We had tried a full disk only on `tmpfs`. On ext4, up to 16 MiB
of the blocks that count as free are kept even from root, so our check for room passed, the ballast stayed, the write
failed and `fjall` refused all further ones. We now leave those blocks out of the count. Looking first can never be
enough, though, since another program can take the room before we write. So a write that runs out of space closes the
store, and it is opened again when there is room, after dropping its cached pages so that we read what the disk really
holds. We ran that path alone, with the old count put back: 83 failed writes on five nodes, no exit and no violation.

## A test that had been loosened

The test of the progress simulator had gone from "one of 100 seeds finds each planted bug" to "one of 1,000", because
any change to the engine deals the seeds afresh. That was ten times weaker, and since only 500 seeds run on the real
code, it no longer showed that the test command would catch the bug. It now wants one of the first 100 again, and ten of
1,000 as well. The rarest bug had its tenth at seed 326.

## What we suspected wrongly

- A leak of disk: it grew by about 7 KB an epoch for 8,000 epochs. That is `fjall`'s journal, which starts afresh at 64
  MB. Over three million writes shaped like the ledger's, journals never passed 68 MiB, nor tables 4 MiB.
- A leak of memory: nodes held 300 MB and more for a state of a few dozen, and crept upwards. With the allocator's huge
  pages off and its purging immediate, a node rose to about 180 MB in 3,000 epochs and stayed there for 3,000 more. See
  [the long run](runs.md#a-long-run).
- The order of syncs and directory syncs, `refused` against `unknown`, the engine's lock order, the cut of a checkpoint
  against a running step, and the edges of retention, before and after a restart, all held.

## A later reading

We read the blobs, the transport, the keys, `form` and the disk again after the fixes. That found
[wrong bytes after a salvage](bugs/fragment-of-a-lost-cluster-is-read-as-wrong-bytes.md),
[a last copy that a resize dropped](bugs/resize-drops-or-ignores-the-last-copy.md),
[a crash of a new node](bugs/new-node-crashes-on-another-nodes-fragments.md),
[a repair that never ended](bugs/repair-never-ends-under-load.md) and
[a use for a removed key](bugs/removed-key-can-exhaust-memory.md). Three more suspicions each proved right when we tried
them: [a quota that defeated the ballast](bugs/quota-defeats-the-ballast.md),
[a segment that failed every start](bugs/segment-that-cannot-be-opened-fails-every-start.md) and
[an id that was used up](bugs/add-node-picks-an-id-that-is-used-up.md).

## What remains

- The tally was not synced, so a log damaged at a power cut could still pass for sound. [An echo](finding-damage.md) has
  replaced it.
- Every blob is coded for all the ids ever given out, so a small cluster that has replaced hundreds of nodes by adding
  and removing them pays for that. Starting a new machine under the old id costs nothing.
- A Kafka topic written with transactions is refused, not read.
