# Each record of a commit had a time, and so needed another record

**Fixed.**

**How it showed.** `epochs_are_announced_again_after_the_leader_restarts_on_slow_disks` once had no batch acknowledged
for four minutes, though every node served.

**Cause.** The leader put the time in every entry, even one that only records a commit. Such an entry then needed a
record itself, so the log was written without a pause. We infer that two of these chains overlapped, so that an entry
was always in flight and waiting commands never left. The simulator gives nodes no time of day, and could not see it.

**Fix.** An entry with no commands gets no time.

**Test.** `an_idle_log_with_times_gains_only_a_tick_and_its_record_each_second` counts 10 entries in 5 s, and 3,169
without the fix. Run 7 [on 128 machines](../quick-gains-on-128-machines.md) had this bug, and so did the comparison on
one machine there.
