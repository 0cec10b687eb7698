# Ready means that the next disk may go

**Durability and recovery.** A node is ready only when its disk is whole, and data that cannot be read is listed in the
ledger.

`/readyz` is `200` only when a node's own log and fragments are whole. Clients get another probe, and data that cannot
be read is recorded in the ledger.

## The problem

An operator wiped three nodes in turn, waiting for `/readyz` on all of them each time, and lost everything. A wiped node
was ready after 0.3 s, with 100 fragments missing. Afterwards every node was ready, nothing reported the loss, and input
was still acknowledged.

We had known that a node counts as failed until it has rebuilt its disk, and the runbook said to watch a metric as well.
So did every one of our own tests, which is why none failed. The Kubernetes files that we shipped did not. One probe had
two readers with different questions: a client asks whether it can use this node, and an operator whether another can
be spared.

## What counts as whole

These were argued. Only the last was built.

| Rule | Why not |
|---|---|
| No fragment is missing | No write waits for the slowest holders, so a busy node always lacks some. It would flap, and a node that always trails would never be ready. A test now keeps a node in that state for 48 s. |
| It has what the ledger counts on it for | The exact condition for safety, but the catalog would need each blob's holders. And a node back from an hour away would be ready while holding nothing of that hour. |
| It has once rebuilt everything since it started | Misses rot, and a disk that has filled. |
| Every node is whole | One node down would make all unready, and Kubernetes would then replace none of them. |
| **It has everything, but for fragments less than 15 s late that no descriptor counts on** | Chosen. |

No new record was needed to know what a descriptor counts on. One that commits after a node's start can count only on
what that very run confirmed, so a fragment that is absent at its commit is not counted on. The 15 s therefore decide
only when slack is restored, and no safety rests on them. Blobs coded for fewer holders, and those written while the
node caught up, need no rule of their own.

"A minority down never changes it" includes the leader, and nobody serves during an election. So a node that was serving
stays ready for 5 s without a leader. The price is that one which is cut off says so 5 s late. `/servingz` says so at
once.

## Saying that data is lost

A reader knows: every node that is up has answered, and the fragments are too few. The question was how to tell the
rest.

| Way | Why not |
|---|---|
| Each node refuses input on its own evidence | A node that holds its own fragment never looks, and would go on acknowledging. |
| In the heartbeats, like a digest mismatch | Forgotten at each election. And a reader that lags asks for blobs that the others have rightly trimmed, so it would need a timer to avoid false alarms. |
| Only once every member has answered | Certain, but one dead machine would hide the loss for ever. |
| **A list in the ledger** | Chosen. A report about a trimmed blob comes after the trimming in the log, and does nothing. |

The leader keeps reading what is listed, so the alarm ends by itself when a node returns with the last copy.

## What we measured

On three processes, the old code was ready with 50 of 50 fragments missing, and said nothing for a minute about
fragments that were all gone. The simulator has a new last act, which replaces every disk going by readiness alone, and
requires the other nodes to stay ready meanwhile. In 600 seeds it replaced 486 disks with no violation. It catches the
old rule, planted as a bug, within a second.

Three processes then took `bench --scale 0.003` for 100 epochs, in one run of a test build. All 4,848 probes in 40 s of
steady load were `200`. We then wiped each node twice: it was ready 2.4 to 2.7 s after its start, of which 2 s is the
pause before a repair. The other two stayed ready in all 2,290 probes, though `/servingz` failed in 90 while a leader
was elected. Every digest was right. We have not measured readiness at full scale, where reading back a disk takes far
longer.

We had not expected the ordinary storms to list anything as unreadable. They did in 13 of the 600, since any number of
nodes may be down while a minority of disks is harmed. Each cleared in time for promise 5.

## What it taught us

A safety condition that takes two signals will be checked by one. And tests should wait as the deployment does, not as
the author knows to.

## The rules in full

### When a node is ready

A node is *whole* when it has the log up to the record of its own start, and a sound fragment of every blob. It is
*ready*, and `/readyz` is `200`, when it is whole and serving. So a node is not ready:

- after any start, until it has read back all its fragments and rebuilt those that it lacks, including those of blobs
  that were written while it was down or catching up;
- from any [sign of damage](finding-damage.md#finding-damage-the-rules-in-full) until it has done the same again;
- while [its log's file](log-file.md#the-logs-file-the-rules-in-full) is known to be damaged, or a request to its disk
  [hangs](../crates/ledger/README.md#when-a-disk-goes-wrong);
- after a start in a cluster with several replicas, until
  [its replica has caught up](../crates/cluster/README.md#a-planned-stop).

There are three allowances, so that readiness holds steady under load and through the faults of others.

- **A fragment may be 15 s late.** No write waits for the slowest holders, so a busy node always lacks a few of the
  newest. Those descriptors do not count on it: every majority can read their blobs without it. If one is later than
  that, as on a full disk, the node is not ready until it has all that it then lacked.
- **A node that was paused or cut off does without what was stored meanwhile,** in a cluster of over five. No descriptor
  counts on it for that. See [the return of nodes](returning-nodes.md).
- **An election may take 5 s.** Nobody serves between one leader and the next. A node that was serving stays ready for
  that long, and for as long again after each split vote, and so one that is cut off takes 5 s to say that it is not. On
  [slow disks](slow-disks.md#slow-disks-the-rules-in-full) both are longer, by four times the back-off. A node that has
  itself been paused for a second gets no such allowance, and serves again only once a majority has answered a question
  that it put after the pause.

### Data that cannot be read

If a majority fails at once, the log may outlive the fragments that it refers to. A node that tries to read or rebuild
such a blob hears from every node that is up, and gets too few fragments. It then has the blob listed in the ledger as
*unreadable*. That takes about 2 s from the time that any node finds its own fragment missing. A large loss is listed
8 MiB at a time, but the chunks of a pending checkpoint wait for nothing else.

While anything is listed, every node refuses input, is not ready, and says why in `status`, in its log and in
`tidewater_unreadable_blobs`. Epochs can still be closed. A blob leaves the list once it can be read, as when a node
returns with its disk, or once a checkpoint replaces it. [The runbook](../docs/runbook.md#unreadable-data) says what to
do.

A node that still has the payload of a listed blob in memory [stores it again](../crates/ledger/src/blobs/rescue.rs). It
has it while that is in its cache, or waits to be fed, or was fed ahead of its replica's oldest unfinished epoch. With
several replicas, a member also [holds](bugs/each-replica-lacks-a-lost-batch.md) what it has fed until all of
its replica has read as far. When a generation is overtaken, or ends while data is unreadable, what waits or is held
goes back into the cache.
