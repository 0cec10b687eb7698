# A lossy node won an election, and the recovery was late

**Open,** and seen once.

**How it showed.** Once, in the simulator: `--straggler --seed 700081` at 7ce256e1. The recovery took just over 30 s.

**What we tried.** That seed now passes, and so did 400 seeds of `--lossy`. A node that has found its own losses already
stands last. In 210 stories, two nodes of seven lost 10 to 50% of their packets, from 0 to 10 s before the leader died.
A lossy node led in two, and no recovery took over 6.4 s. We left the elections as they are.

**Test.** `a_bare_majority_recovers_in_time_though_a_lossy_node_has_won_the_election` makes the winner lossy as it takes
office. Its 24 recoveries take 5 to 13 s.
