# A machine that is slow but never dead

**Durability and recovery.** Relieve a slow machine by measures that a hot key cannot fake. The next entry replaced its
rules.

**Replaced:** the rules on this page gave way to [one rule for stragglers](straggler-rule.md), which keeps only their
signals.

Take its workers away when it is three times worse than the median and epochs are suffering, by measures that a hot key
cannot fake.

## The problem

Every epoch waits for its slowest seat. A machine with a sick network or a noisy neighbour still
reports on time, so failure detection never sees it. But relieving it costs a generation, and if
the cause is the job's own skew, the hot worker just moves and the next machine is blamed.

## What to measure

These were argued. Only the last two were built.

| Measure | Verdict |
|---|---|
| Which seat holds back the frontier | Blames whoever has the hot account, and never a slow network, whose records are in flight. |
| The share of time that any worker is busy | One hot worker makes it 100%. |
| Timing a fixed piece of work | The scheduler favours short tasks, so it must be long, and then it is a load of its own. |
| **The share of a node's workers that are busy** | A hot worker adds one; a slow machine queues them all. It needs three workers a node. |
| **The round trip to its neighbours**, one ping each report | It works without a seat too, so it also shows when the node is well again. |

A node lags if either is over three times the median, and is large enough to matter (3 ms more, or half
its workers). It is relieved only after three epochs in a row over 300 ms, and no more than about one node
in eight at a time. The factor of three is a guess, between the tenfold faults that we must catch and
the ordinary spread between machines.

On real machines three slow epochs took too long, so
[a choked link is now acted on sooner](replicas.md#what-the-faults-showed).

A node without workers shows no load, so only a trial can tell whether its processor has recovered.
Being slow therefore counts as five failures: 40 s before the first trial, and five minutes before the next.

A slow disk needed a different cure. Raft hands a node a committed entry only once that node has synced
it, so every close waited for the slowest disk among all the seats. Nodes now act on it at once.

## What the simulator said

Its slow machines, which are slow for a few seconds, caused no relief in 1,500 seeds. That is right,
but it tested nothing. With `--straggler`, one machine's packets are 150 ms late from start to finish:
it was relieved in 580 of 1,500 runs, and no promise was broken. Most of the simulator's clusters have
three to seven machines and some already down, and a node is never relieved below a majority.

## At the full load

Relief is a new generation, so it costs what a recovery does. In one run at scale 1 on 20 machines, with one replica,
epochs were taking 300 to 600 ms and one machine had lost half its cores. Relieving it stalled announcements for 11 s.
That pays only if the machine stays slow for minutes. The cure would be to restore the new generation while the old one
runs on, which we have not built.

So the cost is now weighed first, as in renting skis until the rent would have bought them. A machine that is short of
processor time is relieved only once an unbroken run of slow epochs has run over by as long as a restore and a replay
would take. At that scale, with epochs of 500 ms, that is over a minute. One quick epoch starts the count again. A slow
network is still acted on after three epochs, since it is a fault and not a busy neighbour. With two replicas, neither
is relieved while the other is starting, unless its link is choked. This was argued, and tested in a story, but not
measured on real machines.

## With two replicas, relief did harm

In two runs of `identity` at scale 1 on 60 machines of 4 cores, under the old rule, the losing replica was relieved of a
machine whose slowness no client had seen. It then restored for about 10 s and replayed for over 20, and meanwhile the
other had to serve its fragments, save the checkpoints and win every epoch. In one run the median epoch went from about
190 ms to about 240. Both times a *second* machine was then relieved, before the replica had caught up. We think that
its backlog did that: a replayed epoch took about 400 ms, as none of its work had been done early, and so counted as
slow.

Now an epoch that gains on the backlog of a recovery is never slow, and a replica that keeps up is left alone while
another does.

## Not waiting for the stall

On 16 machines with one replica, we slowed a follower's network tenfold. For 12 s, epochs took about 110 ms instead of
50, so by our own rule nothing was wrong. Then one stalled, and the relief cost 4.4 s. An earlier run had gone the same
way when a checkpoint began. Waiting saved nothing, and let the replay grow.

So a node whose round trips have been over three times the median plus 8 ms for 2 s is now relieved without any stall,
if recovery is cheap and no other replica is serving. The price is a needless stall of a few seconds where a link has
only become longer, and not narrower.

With the change, latency was back after 7.2 s instead of 17.3. For the leader it was 9.0 s instead of 10.7, but there it
is a poor bargain: the worst epoch took 5 s, where bearing the slow link had cost 650 ms.

## On 128 machines, relief feeds on itself

This was [fixed later](straggler-rule.md). In [five runs](runs.md#on-128-machines) on busy hosts, in which no node
failed, the leader started 9 to 40 generations. Most left out one more node than the last, at times three in a second,
until a replica was down from 64 nodes to as few as 48. The bursts came as a load began, and while a replica was being
restored. Where `status` still had the reason, it was that a node "is much slower than the rest". The nodes differed
from burst to burst, though a few came up often.

We think that a restore or a load lengthens some nodes' round trips, which the leader takes for a slow network, and that
each relief then causes another restore. We did not log which of the three rules fired, so that is a guess. In four runs
the second replica was restarted while the first was still catching up, and announcements stalled for 6 to 15 s.
`e010b61` does it too.

To try, on 128 machines and with the choked links above: count no round trip from a time of bulk traffic, order no
relief until the last has been seen to help, and never restart the only replica that is keeping up.
