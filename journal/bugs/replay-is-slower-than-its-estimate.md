# Machines that are busy with packets replay for longer than is estimated

**Open.**

**How it shows.** We froze the largest minority in the latency guard's run with full saves, whose 16 machines are five
times as slow as usual. The recovery took 37.0, 40.5 and 42.5 s with 52, 60 and 64 epochs unsaved. The leader's estimate
was then at about two thirds of its limit.

**Cause.** The workers are busy for 0.12 s of each epoch, and an epoch takes about as long after its close. But a
replay takes 0.4 s for each. The machines are 70% busy before any fault, mostly outside their workers, which no node
measures. Noticing the failure and restoring also take 16 s.

**Tried.** Counting busy time during full saves, and allowing for six members in place of eight, lowered the limit from
15 s to 11 s. That is over 85 epochs here, and about 33 would be needed. A factor large enough for these machines would
cut the limit of every cluster to a third.

Counting a member as busy while any of its workers is gave 0.14 to 0.24 s for each epoch. Input still did not wait with
62 epochs unsaved.

`experiments/overhead-of-a-replay.patch` adds twice each epoch's time, up to 0.25 s. Input then waits at 31 unsaved
epochs, but that fails too:

| Epochs before the fault | Input waited | Recovery |
|--:|--:|--:|
| 28 | 0 s | 28.3 s |
| 50 | 61 s | 32.3 s |
| 120 | 206 s | 35.7 s |

We did not find why the later recoveries are longer. The checkpoint grows, and its restore took 13 s at first, where the
limit sets aside at most 10. The patch also fails ten of the stories in `unsaved_work.rs`.

**Two tests conflict.** `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute` requires that these same machines
reach 60 unsaved epochs. So no limit can pass both it and the test below. Only a quicker restore and replay could.

**With ghosts** these machines recover in 26.0 s, and save in 53 epochs. The estimate is as wrong as it was: machines
six and seven times as slow take 42.7 and 48.9 s, with 62 epochs unsaved. Both tests now have the first.

**Since [all survivors share a long recovery](a-long-recovery-left-survivors-idle.md),** machines six times as slow take
27.6 s with a minute unsaved, and 30.9 s with 80 epochs. The test below has the latter.

Those 80 epochs now take 29.5 s. Machines seven and eight times as slow take 33.1 and 32.1 s, and the test has those.

**With [paced input](../pacing-input.md),** `experiments/a-margin-on-the-estimate.patch` counts the work 1.3 times. No
batch then waits for over 2 s, but input waits from epoch 50 on and for 74 s in all, against 32 s. That fails the guard
above, and real machines would need a factor of two.

**Test.** `known_bug_machines_that_are_busy_with_packets_replay_for_longer_than_is_estimated`
