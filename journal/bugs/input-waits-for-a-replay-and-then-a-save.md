# Input waits for a replay and then for a save

**Fixed.** On 16 machines at scale 0.25, a partition came 9 s after seven nodes had returned, while input was waiting
for a checkpoint. Input was refused for 34 s more.

**Cause.** The new generation took about 17 s to restore and replay. Only then did the 15 s begin for which input waits
for a save, and nine nodes needed longer than that. The logs lack the end of the replay, so we inferred it from the 34
s.

**Fix.** Input that was already waiting goes on 23 s after the generation began, once the replay is over. The save stays
hurried. The price is that a further failure before the seal has up to 15 s more input to replay.

**Test.** `a_slow_replay_and_a_slow_save_do_not_add_up_to_30_s_without_input`
