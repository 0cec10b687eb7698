# A dry run passed events that `load` refused

**Fixed.**

**How it showed.** An independent test of the clients found it. An event had the customer `NULL`, and no device.

**Cause.** The dry run judged ids by itself, and saw only those of sightings.

**Fix.** The mapper notes each id in doubt, and the dry run has no judge of its own.

**Test.** `test_a_dry_run_refuses_an_id_in_doubt_that_has_no_partner`.
