# What was only suspected at cef0337

**Measuring and testing.** Not a decision: what was only suspected, or seen once, at cef0337, and what came of it.

Not a decision: each thing that was suspected, or had been seen once, and what came of it.

## Settled

| Suspicion | Outcome |
|---|---|
| A second minority that fails during a recovery can make it late. One took 31.9 s at scale 0.04. | [Timed again](worst-recovery.md): 7 s at that scale, and 11 to 12 s at 0.1, unless the faults come during a bulk load. |
| Beyond 128 nodes, a resumed node may vote early. | [Fixed](bugs/resumed-node-opens-a-connection-on-demand-without-proof.md). |
| False entries can be fetched. | They still can, but [the stall that followed is fixed](bugs/fetched-false-entries-leave-no-leader.md). |
| A last copy can be overwritten unreported. | [Fixed](bugs/old-disk-votes-while-leader-is-paused.md#the-loss-is-reported), unless 4,096 leaders have come and gone. |
| With `--overload --releases`, seed 7993054 and 22 in 100 waited "in vain for a sound build". | The simulator was wrong: it timed a handover while its caps were on. It now lifts them before that deadline begins. |
| With `--overload --sparse --forward`, seed 31061044 and 23 in 100 failed as `waste`. | The simulator [left out a relay's second hop](finite-resources.md), and that hid [a bug](bugs/backfill-on-the-grid-sends-too-much.md), which is fixed. |
| A stack overflow in a job kills the nodes at every replay. | [Partly fixed](bugs/stack-overflow-kills-the-nodes-at-every-replay.md). |
| A node's repair may never end under load. | [Partly fixed](bugs/repair-never-ends-under-load.md). |
| Three kinds of straggler are never relieved. | [Tried](straggler-rule.md#do-those-that-are-not-relieved-break-a-promise). Only [frozen workers](bugs/frozen-workers-stall-every-epoch.md) broke a promise, which is open. |
| `members()` cannot list a ring of two million in time. | [Fixed](bugs/python-cannot-list-a-large-ring.md). |
| In Rust, a `409` whose body is cut off loses its code. | [Fixed](bugs/cut-off-feed-passes-for-complete.md). |
| A kill during a node's first start raises a false alarm. | [Fixed](bugs/kill-during-the-first-start-raises-an-alarm.md). |
| One `remove-node` took 60 s. | It [waits that long for a close](bugs/remove-node-waits-for-a-close.md), and used to wait for ever if the replay was long. |

At 8f8a2df both of those seeds pass, and so do the first 40 of each of those two modes.

## Not settled

- **Recovery at scale 1** has not been measured with today's algorithm for rings.
- **The recoveries of 31 to 119 s, [short of CPU or network](slow-recoveries.md),** have not been run again. Another
  case does show that [a busy machine can be late](bugs/recovery-is-late-on-a-busy-machine.md).
- **The late recoveries of [resumed virtual machines](one-handshake.md)** have not been run again either. Later checks
  only paused a process, and resumed it after another had run in its place.
- **While syncs take 4 s, a restart of the leader took a minute.** That has not been timed since each entry's syncs were
  doubled. With syncs of 1.2 s it [takes 20 s](bugs/folder-overwritten-after-a-burst-votes.md).

## Seen since, and no broken promise

- **`--seed 9102060 --machines 2 --workers 7` ends with "epoch 63 was never trimmed".** A full disk failed a checkpoint
  just before the faults ended, and the next waits 5 s. The check allows twelve epochs, which took 3.6 s. Left to run,
  the cluster trims it 0.3 s later. The check has not been loosened.
- **While every sync takes 1.2 s, a restart of all three nodes and one more epoch take 46 s.** An epoch alone takes 12.
  The 30 s are promised from the end of the faults, and this one has not ended.
