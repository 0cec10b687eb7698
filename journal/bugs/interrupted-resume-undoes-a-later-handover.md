# An interrupted `resume` undid a later handover

**Fixed.** The ledger counts every order of an operator, and refuses one that another has overtaken.

**How it showed,** on real processes. A relay held the request of a `resume`, whose command was then killed. `upgrade`
exited with 0. The relay let the request go, and the cluster went back to the old build. Nothing is lost, and a job
change that is done, or an upgrade that has passed its trial, stands. In the same way, a killed `change-job` replaced
the build of a later one that was done. A `resume` between the two prevents that.

**The cause.** The ledger [counts resumes](interrupted-handover-outlasts-resume.md), but not handovers. So it cannot
tell that a `resume` was asked for before the handover that it finds, or that one handover was before another. A node
also holds a `resume` back for up to 5 s while the data is read back, unless it sees the command hang up.

**The fix.** Both kinds of request are now one command, `Order`, which names the count that its command line first read,
and raises it. A late order that would change nothing succeeds, so a retry after a lost reply is not an error. While an
upgrade from format 15 is on trial, nodes still use the old commands, which the old program can read, and so lack this
guard.

The tests are `a_resume_whose_command_vanishes_unseen_calls_off_no_later_handover` and
`a_late_request_replaces_no_later_handover_and_a_repeated_one_succeeds`.
