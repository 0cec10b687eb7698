# `replay` doubled rows with other flags, and succeeded on another file

**Fixed.**

**How it showed.** After a break in epoch 0, a second run with `--producers 2` applied 608,644 rows for 352,644, and
exited with 0. A file that differed from the first only in an epoch whose ids were forgotten got a warning, exit code 0,
and digests that were not its own.

**Cause.** Batch ids were the only record of a run. They depend on `--part`, `--producers` and whether there is an
`--epoch-every`, and they are forgotten.

**Fix.** [Bookmarks](../bookmarks.md) record those flags and a running fingerprint before any row is sent. `bench --to`
and `demo` go through the same code. An earlier release's `replay` left no record, and the ledger keeps only hashes of
producers' names. So `replay` refuses to begin on a cluster that has input from any named producer, unless it is given
`--beside-other-input`. Its batch ids are unchanged, so the same command then carries on.

`check` had a sibling: it accepted one part's record twice, and a record that was cut short beside a whole one.

**Tests.** `a_replay_that_broke_off_goes_on_only_with_the_same_flags_and_rows`,
`a_replay_carries_on_after_its_first_ids_are_forgotten_but_not_with_another_file` and
`a_replay_that_an_earlier_release_began_is_refused_until_the_user_vouches_for_it`.
