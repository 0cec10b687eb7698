# One replica or two

Two replicas hide a lost machine almost completely, for twice the state; the default is one, because we could not test two at full size.

## The problem

With one replica, losing a machine costs a [generation](generations.md): 2.5 s to notice, then a
restore and a replay. On 16 machines that was 7 s, and no tuning brings it near 300 ms.

## The design

A job's output is a function of the ledger, so a second copy needs nothing but its own generation
over the same ledger. There is no protocol between replicas. Each node announces the first completion
that it hears of, and compares the digests of the rest.

- **Fixed homes.** Nodes are dealt to replicas by id. Balancing the survivors across replicas would
  restart the healthy replica at the very moment that it is needed.
- **Stop, don't merge.** A replica with under three quarters of its home stops, and its nodes idle. Only
  when none can run are all the survivors made into one. The three quarters is a guess at how much
  spare memory an operator leaves.
- **One checkpoint for all.** The replica that is furthest ahead saves it, and any restores from it.
  Sealing trims the ledger, so it waits up to a minute for a replica that is behind. One that is
  overtaken anyway starts again from the new checkpoint.
- **The laggard gives way.** It restores between the other's epochs, and its backlog shuts no door.

## What we measured

The figures are in [docs/benchmarks.md](../docs/benchmarks.md#stragglers). They come from 16 processes on one
busy machine, at a two-hundredth of the target, because no real machines could be had when we came to it.

| | One replica | Two |
|---|--:|--:|
| Worst epoch when a follower is paused, or killed | 5,135 ms, 4,792 ms | 176 ms, 364 ms |
| The same for the leader | 3,305 ms, 3,751 ms | 920 ms, 742 ms |
| Worst epoch when a node is taken back | 519 ms | 74 ms |
| Memory, all processes | 2.3 GiB | 2.9 GiB |

At this size most of the memory and CPU is each process's overhead, which hides the cost. At full size the state
and the computing double, and each replica must hold the whole state on three quarters of its share of
the machines.

## The choice

Two is clearly better under faults, and about as fast without them here. We still ship one as the default.
It is the only choice that keeps the promise that a bare majority's memory is enough with nothing
more to check, and we have not seen two replicas at full size, where each node computes and saves twice
as much. Anyone who has the memory, and needs 300 ms through a failure, should pass `--replicas 2`.

## What surprised us

A machine that was stopped for 90 ms of every 100 slowed the epochs of *both* replicas, to about 100 ms.
It should have held up only its own. The ledger is shared, so we suspect its path, but we did not trace it.
