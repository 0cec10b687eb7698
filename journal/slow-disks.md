# Slow disks: an election has no deadline, and every other wait backs off

**Durability and recovery.** Give an election no deadline, and back off every other wait for the disks.

## The problem

With syncs of 1.2 s, a cluster kept working until its leader restarted, and then had no leader for ever. An election
needs two syncs, one after the other: the candidate's vote and then a voter's. The candidate started again after 1 to 2
s, and Raft ignores the votes of an election that has been given up. The simulator had missed it, because its disks were
either quick or hung. Reading showed more fixed waits behind that one. A write of over 3 s makes a node count as hung,
even if every node's takes as long, and a request fails after 5 s.

## What we tried

We first gave the simulator disks whose syncs take 0.6 to 6 s. Some become slow during the storm, after which the 30 s
still apply. Then all do, the leader or every healed node is restarted, and the cluster has 30 s and 60 syncs to
announce. Each row is a run of `--slow-disks` from seed 0.

| Design | Failed | Why |
|---|--:|---|
| Lengthen the wait after a new term by a timeout that doubles | 9 of 2,000 | Eight never kept a leader. One had backed off so far that the election after the storm took 27 s. |
| Also lengthen the random part, and the wait for another's pre-vote | 1 of 2,000 | The slowest recovery on disks that were quick again took 29.85 s. |
| No deadline: a candidate counts votes until a majority would start again | 8 of 2,000 | Each winner was deposed at once; we infer, by pre-votes that had waited for the disk. |
| And a pre-vote is answered at once or never | 4 of 2,000 | While one candidate synced, others stood too. Having finished, they began the next term together. |
| And a candidate that is syncing tells the others its term | 1 of 2,000 | Each new leader resigned after 2 to 3 s; we infer, because input could not be stored yet. |
| And resigning backs off | 1 of 3,000 | Dozens of nodes finished syncing together, with their timers overdue, and split the vote. |
| And the timer starts when a slow write ends | 0 of 5,000 | The slowest recovery took 27 s, most of it undoing an upgrade. |

The first row leaves out six runs, and the last row one, in which the check was at fault and not the cluster. It waited
for a node that was cut off from the leader, or that had been removed.

On the final code, 3,000 seeds with `--slow-disks` and 3,000 without were clean. Of 200 with it, the planted bugs
`election-deadline` and `no-backoff` fail 89 and 80.

## What we chose

**An election ends when it is won, or when a majority has synced its votes and still has no leader.** We had meant to
double the election timeout, as the textbooks do, and the second row nearly passes. But a timeout that has grown to 32 s
is still 32 s when the disks recover and the candidate dies, and the fifth promise allows 30. No upper limit mends that
without assuming a speed. A pre-vote already asks the right question, so an election needs no estimate of time at all.

**Every other wait for the disks adds one number,** which a node keeps by one rule. A term or an entry that takes over
half of the timeout to commit doubles it, and a commit in under a quarter halves it. It measures the majority and not
the node's own disk, so a disk that hangs alone is still noticed in 3 s. It moves one step for each round, so an hour's
partition doubles it once. If it is too long, requests fail later, but no recovery waits for it unless a disk hangs too.

We weighed two more without building them. Scaling timeouts by a node's own sync time fails for a quick node among slow
ones, and takes one long hang for a speed. Asking for votes before the candidate's own is synced would halve an
election, but changes a rule that safety rests on.

The wait for a silent leader stays at 1 to 2 s, since heartbeats touch no disk.

## On real processes

Three nodes on one busy machine, with a delay before every `fsync` and `fdatasync`. The leader was killed and started at
once.

| Sync | A leader after | All nodes announce new input after | With quick syncs, a dead leader is replaced in |
|---|---|---|---|
| Unchanged, before the fix | | | 1.50 s (median of 20; 1.06 to 1.97) |
| 1.2 s, before the fix | None in 120 s | | |
| Unchanged | | | 1.56 s (median of 20; 1.09 to 1.89) |
| 1.2 s, three restarts | 5.5 to 6.3 s | 16 to 18 s | 1.40 s (median of 8) |
| 4 s, three restarts | 12 to 17 s | 56 to 60 s | 1.63 s (median of 8) |

## What it taught us

A back-off has two halves, and the dangerous one is how long it stays up after its cause has gone. Where the protocol
can ask whether a step is over, asking beats any timeout. And a stretched clock magnifies every race: the windows in
rows three, four and six were always there, a millisecond wide.

Two limits remain, both argued and not measured. A leader must be heard once a second. And a batch's descriptor must
commit within 60 s of its fragments being coded, which syncs of about 15 s would use up; the ledger's tests go up to 10
s.

## Slow disks: the rules in full

If a majority's syncs are slow, the cluster is slower and keeps working. An election has no deadline: it is given up
only when a majority has synced its votes and still has no leader. The other waits for disks, such as a request's 5 s
and a hung disk's 3 s, back off. A timeout of 1 s doubles whenever a commit takes over half of it, and halves whenever
one takes under a quarter, and each of those waits is longer by as much as it has grown. A request waits at least three
times that timeout, since it may wait for six commits. A silent leader is noticed in 1 to 2 s regardless, unless the
cluster is [congested](flow-control.md#telling-a-busy-node-from-a-dead-one).

Input has been tested with syncs of up to 10 s. [A later sweep](what-a-cluster-needs.md#syncs) times recoveries.
