# Keeping heavy roles apart

**Progress and the engine.** The root of a large replica gets 8 children, and is neither the leader nor a taker of
input.

## The problem

In a run on 128 real machines, node 0 was a replica's root, took a producer's batches, and was saving a checkpoint. It
received 13,000 to 20,000 packets a second, against 5,000 for a plain member. Its producer's last batch took 187 ms and
the other seven's 63 to 84, and a close waits for all of them.

That was no accident. The root was the member with the lowest id, and clients begin with the first node of their list.
We also found that slow nodes were ranked last, and that the last rank holds worker 0, which is the rings job's
coordinator.

## What we tried

In [virtual time](latency-guard.md), with one replica of 64 machines at scale 1, no checkpoint, and nine epochs. Times
are medians in ms. Each row after the second includes the second.

| | Solve | Announce | In all | The busiest machine's packets a second |
|---|--:|--:|--:|--:|
| Before | 84 | 38 | 184 | 5,360, at the root |
| **The root is not a taker** | 83 | 34 | 182 | 4,960, at the root |
| The root has no workers | 86 | 34 | 182 | 4,410, at the root |
| Reports 5 ms apart, not 2.5 | 90 | 33 | 189 | 4,290, at the root |
| **8 children,** reports 2.5 ms apart | 93 | 29 | 186 | 2,470, at the leader |
| **8 children,** 1 ms apart | 88 | 29 | 180 | 2,490, at the leader |
| 8 children, 2.5 ms apart, and no workers at the root | 88 | 28 | 181 | 2,500, at the leader |

**None of these moves the median by more than the noise.** A second level costs two hops at each wait. It gives that
back at the announcement, since the root's request no longer queues behind 63 packets. On 64 real machines the narrow
tree had given 336 and 357 ms, against 359 and 404.

## What we chose

We took the narrow tree, with reports 1.5 ms apart, and the new order of ranks. Their purpose is to remove the hot spot,
which the model understates by a factor of two or three. In the next run on 128 real machines, the eight producers' last
batches took from 97 to 111 ms, so none stood out.

The nodes with nothing else to do are the root, its branches, and the last ranks, which get the coordinator and any
extra workers. The leader, the takers and the slow nodes are leaves. A new cluster has had no takers, so the highest ids
are preferred. Replicas of up to 16 keep their old order, as their roots are nearly idle.

We did not take workers away from the root. With 8 children that gains nothing, other members would need memory for
them, and the root measures the size of a worker for each checkpoint's summary.

Ranks are chosen when a generation starts. A leader that is elected later, or a client that moves, may still land on the
root.
