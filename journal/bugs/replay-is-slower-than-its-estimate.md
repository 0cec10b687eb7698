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
cut the limit of every cluster to a third, and we did not build that. The next thing to try is to count the processor
time of the whole node.

**Test.** `known_bug_machines_that_are_busy_with_packets_replay_for_longer_than_is_estimated`
