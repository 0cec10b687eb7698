# A state that grows faster than its input outgrows the disks, with no warning

**Open.**

A graph that grew in small, closed epochs was taken until its next checkpoint, of 11.4 MB, no longer fitted in 7.8 MB.
Input was then refused until the disks grew. Nothing is lost. But `status` advised a close, which does not help, and did
not warn that no checkpoint fits. The workers started afresh every 21 s to try again, and a node whose disk was replaced
by one of the same size never became ready.

**Cause.** The room that is kept, and the warning, both go by the last checkpoint and the input since. A job may make
more state than that, and a checkpoint that failed for want of room teaches the leader nothing.

**Test.** `known_bug_a_state_that_grows_faster_than_its_input_outgrows_the_disks`. It shows the stall, in which the
warning comes for 5 s of every 21. It does not cover the replaced disk.

**Not tried.** The leader could take the size that a failed checkpoint had reached as its next guess, and warn. That
would not end the stall: a state that takes over half of the disks cannot be saved beside its last copy.
