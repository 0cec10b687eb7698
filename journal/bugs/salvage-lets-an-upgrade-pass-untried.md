# A salvage during an upgrade's trial could let the new build pass untried

**Fixed.**

A trial replays the epochs after the checkpoint, and compares their digests. If the salvage lacked a batch of the first
of those, it took back all their announcements, and left the trial with nothing to replay. Any build would have passed,
and gone on from the old one's checkpoint. This was found by reading, and then shown on the ledger's state.

**Fix.** The salvage calls such a trial off, as the ledger does with an upgrade that has nothing to compare.

**Test.** `a_trial_is_called_off_if_the_salvage_leaves_it_nothing_to_compare`.

**Cost.** The new cluster starts on the previous build, and the upgrade must be asked for again.
