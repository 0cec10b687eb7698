# Recovery from restarts in every checkpoint is late on a busy machine

**Open.**

**How it showed,** in a check from outside, with the script of
[an earlier bug](bug-each-recovery-is-longer-than-the-last.md). At a load average of 119 on 32 cores, its recoveries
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

**What was rejected,** by argument. No code was tried.

- A lower bound would refuse input more often, and a machine can always slow down by more.
- To end the wait in time for the 30 s would let input in just when the replay is longest. Here the producer sent 40 MiB
  in the second after the seal. A restart during that save would have had half as much again to replay, and so the
  epochs that had closed would be late too. That is the earlier bug.

**The test** is [`recovery_is_late_on_a_busy_machine.py`](../reproductions/open/recovery_is_late_on_a_busy_machine.py),
which passes on a machine that is not busy.
