# The save that input waits for after a long replay is needlessly large

**Fixed.** It is now an increment without images, wherever an increment would do.

**How it showed.** A review of [the late recoveries on 16 machines](../outside-check-on-machines.md) found that a
generation's first save took 25 s or more, on a bare majority.

**Cause.** A generation that is started to save does so in full, unless it replaces an increment. And an increment had
twice as many bytes of images as of changes, which were many.

**Fix.** Where that save would be needlessly full, the leader starts an ordinary generation, and plans an increment at
the open epoch. That lets in one more epoch, and needs no new command. The first increment after a long replay has no
images.

**Test.** `the_save_after_a_long_replay_has_no_images_though_a_full_one_was_under_way`

**What is left.** A cut that needs no close is still full after a pause, or
[on tight disks](four-of-seven-on-tight-disks-refuse-input.md).
