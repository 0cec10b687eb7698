# `load` still closed another producer's epoch, in three ways

**Fixed.**

**How it showed.** An independent test of the clients tried [the first fix](load-closes-another-producers-epoch.md).
`load` overrode a lone producer's close that waited with `after`. With a token only for flags, it closed an epoch of a
`replay`. And a bare `load --abandon` cleared the mark of a replay that was running.

**The cause.** A lone vote is one of one, as that of `load` is, so the later replaced the earlier. The token was shown
no bookmark of `links`. And `--abandon` had been given a second job.

**The fix.** `GET /v1/closing` says whether a vote waits, and `load` asks before each close. A token that may close
sees the marks of replays. Only `load --abandon-replay` clears them.

**Its cost.** One more read for each close by `load`. A lone vote that commits between that read and the close is still
overridden, and a node of release b7f5093d reports no vote.

**Not chosen.** A close that the ledger refuses beside any vote would leave no gap, but needs a new ledger format.

**Tests.** `test_a_load_overrides_no_vote_that_waits_for_its_batches`,
`test_a_token_that_may_close_sees_that_a_replay_is_unfinished` and
`test_a_load_closes_no_epoch_that_another_producer_is_filling`.
