# `load` skipped new events if release 0.6 had loaded the same sightings

**Fixed.**

**How it showed.** An independent test of [the fix for new events](load-skipped-new-events-of-a-pair.md) loaded a folder
with 0.6, unlinked a pair, and added a new payment of that pair. The file was "loaded already", with success.

**Cause.** A record of 0.6 stands for every file with those sightings, and a folder's skipped files were not checked.

**Fix.** A file that is known only by such a record is always checked, and `load` fails if it would make a link that has
gone since. It looks up 1,000 pairs, and all of them if two of the command's files share the record.

**Cost.** After such an unlink, the old folder needs `--skip-loaded`. So does a token that may not read.

**Test.** `test_events_that_are_known_only_by_their_sightings_are_refused_once_a_pair_has_changed`.
