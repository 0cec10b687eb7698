# A `replay --part` producer could not be restarted after epoch 300

**Fixed.**

**How it showed.** The runbook says to restart a producer that has not voted. It sent everything again from epoch 0, got
`410` for its first batch, and exited, so the others waited for ever. Its subscription from epoch 0 got `410` too.

**Fix.** A restart sends nothing of the epochs that its [bookmark](../bookmarks.md) records as acknowledged, and that
have closed. They are not paced, or catching up would take as long as the first run. Reports begin at the latest
announcement if that of epoch 0 is gone.

The first fix passed over any `410` for a closed epoch, with a warning. That let
[another file succeed](replay-doubles-rows-or-succeeds-on-another-file.md).

**Test.** `a_replay_carries_on_after_its_first_ids_are_forgotten_but_not_with_another_file`.
