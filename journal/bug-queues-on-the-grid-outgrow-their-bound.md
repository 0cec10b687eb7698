# A machine's queues outgrow their bound

**Open.**

**How it showed,** in the simulator only, and first with `--overload --sparse`, which keeps a small cluster to the grid
of one of over 128. While the machines' caps differ, one has up to a fifth more queued than twice `max_pending_bytes`.
That is rare among all seeds, but with `--machines 9 --batch-kib 512` it is 2 in 24. Nothing was lost, and no answer was
wrong.

**The cause** has not been settled. It seems that a slow relay holds what its neighbours' windows let through, beside
its own, and that only the lanes' limits bound that. No fix has been tried. To try: have a relay drop fragments beyond a
share of `max_pending_bytes`.

**The tests** are `known_bug_on_the_grid_a_machine_queues_more_than_its_bound` and `known_bug_off_the_grid_…`. Any
change to the ledger deals the seeds afresh, so they fix a load under which many fail: nine machines with small queues,
links of 6 Mbit/s, 16 MiB of state, and a minute of crashes. On the grid 6 of 10 seeds fail, and are stopped up to a
third over the bound. **Off the grid 5 of 10 fail too,** so relays cannot be the whole cause. In two runs that were
traced, nodes were restoring a checkpoint and fetching fragments that they lacked. Slow links with no faults stayed
under half of the bound.

**That mode showed two more bugs:** [a backfill that sends too much](bug-backfill-on-the-grid-sends-too-much.md), and
[a late recovery from a lossy minority](bug-lossy-minority-on-the-grid-recovers-late.md).

**Wider runs** with those options found it in 2 seeds of 294, and in 1 of 294 once entries had to be
[final](bug-two-resumed-nodes-elect-a-false-entry.md). They also showed
[a backfill that is refused for over 30 s](bug-backfill-on-the-grid-is-refused-for-long.md).
