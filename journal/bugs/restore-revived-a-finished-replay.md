# A restore revived a finished `replay`

**Fixed.**

An independent test of the operator's tools replayed a workload, made a backup, and restored it. `load` then waited for
the replay to finish.

**Cause.** `replay` deletes its mark after its last close, and a restore undid all that followed that close.

**Fix.** A mark that was deleted in the epoch which the restore opens again stays deleted.

**Test.** `a_replay_stays_ended_only_if_all_its_epochs_are_restored`.

**Cost.** The ledger knows one more name of a bookmark.
