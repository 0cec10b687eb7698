# An upgrade ended the rings job's look-ups of earlier epochs

**Fixed** for the rings job, from format 19 on.

**Found by** an independent record of clients.

**How it showed.** After an upgrade, look-ups, evidence and feeds of epochs that were seconds old got `410`, though they
are promised for 20 and 300 epochs. Look-ups of the latest epoch got `503` until another had closed.

**Cause.** No trial can show that [any job's new code](upgrade-changes-a-look-up.md) answers as the old did, so no build
answered about another's epochs.

**Fix.** That proof assumes that a job's answers are any code. Those of the rings job are ours, and
[the rules for formats](../../docs/formats.md) already bind them to stay as they were. So the program vouches for every
epoch that closed in format 19 or later, and answers from the histories in the checkpoint and its own replay, whose
digests it compares as ever. A job that is built on the crate does not inherit that. The epochs before a new history
stay closed, and so do those of 0.5, whose histories a conversion drops.

**Cost.** Each release must now keep those answers. 

**Tests.** `test_an_upgrade_keeps_the_look_ups_and_feeds_of_the_epochs_before_it`.
`an_upgrade_from_0_6_ends_or_changes_earlier_answers.py` has the real 0.6 answer 2,520 reads of every kind, about 21
epochs with text ids and every input. None changed after the upgrade, nor after a save and a restart.
