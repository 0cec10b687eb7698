# A restore reports success before it has computed or saved anything

**Partly fixed.** `form --from` and `/readyz` now wait for the replay. A failure during it still begins it again.

**How it showed.** An independent test of backups restored 80 s of archived input. `form` returned in 2 s and the node
was ready, but it answered nothing for over a minute. A restart after 20 s made the first new epoch later still.

**Cause.** A restored log has the old announcements, and readiness went by those.

**Fix.** A member is not ready until the announced epochs have been computed or saved since its start. `form --from`
waits for that, and for the checkpoint if the replay took over 10 s. It fails if the job halts on the way.

**Tests.** `a_node_is_not_ready_until_it_has_computed_again_what_was_announced`, and
[the script](../../reproductions/fixed/restored_cluster_replays_its_archive_with_no_checkpoint.py).

**What is left.** The ledger can plan a cut only at the last closed epoch or the open one. To keep a long replay's
progress needs a new command, and so a new format.
