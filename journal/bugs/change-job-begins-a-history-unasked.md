# `change-job` began a new history without asking

**Fixed.**

**How it showed.** An independent review of the known issues would not take it for a limit. If the new build had to
replay announced epochs, and gave other digests, every reader had to discard what it held. That breaks the promise that
no announcement is contradicted, and the operator had not chosen it.

**The cause.** The difference shows only after the old build has gone, so the command could not ask then.

**The fix.** Unless it is given `--allow-new-history`, the command first sets the bookmark `keep-history` to the new
build. That build then halts at the difference, and `status` says how to go on. The same command with the option deletes
the bookmark, and resumes.

**Not chosen.** A field in the request would need a new format, and the old build, which takes the request, may be of an
earlier release. To refuse whenever a replay is needed would also refuse the many that give the same digests.

**A second fix.** A review of the known issues found that a token that may write any bookmark could delete this one, and
that a direct `POST /v1/build` set none. From format 20 the ledger itself refuses a new history, unless an
administrator's request has allowed it to that build, and the bookmark is gone. An earlier release cannot be told, so
after a job change from one the build halts first, and the command is run again. The simulator's operator now gives its
consent when the job asks for it.

**Tests.** `a_job_change_halts_where_it_would_begin_a_new_history_until_that_is_allowed`.
