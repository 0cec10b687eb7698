# Two thin links of five stall a replay

**Partly fixed.** In one run of three in the test command, input still waited for 40 s, and a closed epoch for 19.

**Found by** an independent test of the core.

**How it showed.** Two followers of five receive 1 Mbit/s through long queues, under 9,000 links a second. One loses its
workers, and the other must replay over its link. Closed epochs wait for 55 s or more, and input is refused.

**Cause.** The rule for stragglers relieves only one node in eight, so it falls to the checkups, which had two faults.

1. They tested links only if 768 KiB a node were waiting, which leaves out the announced epochs of a replay.
2. A leader tests no links while its own typical round trip is long. Two thin peers of four are half of its samples, so
   every few seconds that was so for a moment. Each time all records began again, and no node ever stood out for 5 s.

**What failed.** A first attempt mended only the first, and also kept the record of a member that was out of reach. The
node kept its workers in all five runs. We found the second fault by logging the leader's records twice a second.

**Fix.** Links are tested once any bare checkup stands out, however little is waiting. And the tests go on for as long
as a node stands out in them. In the script, a closed epoch now waits 17 s and input 9 s, where they took 59 and 68.

**Cost.** While an epoch is overdue and a node answers late, checkups carry ballast. That takes at most a tenth of the
leader's link.

**Tests.** `nor_do_they_hold_up_a_replay_behind_long_queues`, whose epoch took 60 s, and
[the script](../../reproductions/open/two_thin_links_of_five_stall_epochs_for_a_minute.py).
