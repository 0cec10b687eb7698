# A wrong guess is logged as falling behind

**Fixed.** A replica that had started on a batch or a close that was then lost was restarted with the reason "it fell
behind another replica's checkpoint".

**Cause.** A member reports both with one flag.

**Fix.** If the ledger has trimmed nothing that the replica needs, the leader says that it started early.

**Test.** The stories in `guesses.rs` check the reason.
