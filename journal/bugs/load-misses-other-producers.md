# `load` still closed another producer's epoch, in three ways

**Fixed.**

**How it showed.** An independent test of the clients tried [the first fix](load-closes-another-producers-epoch.md).
`load` overrode a lone producer's close that waited with `after`. With a token only for flags, it closed an epoch of a
`replay`. And a bare `load --abandon` cleared the mark of a replay that was running.

**The cause.** A lone vote is one of one, as that of `load` is, so the later replaced the earlier. The token was shown
no bookmark of `links`. And `--abandon` had been given a second job.

**The fix.** `load` closes with `unless_voted`, a command of format 17 that the ledger refuses beside any vote. A token
that may close sees the marks of replays. Only `load --abandon-replay` clears them.

**Its cost.** A new ledger format. Until an upgrade has raised it, the node only looks for a vote before it closes, and
a node of release b7f5093d does not even look.

**Tried first.** `load` asked `GET /v1/closing` before each close. A lone vote that committed between the two was still
overridden.

**Tests.** `a_close_that_yields_to_votes_yields_to_one_that_commits_just_before_it`,
`test_a_load_overrides_no_vote_that_waits_for_its_batches`,
`test_a_token_that_may_close_sees_that_a_replay_is_unfinished` and
`test_a_load_closes_no_epoch_that_another_producer_is_filling`.
