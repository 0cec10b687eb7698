# A rolling upgrade under load never got its first node ready

**Fixed.** An independent test of [an earlier fix](rollout-has-no-epoch-to-match.md) found that it had caused this.

Three nodes of release b7f5093d took 20,000 rows a second. The first node to be restarted with the new build was unready
for all of 72 epochs.

**Cause.** A new node was unready for 5 s after each moment at which the checkpoint covered every epoch. Under that
load, the release saves every epoch or two, and puts off no seal.

**Fix.** A node without workers waits only for the first epoch that is announced after it came. To drop just the 5 s
would have made its readiness come and go.

**Cost.** The release may have saved that epoch too by the time that the next node is restarted. The earlier entry
leaves that case open.

**Test.** `reproductions/fixed/rolling_upgrade_under_load_is_never_ready.py`. It needs the release's program, since
later builds put the seal off, and so runs only when named.
`a_rollouts_first_node_is_ready_after_one_epoch_though_that_is_saved_at_once` always runs, and was seen to fail without
the fix.

**Since.** `upgrade --rolling` [refuses that release](../old-programs.md), so the script has been deleted.
