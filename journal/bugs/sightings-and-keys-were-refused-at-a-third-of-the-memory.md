# Sightings and keyed links were refused at a third of the memory

**Partly fixed.** Sightings that mostly lapse at one instant still are.

**Found by** an independent test of the limits.

**How it showed.** A lone node refused them for good while it used 26 to 32% of its budget, where plain links reached
63%.

**Cause.** Room was always kept for a floor that removes every key. Sightings kept room for an eighth of them to lapse,
and 150 bytes for each of the others, which is as much as a sighting takes in a dense graph. That reserve was added to
the buffers of a restore, though it is a peak itself. A batch was then priced twice, by the job and by its bytes.

**Fix.** [One formula](../one-formula-for-memory.md), in which a floor is priced when it is offered, and the time moves
in finer steps.

**Tests.** `keys_that_never_lapse_reserve_nothing_once_they_are_computed` and the others of `floors.rs`,
`the_limit_waits_before_a_date_that_stands_for_never`, and
[a script](../../reproductions/fixed/a_node_refuses_input_only_once_it_is_over_half_full.py). What is left has two
scripts in `reproductions/open`.
