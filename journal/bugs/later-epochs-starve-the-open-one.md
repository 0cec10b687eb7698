# A producer that runs ahead starves the open epoch for good

**Fixed.**

**Cause.** Batches for later epochs counted in the forecast, could not be computed until the open epoch closed, and had
that epoch's own batches refused. They could fill the disks in the same way.

**Fix.** The open epoch is judged without the later ones. Those may hold an eighth of the room that is left, in memory
and on disk, so together they pass the limit of 75% by less than a tenth of the budget. Beyond that they get `429`, with
`Tidewater-Busy`, so that their producer waits.

That alone still stalled one run in two. Our clients narrow their window at a `429`, and a refused batch that had been
started first then kept out one for the open epoch. Both clients now put earlier epochs first.

**Test.** `a_producer_that_runs_ahead_waits_and_leaves_the_open_epoch_its_room`,
`a_producer_that_runs_ahead_cannot_fill_the_disks_that_the_open_epoch_needs`, and one of the Rust client's window.

**Cost.** On small budgets a producer cannot run far ahead, and pauses a second at each refusal.

**Not changed.** When the state itself has reached the limit, the open epoch is refused, removals included. The engine
cannot tell which rows shrink a job, and [removals first take more memory](../memory-budget.md#shrinking-the-state).
