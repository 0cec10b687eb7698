# Giving up an epoch a moment too late loses every earlier feed

**Fixed.**

`change-job` waited for a slow epoch, so the operator ran it again with `--give-up`, just after that epoch had been
announced. Behind any fence, the ledger let any epoch since the checkpoint be given up, in case the old build hung in
its replay. So it dropped a sound old build at once, and the new one replayed announced epochs in its own way. The feed
of all earlier epochs then got `410`, and the job's state was no longer the one that clients had been given. Naming too
early an epoch of a halted job did the same.

An announced epoch may now be given up only during a handover, and only if it was announced before that began.

The test is `an_announced_epoch_is_given_up_only_if_a_handover_may_be_stuck_in_its_replay`. It costs a field in the
ledger's state, and so its format.
