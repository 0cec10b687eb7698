# A restore reports success before it has computed or saved anything

**Fixed.** `form --from` and `/readyz` now wait for the replay. That replay saves its progress.

**How it showed.** An independent test of backups restored 80 s of archived input. `form` returned in 2 s and the node
was ready, but it answered nothing for over a minute. A restart after 20 s made the first new epoch later still.

**Cause.** A restored log has the old announcements, and readiness went by those.

**Fix.** A member is not ready until the announced epochs have been computed or saved since its start. `form --from`
waits for that, and for the checkpoint if the replay took over 10 s. It fails if the job halts on the way.

**Tests.** `a_node_is_not_ready_until_it_has_computed_again_what_was_announced`, and
[the script](../../reproductions/fixed/restored_cluster_replays_its_archive_with_no_checkpoint.py).

**A failure during the replay** still began it again, since the ledger could plan a cut only at the last closed epoch
or the open one. A generation can now start with a list of cuts, and each seal plans the next. Its successor inherits
those that are left. A member does not pass one cut until the one before is sealed, so a failure repeats two stretches
at most. Each has at least 10 s of the original input, 8 MiB a node, and an eighth of all that came before it.

With 80 s of input, and kills 20 and 40 s into the replay, the old program began from epoch 0 both times. The new one
went on from epochs 269 and 498, of 2,078. The test is `a_failure_during_a_very_long_replay_does_not_begin_it_again`.

**Cost.** Each cut is a full save, of which that restore made seven. The restore as a whole is no quicker. If one save
is given up, so are the rest.
