# Many cores make a small node refuse input that fits

**Open.**

**How it showed,** in a check from outside, with the script of
[a producer that runs ahead](bug-later-epochs-starve-the-open-one.md). Three nodes of 1 GiB refused its last few epochs
for good, as short of memory, while each used about 400 MiB. That was in 6 runs of 8 where the nodes saw 32 cores, and
in none of 12 where they saw 16. It also came in one run of two with no pause, so it is not that bug. c356d10 does the
same, in 3 runs of 3. Nothing was lost.

**The cause** has not been settled. The forecast starts from the memory that the process uses, and the checkpoint had
only 20 MB. A node starts more threads on more cores, and we suspect what the allocator keeps for each. No fix has been
tried. To try first: let the budget bound the number of the network's threads.

**The test** is
[`many_cores_make_a_small_node_refuse_input.py`](../reproductions/open/many_cores_make_a_small_node_refuse_input.py).
