# While sightings were refused for memory, spares refused all input

**Fixed.**

**Found by** an independent test of the reserves.

**How it showed.** Nodes with workers took links and flags, and a spare answered the same batches with `429`.

**Cause.** Only the job could tell whether a batch adds sightings, and a spare has no job to ask. So it was given the
room of the dearest kind, which was none.

**Fix.** The rows say so themselves as they are parsed, on any node. A spare gets the room of other input, and refuses
sightings while the leader reports a shortage.

**Test.** `a_spare_too_refuses_only_the_input_that_builds_up_a_standing_reserve`.
