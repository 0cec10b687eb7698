# Converting the state of segments

**The rings job.** A frozen crate decodes the released blocks, and the job sends their links to the shards before the
next epoch opens.

## The problem

Folders and backups of formats 15 to 18 hold blocks, and chains of increments with the operations on those. Their input
has been trimmed, so it cannot be replayed. Ghosts share nothing with that state but the digest.

## The options

| Question | Chosen | What lost, and why |
|---|---|---|
| What decodes blocks? | A plain model of them, in about 600 lines. It computes a fingerprint from scratch after each log. | [The plan](shipping-ghosts.md) froze 4,000 lines of the old code, with its arenas, indexes and caches. |
| What about earlier epochs? | Only the checkpoint's own can be read. Journals and the directory are skipped by the restore. | The plan kept old blocks and journals to answer from. But [a build answers only for its own epochs](bugs/upgrade-changes-a-look-up.md), so nobody could have asked. |
| Where do homes come from? | The blocks, with one message for each account. | The old directory needs no message, but takes memory, and has accounts with no links that nothing would ever free. |
| When does it run? | In a phase before the epoch opens, which an ordinary epoch does not wait for. | Later rounds of the opening phase would have left that epoch's turns at other rounds than the rows'. |
| What of a read that comes first? | The node holds it until its workers are ready. | Answering `410` or from an empty graph would be wrong, and the old readers are 2,000 lines. |

## What we nearly missed

- **A restored backup answers from the restored epoch on, and that may be the checkpoint's own.** So that epoch's feed
  is converted too.
- **A checkpoint may have an epoch that is not yet settled.** Most open segments were given their ring only when the
  epoch was first read. The old digest and feed must take that step.
- **A worker may have had no blocks,** and still has to take part. So a new state marks the new layout, and its absence
  starts the conversion.

## How it is checked

`experiments/released-chains.patch` has release 63785029 save chains of increments for random graphs, under limits so
low that accounts are split, sums are large, and feeds are unlisted. Today's job restored 1,500 of them, with faults in
and after the conversion. Every digest, ring, sum and feed matched the oracle. Sixteen are pinned, with 702 redone logs
between their restores.

Without one worker's chunks, the conversion fails on its digest.

## Measured

One node of release 63785029 with 8 workers ran 130 epochs, and was then started with `--upgrade` on 4 threads of a busy
machine. These are single runs, with assertions on. The time covers the restore, the conversion and a trial of 1 and 3
epochs, which passed.

| Graph | Scale | Checkpoint, MB | Time, s | CPU, s | Peak, GiB | The release's peak |
|---|--:|--:|--:|--:|--:|--:|
| `identity` | 0.02 | 655 | 2.5 | 10 | 1.6 | 1.9 |
| `payments` | 0.01 | 452 | 4.6 | 15 | 1.2 | 1.3 |

In proportion, 16 such machines would take 8 and 29 s at scale 1. We have not run that, and slower machines would miss
the promise of 30 s if a fault repeated the conversion.

### Before release 0.6

These are single runs without assertions, on a machine that had two to four times more work than cores. So the CPU is
the better guide. Scale 0.02 is about what one member holds in a replica of 48, which release 0.5 gives to 128 machines.
The times are from the start of the nodes until the trial has passed.

| State | Threads | Checkpoint, MB | Time, s | CPU, s | Peak, GiB | The release's own restart: CPU, s | Its peak |
|---|--:|--:|--:|--:|--:|--:|--:|
| `identity` at scale 0.02 | 4 | 348 | 3.6 | 6.5 | 1.5 | 3.4 | 0.9 |
| `payments` at scale 0.02 | 4 | 496 | 29 | 21 | 2.2 | 7.1 | 1.1 |
| Every input, on two nodes of three | 2 + 2 | 3,041 | 29 | 36 | 1.9 each | 36, on three nodes | 2.0 each |

With four cores to itself, such a member should take about 5 s for `payments`, or 11 s on cores half as fast, besides
the network's time. A replica of 16 would take three times as long, and so could miss 30 s. We have not run either.

The last state had 9.4M links between text ids, 1.3M sightings, unlinks, flags, ignored accounts and hub limits. It went
through `node --upgrade` with one node late, a restore of its backup, and `upgrade --rolling` under load. The first two
then ran seven or more epochs as the release did. Digests, six exports, 22,000 look-ups and the alerts of all 40 epochs
were the same, but for the new field `muted`. After the rolling upgrade we compared digests, and the alerts and
announcements of 13 earlier epochs. Feeds had other rows, as they may, and the two that we applied led to the right
output.

After the plain upgrade, input was refused for another 13 s, until the first new checkpoint. In the rolling one, two
restarts in a row held one epoch up for 41 s, while the release still served.
