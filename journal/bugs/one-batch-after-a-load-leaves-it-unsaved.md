# One batch after a load leaves it unsaved

**Fixed.** Only closes that have really come now foretell the next one to a paused member.

**How it showed.** An independent test of recovery closed ten large epochs 400 ms apart, and sent one link as the last
was announced. After 30 s of rest, one epoch of the ten was saved, and a crash then cost 38 to 48 s.

**Cause.** A member ends its pause, and so offers no cut, if the open epoch has a batch and
[its close is near](long-checkpoint-holds-each-epoch.md). But the first batch after a silence makes the forecast expect
a close one period later. So the batch was its own evidence.

**Fix.** The pause expects a close one period after the last real one. Pacing still uses the forecast, where a wrong
guess costs nothing.

**Test.** `nor_if_it_is_begun_just_as_the_load_is_announced` requires everything saved within 10 s, with no replay.
