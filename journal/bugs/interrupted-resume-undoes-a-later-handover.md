# An interrupted `resume` undid a later handover

**Open.**

**How it showed,** on real processes. A relay held the request of a `resume`, whose command was then killed. `upgrade`
exited with 0. The relay let the request go, and the cluster went back to the old build. Nothing is lost, and a job
change that is done, or an upgrade that has passed its trial, stands. In the same way, a killed `change-job` replaced
the build of a later one that was done. A `resume` between the two prevents that.

**The cause.** The ledger [counts resumes](interrupted-handover-outlasts-resume.md), but not handovers. So it cannot
tell that a `resume` was asked for before the handover that it finds, or that one handover was before another. A node
also holds a `resume` back for up to 5 s while the data is read back, unless it sees the command hang up.

**Left to try.** The ledger counts every step of an operator's, each request names the count that its command first
read, and `resume` asks again if it is refused. That would change the log's format.
`known_bug_a_resume_whose_command_vanishes_unseen_calls_off_a_later_handover`
