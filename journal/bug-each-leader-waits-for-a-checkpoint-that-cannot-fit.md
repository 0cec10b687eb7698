# Each leader in turn waits for a checkpoint that cannot fit

**Open.**

In a story, three nodes of seven reached only each other and one of the sound four, and one of the three had 100 KiB of
room. Input was refused for over 30 s in 12 runs of 40, and for up to 84 s. Nothing is lost, and it ends as soon as a
sound node is elected.

**Cause.** A leader that others oppose [stays for four failure timeouts](bug-tight-disks-stall-a-bare-majority.md) while
input waits for a checkpoint, even if that cannot fit on the disks that it reaches. Each new leader counts afresh, and
the three are as likely to be elected as any.

**Test.** `known_bug_leaders_that_reach_too_few_disks_with_room_each_wait_before_they_give_way`.

**Not tried.** A leader could stay only if it expects the checkpoint to fit, or a node that has given way for this
reason could stand last for a minute. Either changes the elections on all tight disks, and so needs the simulator's
`--tight-disks` over thousands of seeds.
