# A false upgrade that gives the same digests changes the answer to a look-up

**Fixed.** A build works out no answer about an epoch that an earlier build announced, and `--build` is gone.

A build that doubles every amount was brought in with `upgrade`, when the only epoch since the checkpoint had no amount
to double. It passed its trial, and then answered 120 to a look-up of that epoch, where the old build had answered 60.
Other code under `--build` could do the same.

## The fix

The command that ends a trial now moves `job_since` too, so earlier look-ups get `410`, as after a job change. So does a
job's own feed, which is also code that no digest checks. Announcements and the standard feed are stored, and are kept.
The command has a new tag, `TookOver`, so that old logs replay as they did. We move `job_since` at the trial's end, and
not at its start: nothing is answered during a trial, and an upgrade that is undone then costs the old build nothing.

The ledger excuses a replay that differs before `job_since`, as a job change needs. That would now have covered an
upgraded build that differs from its own trial. So once a build has announced an epoch, its members report such a
difference with the command `Contradicted`, which halts the job.

We had tried this fix once, and undone it because a true upgrade loses its old look-ups too. That put a convenience
before a right answer. The costs are real: a reader of the rings feed must catch up before an upgrade, while the
producers wait, and a cluster cannot mix architectures. Having the old build serve for a few seconds at the fence would
spare those readers the pause. That is not built.

The test is `a_false_upgrade_that_gives_the_same_digests_changes_no_look_up`. In the simulator, every upgrade now
answers look-ups in another way than the build before it.

## Ways to keep the old look-ups

These fail on paper.

- **Comparing the state, or the index that answers are drawn from.** In the test both builds have the same state, and
  differ only in the function that answers. A true upgrade, meanwhile, may lay its state out in another way.
- **Asking both builds the questions that were asked lately.** That would pass this test and no harder one. The nodes
  that remember those questions may be the ones that are down.
- **Recording each answer in the ledger first.** Every read would be a commit, the ledger would grow with the readers,
  and a node without a majority could answer nothing. A false build would still give wrong answers to new questions.

## Why they cannot be kept

Assume that (1) after a true upgrade, look-ups of the last 20 epochs are answered; (2) the old build no longer runs by
then; (3) a job's answers are any code, and there are more questions than can be tried or stored; and (4) a node may
answer a look-up of an announced epoch alone, and then be lost.

Take a true upgrade, with a client that asks *q* of one node beforehand, and let that node be lost. By (4), nothing else
in the cluster depends on *q*. By (3), *q* can be chosen so that the handover neither tries nor stores it. Now change
the new build only in its answer to *q*. No check of its code can tell in general that this is not the same function,
and all that is run gives what it gave before. So it passes, by (1) it answers *q*, and by (2) nothing is there to
correct it.
