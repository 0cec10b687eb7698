# Input waits for a replay and then for a save

**Fixed.** [Unsaved work now has a limit](unsaved-work-has-no-limit.md). Below it the wait ends within 20 s, and at it
empty epochs go on.

**How it showed.** [On 16 machines at scale 0.25](../outside-check-on-machines.md), a partition came 9 s after seven
nodes had returned, while input was waiting for a checkpoint. Input was refused for 34 s more. Later in that run, input
went on during saves of over 15 s, and the next fault's replay then took 31 s.

**Cause.** The new generation took about 17 s to restore and replay. Only then did the 15 s begin for which input waits
for a save, and nine nodes needed longer than that. The logs lack the end of the replay, so we inferred it from the 34
s. Both cases come from a generation's first save, which took 25 s or more.

**Tried, and taken back.** c6e3668f let input go on 23 s after the generation began, which mends the first case. But a
further failure before the seal then has up to 15 s more input to replay, which worsens the second. The promises allow
input to be refused, and do not allow a closed epoch to be late. `experiments/input-resumes-sooner.patch` has the code.
The real fix is a quicker first save.

**Test.** `a_slow_replay_and_a_slow_save_do_not_add_up_to_30_s_without_a_new_epoch`
