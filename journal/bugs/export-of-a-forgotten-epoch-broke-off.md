# An export of a forgotten epoch broke off

**Fixed.**

**How it showed.** An independent test of the core made one account's links come and go, under a small `keep_bytes`.
Every export of an old epoch then got `200`, and broke off. The command blamed a missing majority.

**Cause.** The status was sent once the first worker had answered. The workers that have the busy account use up their
share of the history sooner, and had forgotten the epoch.

**Fix.** For an epoch that is older than those promised, every worker is asked for its oldest before the status is sent.

**Cost.** One question to each worker, for such exports only.

**Test.** `reproductions/fixed/an_export_of_a_forgotten_epoch_breaks_off.py`.
