# `vouch` succeeded for a folder that was no copy

**Fixed.**

An independent test of upgrades and resizing had `cp -a` put the copy inside an existing data folder. `vouch` succeeded,
which tells the operator to delete the original.

**Cause.** So that it could be repeated, it succeeded for any folder that had a vote.

**Fix.** It notes the ticket in the folder, until a node runs there, and a repeat must match that. A symbolic link to
the original is refused too.

**Tests.** `test_vouch_succeeds_only_for_a_copy_of_the_released_folder`.
