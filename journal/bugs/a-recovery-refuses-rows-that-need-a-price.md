# A recovery refuses the rows that need a price

**Open.**

**How it showed.** An independent record of clients saw every node answer `429` to `ignored` and `hub_limits` during a
recovery, with no epoch waiting. The concepts promise that input is taken then. A retry passes.

**Cause.** Only a node with ready workers can price those rows, and with one replica there is none during a recovery.

**A fix to try.** A count of the state that every node has, or to hold the batch until workers are ready.

**Test.** `recovery_refuses_ignored_and_hub_limits.py`.
