# All awkward shapes, on virtual cores

**Measuring and testing.** One core can give the latency of 32, if each worker has a clock that its own CPU time
advances. All 35 shapes are timed so, beside release 0.5.

## The problem

Most shapes that [0.6 made slower](timing-0.6.md#awkward-shapes) take less CPU than in 0.5, and wait for one thread.
Four cores hide that. A cluster of 32 nodes on them shows each worker's CPU, but its own overhead put both releases
seconds behind.

## The method

[`experiments/virtual-cores`](../experiments/virtual-cores/src/main.rs) runs the job as 32 ranks of one worker on one
thread. The rank whose clock is earliest takes a step, and the step's CPU time advances that clock. A packet takes 0.1
ms. An epoch comes in ten batches, and a last hundredth with the close. Every digest is checked.

It has no ledger, no checkpoints and no undo logs, and 32 workers share one cache. It showed the gaps that real cores
had: at scale 0.01 `ladder-storm` took 22 times as long as in 0.5, and `shuffle` 6.4 times, against 20 and 6.5.
