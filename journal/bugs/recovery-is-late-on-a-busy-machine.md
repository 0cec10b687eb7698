# Recovery from restarts in every checkpoint is late on a busy machine

**Open.**

**How it showed,** in a check from outside, with the script of
[an earlier bug](each-recovery-is-longer-than-the-last.md). At a load average of 119 on 32 cores, its recoveries
took 15.6, 19.6, 11.8, 27.4, 16.7, 11.3 and 32.6 s. So they no longer grow, but one was late. On two earlier builds the
longest took 24.8 s at a load of 77, and 18.3 s at 89.

**The cause.** We ran it on four cores, with a build under way, and started six busy loops after the second restart:

| Restart | Unsaved input at the end | Closed epochs announced | The next one too |
|--:|--:|--:|--:|
| 1 | 60 MiB | at once | 5.4 s |
| 2 | 74 MiB | 6.2 s | 6.4 s |
| 3 | 83 MiB | 17.7 s | 18.1 s |
| 4 | 83 MiB | 27.3 s | 36.5 s |

So the bound held: input stopped 3.4 s into the first slow replay, and the last had no more to do. But it bounds work,
and nearly the same work took over four times as long. The bound itself then added to that. The next epoch's input
waited 6 s more for the save, and then for a generation that took the restarted node back.

**What was tried:** to have input wait at 5 s of unsaved work, in place of 10. The script ran once with each, on four
cores, with eight busy loops from the third restart on:

| Bound | Unsaved input at restarts 3 to 6, MiB | Closed epochs announced, s | The next one too, s |
|--:|---|---|---|
| 10 s | 79, 88, 40, 51 | 22, 28, 12, 14 | 22, **37**, 22, 28 |
| 5 s | 31, 42, 45, 53 | 11, 13, 14, 15 | 12, 23, 26, 28 |

That helps the restarts just after the machine slows down. But the later ones came as near to 30 s with either bound.
They had about 50 MiB to replay, as a cluster that keeps up has at any save, and such input may not be refused. The
price is refusals after every replay of 5 s, on any machine. It also failed
`faults_that_land_in_every_checkpoint_stop_making_recoveries_longer`, which saw no save begin in 30 s; we did not trace
why. It was taken out.

**What was rejected,** by argument.

- To go by the slowest recent timing would not help. In these runs the input is acknowledged before the machine slows
  down, when all timings are quick. No bound on work is a bound on time, if the machine may then slow down by any
  factor.
- To end the wait in time for the 30 s would let input in just when the replay is longest. Here the producer sent 40 MiB
  in the second after the seal. A restart during that save would have had half as much again to replay, and so the
  epochs that had closed would be late too. That is the earlier bug.

**The test** is
[`recovery_is_late_on_a_busy_machine.py`](../../reproductions/open/recovery_is_late_on_a_busy_machine.py), which passes
on a machine that is not busy.
