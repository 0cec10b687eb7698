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
