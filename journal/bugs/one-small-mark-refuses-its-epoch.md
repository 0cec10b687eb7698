# Ignoring one small account gets the rest of its epoch refused

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** A row for an account with no links took the forecast from 285 to 450 MiB, so three nodes refused a
batch of one link.

**Cause.** Only its owner saw an acknowledged row, so the workers priced it as the busiest hub.

**Fix.** Each owner tells all workers of its first 256 such rows in an epoch, and they keep 4,096. Any more are priced
as before.

**Cost.** A message to every worker for those rows, and three more operators.

**Test.** `an_acknowledged_mark_is_priced_by_the_account_that_it_names`.
