# Recovery from restarts in every checkpoint is late on a busy machine

**Open.**

**How it showed,** in a check from outside, with the script of
[an earlier bug](bug-each-recovery-is-longer-than-the-last.md). At a load average of 119 on 32 cores, its recoveries
took 15.6, 19.6, 11.8, 27.4, 16.7, 11.3 and 32.6 s. So they no longer grow, but one was late. On two earlier builds the
longest took 24.8 s at a load of 77, and 18.3 s at 89.

**The cause** has not been settled. Unsaved work is bounded by how long it took the first time, which says too little if
the machine is busier when it is replayed. We have not ruled out a later change. No fix has been tried.

**The test** is [`recovery_is_late_on_a_busy_machine.py`](../reproductions/open/recovery_is_late_on_a_busy_machine.py),
which passes on a machine that is not busy.
