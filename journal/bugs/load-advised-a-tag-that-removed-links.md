# `load` refused a repeat, and its advice removed links

**Partly fixed.** The advice is safe, but a late repeat of some removals still needs an option.

**How it showed.** An independent test of the fix for [second unlinks](load-skipped-a-second-unlink.md) repeated a
removal after its epoch had expired, and loaded a growing folder of unlinks after an old pair had paid again. Both
failed, and advised a new `--tag`. With it, the same command removed rightful links.

**Cause.** The refusal named a way on only for rows that are meant anew, and did not say to load that file alone. It
also took a failed look-up of the old epoch for a change.

**Fix.** It names both cases: `--skip-loaded` for a file that is only gone through again, and a new tag for that file by
itself. It says so if it cannot tell whether the pair has changed. Flags, ignored accounts and limits get the same
advice.

**Cost.** Both commands still fail without the option, since the same files may be second corrections.
[The decision](../what-load-remembers.md) has the alternatives.

**Tests.** `test_a_growing_folder_of_unlinks_can_be_gone_through_again_and_keeps_new_links`,
`test_a_late_repeat_of_a_removal_says_that_it_cannot_tell_and_has_a_safe_way_on`, and for what is left
`test_known_bug_a_late_repeat_of_a_removal_needs_skip_loaded`.
