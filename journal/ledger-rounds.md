# Four delays on the way to a close

**Durability and recovery.** Hurry the entry that closes, gather for each spread, count the quorum once, and push
batches.

## The problem

On real machines the ledger took a third of the latency: 70 ms to the close, and 40 to announce. A model of the ledger
alone, and reading its code, showed three faults and one needless wait.

1. **Relays stopped gathering when two spreads overlapped.** The second replaced the list of awaited nodes, the first
   one's replies emptied it, and each later reply went to the leader in a packet of its own. An entry and the record of
   its commit often overlap.
2. **The wrong entry was hurried.** The last vote left at once, though it waits for batches and so closes nothing. The
   batches then waited behind it, and lingered.
3. **The leader counted its quorum for every acknowledgement,** by sorting all voters.
4. **A replica that lacked the taker fetched the last batches after the close,** from 38 holders each on 128 nodes.

## What each gains

In [virtual time](latency-guard.md), on 64 machines with two replicas and no checkpoint, over 11 epochs. Each row
includes those above it, and times are medians in ms.

| | Close | Read | Announce | In all |
|---|--:|--:|--:|--:|
| Before | 34.0 | 0.6 | 31.4 | 154 |
| A list for each spread | 33.1 | 6.7 | 31.5 | 153 |
| The closing entry is hurried | **25.6** | 0.6 | 31.4 | 138 |
| One count for each poll | 25.6 | 0.6 | 31.4 | 138 |
| Batches are pushed, with [the narrow tree](heavy-roles.md) | 24.7 | 0.5 | 27.8 | 140 |

- **The relays' fault cost about 1 ms** here, and on 128 machines 3, which is within the noise. We had expected more.
- **Hurrying the right entry gains 7 ms,** and 6 on 16 machines. The leader counts each producer's batches against its
  vote. Once all have voted, the last batches wait up to 25 ms for each other, so that no entry is in the way. A leader
  that has missed some commands closes that much late.
- **The count is CPU, which that model does not price.** With 1,000 real ledgers in one process, on a busy machine,
  acknowledgements took the leader 489, 288 and 406 ms of each second before, and 38, 47 and 29 after, in alternate
  seconds.
- **Pushing gains nothing for a replica that holds every taker,** and that one was often first, as the column shows. The
  other's Read fell from 7 or 8 ms to under 1, and on 128 machines from 11 to between 1 and 3. The median machine
  handles an eighth fewer packets.

On 128 machines, with a checkpoint running, the four took the time until every member had closed from 57 ms to 47.
Checkpoints then became chains of increments. Those are sealed in 8 epochs instead of 15, and raise the leader's packets
from 4,200 a second to 5,900, and on 16 machines from 3,400 to 3,700.

On 128 real machines, with `payments` at scale 1 and one run each, the last batch's acknowledgement went from 117 ms to
94, and the whole from 383 to 314. Runs of the same code have differed by a fifth.

## Pushing has a price

We first pushed in every cluster whose fragments are not whole copies.
`lost_batches_of_one_epoch_are_saved_though_more_than_a_member_may_hold_comes_after_them` then failed. In it every disk
loses two batches just after confirming them. The other replica's fetch had been what found that, while the writer still
had the payload and could store it again.

With pushes, both replicas compute the epoch and drop the payloads. The loss is found by the scrub, and mended by the
checkpoint at the next close, as it is with one replica. So only clusters of over 48 nodes push. There a fetch is dear,
and to lose a blob at least half of all disks must fail together, which is beyond the promises.

A pushed payload is used only if its digest and length are those that committed. Nothing acknowledges it, so it is sent
only to a member that has confirmed the writer's earlier fragments.
