# Each leader in turn waits for a checkpoint that cannot fit

**Fixed.**

In a story, three nodes of seven reached only each other and one of the sound four, and one of the three had 100 KiB of
room. Input was refused for over 30 s in 12 runs of 40, and for up to 84 s. Nothing was lost, and it ended as soon as a
sound node was elected.

**Cause.** A leader that others oppose [stays for four failure timeouts](tight-disks-stall-a-bare-majority.md) while
input waits for a checkpoint. It did so even if that could not fit on the disks that it reached. Each new leader counted
afresh, and the three were as likely to be elected as any.

**Fix.** It stays only if those disks have room for a checkpoint like the last, or for a small first one, and only until
one has failed in that room.

**Test.** `leaders_that_reach_too_few_disks_with_room_give_way_without_waiting`, whose 100 runs all pass.

**Cost.** If the state has shrunk, a leader may give way though its checkpoint would have fitted. A leader whose
checkpoint only seems to fit still holds input up for one attempt.
