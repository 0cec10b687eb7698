# Two thin links of five stall a replay

**Open.** One attempt failed.

**Found by** an independent test of the core.

**How it shows.** Two followers of five receive 1 Mbit/s through long queues, under 9,000 links a second. One loses its
workers, and the other must replay over its link. Closed epochs wait for 55 s or more, and input is refused.

**Cause.** The rule for stragglers relieves only one node in eight. Checkups test links only if 768 KiB a node are
waiting, which leaves out the announced epochs of a replay. That is not all of it, as the attempt shows.

**Tried,** in `experiments/checkups-after-a-late-echo.patch`. Links are tested once a bare echo is late and an epoch has
waited 8 s. Both thin nodes then stood out, at 1 to 7 s against 3 ms. Their records were once cleared, probably as they went out
of reach, so the patch also keeps a member's record. The node kept its workers in all five runs, three of them with both changes. We did
not find why. Look next at `Checkups::judge` and `Survey::relieved`.

**Test.** [The script](../../reproductions/open/two_thin_links_of_five_stall_epochs_for_a_minute.py).
