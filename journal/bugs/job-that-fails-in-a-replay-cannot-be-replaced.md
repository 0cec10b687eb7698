# A job that fails while replaying an announced epoch never halts, and cannot be replaced

**Fixed.**

Its failure fenced off an epoch, the poll found that epoch announced and lifted the fence, and it failed again, ten
times a second.

[The poll is gone](honest-force-contradicts-an-announcement.md), and a fence may stand at an announced epoch. The
job halts there. An upgrade is tried against the ledger's records, and a job change starts from the last checkpoint, so
neither needs anything more of the old build.

The test is `a_job_that_cannot_restore_what_it_has_announced_halts_and_can_be_upgraded`. It costs nothing more.
