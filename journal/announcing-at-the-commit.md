# Announcing when the digest commits

**Durability and recovery.** A node passes on an announcement as soon as its entry has committed. The entry is still
applied only once it is final.

## The problem

Every entry takes a second round, which [records its commit](bugs/two-resumed-nodes-elect-a-false-entry.md). For the
digest, that round is the last thing that an analyst waits for. An earlier study argued that it guards nothing there:
the epoch's close is final, so a lost digest would be computed again.

## The options

| Option | Verdict |
|---|---|
| Give the digest an entry of its own, which is final at its commit | The study's plan. Entries are applied in order, so it gains nothing behind a batch or a chunk that is not final. And a digest has effects: it ends handovers, and lets epochs be saved and trimmed. |
| Wait for so many nodes that no false entry could be elected | With a minority resumed, that is every node. |
| **Tell clients what the committed entries will announce, and apply them later** | Chosen. The log, the state and the messages are unchanged. |

[`state/early.rs`](../crates/ledger/src/state/early.rs) reads the entries that have committed and are not final. It
stops at any command that could stop a generation or change the build, and finds nothing during a handover, a rollout or
a bulk load. Those announcements take both rounds. Each node asserts that applying the entries gives what it had told.

Members answer look-ups of such an epoch at once, if their own chain is the announced one. Otherwise the news would come
sooner and the answers would not.

At first a node also resumed its background work at the early announcement. That put saves in the way of the second
round, and shifted the timing of every story. Two then failed: one by
[a known weakness](bugs/lossy-links-cost-a-needless-election-or-generation.md), and
`a_resize_at_a_bare_majority_leaves_room_for_the_checkpoint_that_input_waits_for`, where input was refused for over 30
s. We did not find why, so that story may pass by luck. Only clients now hear early.

We also forgot that a client reads more than look-ups after an announcement. For a moment, an epoch that had just passed
its retention could still be read, and an HTTP test caught that. Retention, readiness and the status now count early
announcements. Writes and backups go through the log, and so come after the entry. Batch ids, the archive's figures and
the warnings on clocks still follow the state, and are a round late.

## The argument

Raft keeps a committed entry through crashes, power cuts, partitions and elections. So only machines that go back in
time matter.

| Case | Why the announcement stands |
|---|---|
| A node has an old or empty disk | Another keeper is a *peer ahead*, and no worse log is elected while it answers. That rule never rested on the second round. If that keeper fails too, so has a majority. |
| The leader is resumed with its memory | Its false entry reaches only nodes that lack the true one, and those are no majority with it while a keeper is heard. Of 600 random stories, none lost a commit before there was a second round. |
| The leader and a follower are resumed | **The entry can be lost.** See below. |
| A salvage or a restore | The new cluster has another id, at which clients stop. It has the close or lists what is missing, as before. |
| Builds differ | Nothing is early while a fence or a rollout is final or is logged ahead of the digest. One that is logged after it finds the epoch announced. |
| Formats differ | A leader of format 18 would answer a read without the digest. So nothing is early until format 19. |
| The order | An early announcement must be the next, and follow the last one's chain. It is the state's own rule. |
| A client asks for the latest epoch | The leader knows of a commit first, and has reads wait until that entry is applied. |

The loss takes five nodes or more. Both snapshots must be from after the entry before the digest had committed, which is
a fraction of an epoch, since every keeper has that commit on its disk. And no surviving node may have heard of the
digest's commit. The close, its time and its batches are all final, so the epoch is computed again, with the same digest
and chain. Promise 3 holds, and a subscriber that resumes waits for that epoch and finds its chain.

**The study's argument stops short in three places,** each of which needs that loss first:

- Until the epoch is computed again, a read of the latest epoch names the one before.
- `iterations` may differ the second time. It is a statistic of the first run.
- An administrator could bring in a build with other output before then, by giving the epoch up or by a rollout. The
  digest would then differ, and clients would stop at the chain. So would they for a job that breaks the contract.

A cure would be for a node to count a keeper as ahead of it if the keeper's rival entry has a digest. That needs a new
`Hello`, and we did not build it.

## Tests

The stories in `early_announcements.rs` include that loss. The cluster simulator aims faults at the moment of an
announcement, and compares every node's announcements, reads and look-ups with the first. It resumes only one machine at
a time. It no longer compares `open_epoch`, which no client is told, and which an early announcement cannot know.

The planted bug `extra-commit-round` delayed every record by a round, which an announcement no longer notices. It now
has the announcement wait for the second round.

## The gain

In the latency simulator on 16 machines, with the guard's seed. Times are in ms.

| | Announce, median | In all, median | In all, worst |
|---|--:|--:|--:|
| Two rounds | 21 | 80 | 116 |
| One | 12 | 72 | 108 |
