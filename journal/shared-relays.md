# A machine's ledger work follows its share

**Durability and recovery.** Share relays among writers, gather replies by the quorum, and pace entries and probes.

## The problem

On 128 real machines the leader got about 70 packets for an entry's 127 replies, since a relay sent what it had every
2 ms. On 250 machines of one core a message costs each end about 300 µs. While a checkpoint ran there, the mean machine
sent 96 confirmations, 86 receipts and 52 pings of holders a second. In virtual time a late checkpoint brought 500 to
1,200 such pings, which made it later still.

## What each change gains

These are from `sim latency --machines 250 --cores 1`, with two replicas of 64, takers that have no workers, one seed
and 10 epochs. Each row leaves out one change. Messages are those sent and received in a second. **The counts are sound,
and the totals are not:** runs that differ in one detail vary by 50 ms with no checkpoint, and by hundreds with one.

| With no checkpoint being saved | Median member's messages | Leader's | Announce, ms | In all |
|---|--:|--:|--:|--:|
| All changes | 514 | 1,275 | 77 | 372 |
| Each writer has its own relays | 664 | 1,437 | 88 | 384 |
| No gap between entries, and every heartbeat is sent | 539 | 1,762 | 99 | 337 |
| A relay sends three packets for an entry, not one | 504 | 1,804 | 74 | 346 |
| The digest and its commit pass a corner (in an earlier pair of runs, against 77) | | | 86 | |

| While one is saved | Median member's messages | Leader's | Announce, ms | In all |
|---|--:|--:|--:|--:|
| All changes | 775 | 1,372 | 80 | 964 |
| Corners have no tick, and confirmations take the other corner | 1,148 | 1,435 | 93 | 588 |
| Probes are not rationed | 1,188 | 1,482 | 83 | 884 |
| Members are corners for bulk | 863 | 1,359 | 80 | 736 |

- **A holder gets 11 packets a second for 88 blobs,** and sends 11. With Raft, the ledger costs a plain node about 60
  messages a second, where it cost 250 or more.
- **Gathering by the quorum** took a taker's replies for one blob from about 56 packets to 23 on 128 real machines.
- **In all,** an earlier set-up with replicas of 48 and a checkpoint running went from 626 ms to 405, with
  [the forecast](forecasting-the-close.md), and its leader from 3,850 messages a second to 1,600.
- **We did not show that the bulk tick, or spares as corners, shorten an epoch.** Both save messages, and both rows
  above are quicker without them. Spares as corners gave 677 ms against 1,308 in another pair of runs, and 1,168 against
  979 in a third.
- **300 ms is missed on these machines.** Every node stores a fragment of every chunk, so one replica's checkpoint slows
  the other. Through a second increment, epochs took 340 to 830 ms.
- **On 250 real machines it still did not keep up,** at 2.5 s an epoch. That run lacked spares as corners, the direct
  digest, and the rationed heartbeats.
- **We have no figure for 1,000 machines.** That simulation was stopped after nine minutes, with six epochs sent.

## Wrong guesses

- **A shared relay on a member, or on the leader, is worse than none.** With every other node a member, the first
  attempt took 166 ms against 138. So a column shares a relay only if it has a node with no other duty.
- **We let a reply wait 15 ms for its group.** On 128 real machines one closing entry then left after 91 ms, and others
  after 42 to 48, against 40 before. Off the sparse grid it now waits 6.
- **A dead node is not free.** After 124 of 250 were frozen, the new leader sent 1,700 heartbeats a second and lost
  office. Nodes that are out of reach now get one in eight.

## Not built

- **One relay for each column's bulk.** It would carry all of the column's bytes, which one core cannot.
- **A third level of relays at 1,000 machines.** By arithmetic a round would take 37 ms instead of 45.
- **Descriptors in bulk.** Those that arrive together already share an entry, and chunks can share a blob. The leader
  still gets two messages for each blob of batches.
