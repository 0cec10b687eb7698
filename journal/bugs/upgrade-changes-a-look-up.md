# A false upgrade that gives the same digests changes the answer to a look-up

**Open.** No fix keeps the promises that `upgrade` makes.

A build that doubles every amount was brought in with `upgrade`, when the only epoch since the checkpoint had no amount
to double. It passed its trial, and then gave another answer than the old build to a look-up of that epoch. Other code
under `--build` can do the same. Announcements and the standard feed do not change. So use `change-job` unless look-ups
are known to agree.

The test is `known_bug_a_false_upgrade_that_gives_the_same_digests_changes_a_look_up`.

## What we tried

**Refusing look-ups of the old build's epochs,** by moving `job_since` when a trial is passed. That ends the wrong
answers, but for a true upgrade too: `a_true_upgrade_keeps_the_look_ups_of_earlier_epochs` got `410`. It breaks the
promise of 20 epochs of look-ups, and leaves an idle cluster
[with none](idle-cluster-answers-no-look-up-after-a-job-change.md). Whoever wants that has `change-job`, so we undid
it.

The others fail on paper.

- **Comparing the state, or the index that answers are drawn from.** In the test both builds have the same state, and
  differ only in the function that answers. A true upgrade, meanwhile, may lay its state out in another way.
- **Asking both builds the questions that were asked lately.** That would pass this test and no harder one. The nodes
  that remember those questions may be the ones that are down.
- **Recording each answer in the ledger first.** Every read would be a commit, the ledger would grow with the readers,
  and a node without a majority could answer nothing. A false build would still give wrong answers to new questions.

## Why nothing can fix it

Assume that (1) after a true upgrade, look-ups of the last 20 epochs are answered; (2) the old build no longer runs by
then; (3) a job's answers are any code, and there are more questions than can be tried or stored; and (4) a node may
answer a look-up of an announced epoch alone, and then be lost.

Take a true upgrade, with a client that asks *q* of one node beforehand, and let that node be lost. By (4), nothing else
in the cluster depends on *q*. By (3), *q* can be chosen so that the handover neither tries nor stores it. Now change
the new build only in its answer to *q*. No check of its code can tell in general that this is not the same function,
and all that is run gives what it gave before. So it passes, by (1) it answers *q*, and by (2) nothing is there to
correct it.
