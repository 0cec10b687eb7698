# A restore lost a new history, and halted

**Fixed.**

An independent test of backups mended a job whose runs differed, with `change-job`, and restored the archive with the
same program. It halted with "two runs gave different digests".

**Cause.** The backup after a change of build begins before the new build has logged its history, and the restore took
all that it knew of builds from the backup.

**Fix.** It also takes the history that this build went on to begin.

**Tests.** None yet. One run of that case on real processes passed.
