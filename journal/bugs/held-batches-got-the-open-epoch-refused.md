# Held batches got the open epoch refused

**Fixed.** An independent test of [the fix for backlogs](a-backlog-never-drained.md) found it, before any release had
it.

**How it showed.** A node of 512 MiB was at 80% of its limit, and 96 producers each offered a batch for the next epoch.
Half of the open epoch's tiny batches then got "memory is short".

**Cause.** Held batches were bounded only by the room for uploads, which is a part of the budget and not of what is
free. The forecast measures the process, so it counted them as the job's.

**Fix.** They may take a quarter of what the forecast leaves free, or 1/128 of the budget if that is more. Beyond that a
batch is refused at once, as it was before. So on a node that is within about 2% of its limit, they can still tip it
over.

**Test.** `held_batches_of_later_epochs_get_the_open_epoch_refused.py`.
