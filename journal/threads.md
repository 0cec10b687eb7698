# Network threads take short turns

**The real machine.** Threads that pass messages on ask for short time slices.

When workers kept every core busy, the threads that pass messages on woke up to 2.8 ms late at p99; asking Linux for
short time slices cut that to about 0.15 ms without taking any CPU from the workers.

## The problem

A node runs as many workers as it has cores. Every hop wakes a flushing thread on one machine and a receiving thread on
another, and a wait for a frontier ends only when the slowest of all machines has done so. So the tail of the wake-up
delay is what counts.

## The options

`experiments/wake-up` spins four workers on four cores, beside four threads that sleep for about half a millisecond and
then work for 50 µs. Two runs of 12,000 wake-ups each, on Linux 7.3, while the machine was also busy compiling:

| | p50, ms | p99, ms |
|---|--:|--:|
| Nothing special | 0.07 | 0.84, 2.76 |
| Workers at nice 5 | 0.07 | 0.13, 0.14 |
| Workers at idle priority | 0.07 | 0.12, 0.14 |
| Workers take long slices (10 ms) | 0.07 | 0.46, 0.16 |
| **The others take short slices (0.2 ms)** | 0.07 | 0.16, 0.13 |
| Both | 0.07 | 0.11, 0.09 |

Nice and idle workers wake the others just as well, but they also lose to every other process on the machine, which
would turn a noisy neighbour into a straggler. Long slices would make one worker wait longer for another. Short slices
change nobody's share. They cost the crate's one `unsafe` call, and do nothing before Linux 6.12.

This measures the scheduler alone. We have not isolated its effect on an epoch's latency.

Checkpoint threads run at nice 5, not 19: saving state holds a worker's lock, and a thread that never ran would stall
that worker.

## A race that the black-box checker found

HTTP handlers read a view that the control thread publishes. We published a step's readiness first and its announcements
after, one by one. A look-up of "the latest epoch" that was waiting for a restarted node woke in between, and answered
as of epoch 170 on a node that had announced 201 before its crash. The answer was right for the epoch that it named, but
it went back in time. The simulator could not see this, since it lies outside the state machine. A step is now published
in one piece.
