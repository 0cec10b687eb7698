# A false upgrade that gives the same digests changes the answer to a look-up

**Open.**

A build that doubles every amount was brought in with `upgrade`, when the only epoch since the checkpoint had no amount
to double. It passed its trial, and then gave another answer than the old build to a look-up of that epoch. Other code
under `--build` can do the same. Announcements and the standard feed do not change.

A trial compares digests, but a look-up runs the job's own code on any question that a client may think of. No trial can
show that two programs agree on all of those. To record every answer would put each read through the log, and to refuse
look-ups of earlier epochs would make `upgrade` a `change-job`. So use `change-job` unless look-ups are known to agree.

The test is `known_bug_a_false_upgrade_that_gives_the_same_digests_changes_a_look_up`.
