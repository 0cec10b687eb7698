# A quota, or a lack of inodes, defeated the log's ballast

**Fixed.**

**How it showed.** It was suspected from the code. Under a limit that `statvfs` does not show, a node whose log had run
out of room took no write, and so cast no vote, until an operator made room.

**The cause.** The failed write gave up the ballast. But the disk still looked empty, so the ballast was made again
before each retry. One that only partly fitted was left there, and never given up. And fragments, which go by the same
count, were free to take whatever was freed.

**The fix.** The write is tried again at once, before the [ballast](../../crates/server/src/disk/ballast.rs) can be made
again. One that does not fit is removed, and until one does, fragments are refused as on a full disk.

**The tests** are `a_node_votes_though_its_ballast_takes_the_last_of_a_quota` and
`a_fragment_is_refused_while_the_ballast_does_not_fit_and_no_part_of_that_is_left`. Both imitate the limit. We have not
tried a real quota.

**Found in review.** A crash while the ballast is being made leaves a short one, which the next start took for whole, so
that the log had no spare room. The test is `a_ballast_that_a_crash_left_short_is_made_again`.

**The cost.** At such a limit, each write also tries to make the ballast. The node still cannot see the limit coming, so
it [keeps no room for a checkpoint](quota-leaves-no-room-for-a-checkpoint.md) below it.
