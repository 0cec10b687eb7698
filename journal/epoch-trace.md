# A trace of each epoch

**Measuring and testing.** Every node always records what it does, and one command finds an epoch's critical path.

## The problem

On 128 real machines an epoch took 339 ms at the median, and [the guard](latency-guard.md) said 170. Two models of the
gap had been wrong. Each node's timings said how long a step took, but not whom it had waited for.

## What we chose

| Choice | Why | What it costs |
|---|---|---|
| Record always | The late epochs are rare, and cannot be asked for again | A 512th of the memory budget. We did not time the recording by itself. |
| Let the server stamp the events | The core has no clocks | The simulator's runs have no trace |
| Match both ends of each message, and infer causes within a node | No identifier of a cause is carried through the ledger and the engine | While many records move, the path may show too many hops. Now and then it is lost. |
| Correct the clocks by the quickest message each way | Virtual machines' clocks differ by tens of milliseconds | An error of up to half a round trip |
| Pack a dump tightly | A run on 128 machines can bring back about 400 kB from each | A format of our own, at about 4.3 bytes an event |

## What it showed

These are from runs on 128 machines with medians of 361 and 370 ms.

- **A few slow machines held most of the path.** One whose host stole its time was a parent in the tree of progress,
  and had 99 ms of the mean path. The job's coordinator had 48, the leader as a member 40, a slow taker of input 20, and
  a slow relay 13. That relay answered in 44 to 185 ms, where the others took 15.
- **The guard's prices were right:** 85 µs for a message at each end, 1.3 ms for a hop, and 2.8 ms for a sync. What it
  lacks is machines that stand still, and the queues behind them.
- **A round of Raft took 15 to 35 ms under load.** A closing entry was on the nodes 32 to 66 ms before they knew it to
  be final. That led to [starting early](starting-early.md).
- **Producers ended about 8 ms apart.** The guard had assumed 2, and now assumes 8.
- **Single links stalled for 106 to 239 ms,** only in epochs with a checkpoint's traffic just before the close.
- **Connections seemed to be lost all the time.** Above 128 nodes every pair connects while the cluster forms. On 132
  processes, 6,300 connections then closed as idle, after one and two minutes. Those no longer count as lost.
- **The benchmark disturbed itself.** Its polling of the status caused half of the control messages, and is gone.

Pinning workers to cores gained nothing. See [slow-machines](slow-machines.md) for what we did about the first point.

## What is left

A later run, with the changes to the job and the engine too, gave a median of 276 ms and a worst of 498, and 28 of 145
epochs were over 300. Its trace showed a root that was behind with its reports. It also showed records that waited 172
ms for a window, which had fallen to 4 KiB on a machine that was short of CPU. We tried letting the windows of records
stretch eight times as far. That queued 646 ms of records ahead of a heartbeat on a link of 3 MB/s, so we dropped it.

In the run after that, each of the three slowest epochs that were traced lost 136 to 209 ms on one connection. A message
of 9 to 15 kB had been written to the socket, and both nodes went on hearing from others. That fits one of TCP's timers
of 200 ms, after a lost segment or a closed window. We have not confirmed it, and it is the first thing to look at next.
