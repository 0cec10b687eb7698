# `load` and `replay` obeyed the bookmarks of another input

**Fixed.**

**How it showed.** An independent test of tokens and limits found it. A token for `flags` blocked loads into `links`,
and had `replay` close over 1,600 epochs for a workload of three.

**The cause.** The right to set a bookmark goes by its name's end, and the readers chose by its beginning.

**The fix.** They heed only the names of their own input. `load --abandon` with `--input` ends only the loads of that
one.

**Tests.** `test_the_bookmarks_of_another_input_hold_up_no_load`,
`test_the_bookmarks_of_another_input_make_replay_close_no_epoch`.
