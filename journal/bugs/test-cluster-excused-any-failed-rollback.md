# The test cluster excused any rollback that was out of reach

**Fixed.**

A review of weakened tests found that a worker which had needlessly lost its undo log was quietly restored instead.

**Cause.** Engines drop those logs when memory is short. One test makes it so, and the excuse was given to all.

**Fix.** It is given only to a cluster that has been told that it is short of memory.

**Tests.** Without any excuse, only `no_answer_about_any_epoch_depends_on_when_memory_was_short` failed, so it had
hidden no bug.
