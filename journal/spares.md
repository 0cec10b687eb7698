# Sticky placement, and spares

**Durability and recovery.** Keep workers where they are, and give none to a large replica's most burdened nodes.

## Sticky placement

Workers were dealt afresh in each generation, so survivors could have reused almost none of their state. A plan now
lists each worker's node. A replica that is stopped passes its list on, since the merged replica starts one commit
later.

Replicas used to return to the nodes of their ids modulo two. After losing 63 of 128 nodes, that moved half of the only
running replica's workers. It now gives up one node. This also replaced the special case that regrouped damped nodes.

On real machines the survivors of the chain's owner held ten workers each, and even shares on 65 nodes cut them to
eight. The other nodes then fetched eight each, for up to 13.7 s. Survivors now keep theirs, and the others fetch seven.
That has not been timed.

## Spares

Traces of ten epochs on 128 machines showed who was on the critical path, in ms an epoch: a machine that lost about a
core to other tenants (99), the coordinator (48), the leader (40), and two more such machines (20 and 13). No other node
had over 9.

| Option | Verdict |
|---|---|
| Fewer workers for slow machines | It was done already. One of those machines had two workers of the usual eight. A member handles about 12,000 messages a second whatever it holds. |
| Always 52 members of 64 | It slows the load by a fifth, and wastes that much on machines that are all alike. |
| **Leave out only the burdened, up to 12 of 64** | Chosen. |

Takers and stolen time show only once there is input. A swap after the load would cost one replica a whole restore, so
the first swap comes a few seconds into the load, while there is little to replay.

In virtual time on 128 machines, the median fell from 167 ms to 157, and the worst epoch from 180 to 162. The busiest
machine's packets fell from 5,800 a second to 3,600. That run is too short for a swap, so it shows only the gain from
leaving out the leader. The earlier figures are from the entry on [chains](chains-of-increments.md), and other changes
came between.

On 128 real machines, with other changes too, `payments` had a median of 276 ms, from 370. Both replicas had 54 members
after their first swaps. The chain's owner swapped again at about epoch 86, and then took about 155 ms from the close,
where the other took 200. That run showed three things:

- The owner replayed eight epochs, and was 3 to 5 s behind for twenty. A swap now waits for up to three increments
  without images, each shorter than the last. That has not been timed.
- Stolen time moves from machine to machine within a minute or two. So a spare's burden now fades in 2 minutes, not 10.
- The load was sent to all nodes, so the first swap could not know the steady takers. All eight were in the replica that
  did not own the chain, and that waits five minutes to swap.

At first one late save made a member a spare. A story with a few crowded links then had a needless generation, so it now
takes two running.

## Noticing a mass failure

With 63 of 128 machines frozen, the election took 1.3 s, and the new leader then waited 2.7 s more. It gave every node
but its predecessor a whole failure timeout. It now counts the election as silence for each node that does not answer
it. Stopping one replica and starting the merged one are still two commits, which were 135 ms apart. In a later run the
merged replica started 1.5 s after the election, where it had taken 2.8.

## When a swap is free

The [sixth pair of runs](traced-runs.md#the-runs) on 128 machines had three swaps after the load, with no fault.

| The replica that was swapped | Behind for | What clients saw |
|---|--:|---|
| The quicker one, in `payments` | 7 epochs | 366, 349, 325, 282 and 278 ms, and then a median of 190 in place of 220 |
| The slower one, in `payments` | 40 epochs | A median of 195 ms, as before |
| One of two that were alike, in `identity-skewed` | 4 epochs | No change, during it or afterwards |

So what a swap costs is the other replica's latency. The rule had it backwards. The chain's owner could swap after 60 s
because that is quick, even while clients relied on it. The other replica kept a machine that lost 1.7 of its 4 cores,
since a restore had to wait 300 s.

| Option | Verdict |
|---|---|
| No swaps after the load | Stolen time moves within minutes, so both replicas would come to have slow members. |
| Swaps only once epochs are late | The late epochs are what we want to avoid, and the leader does not see the first 80 ms of one. |
| **Swap a replica freely only if it was first with under a quarter of the last 32 epochs** | Chosen. A restore then waits 120 s. Once mended, that replica wins, and the other has its turn. |

Any other replica, and a lone one, is interrupted only for members that have lost half of their time, or to take in
nodes. We first blamed the late epochs 120 to 128 of `identity-skewed` on the fetching before its swap. The traces
point to snapshots of the ledger instead.

After a mass failure, a bare majority had to use every node. In one run its relays then included machines with 60% and
26% stolen. It now leaves out up to one in 16, of those that lose a quarter or more. That has not been timed.
