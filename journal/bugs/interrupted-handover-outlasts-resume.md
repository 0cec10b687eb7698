# An interrupted handover went on after `resume`

**Fixed.**

**How it showed.** An outside check killed `upgrade` or `change-job` before it had printed anything, and ran `resume`.
That exited with 0, and named the old build. But under load the handover went on in 7 cases of 13, and every old node
stopped. Nothing was lost, and starting the new build cured it.

**The cause** was an earlier fix. A request now [waits up to 5 s for a read-back](job-change-ends-the-last-copy.md)
before it goes to the ledger, and did so even if its client had gone. `resume` found nothing to call off.

**The fix.** A request that is held back is dropped when its client hangs up. The test is
`a_handover_that_is_interrupted_while_it_is_held_back_does_not_outlast_a_resume`. It costs nothing.

**That left two cases.** If the node did not see the hang-up, as when the operator's machine was cut off, the request
still waited its 5 s. And one that had just gone to the ledger could commit after the `resume`, as it always could. So
the ledger counts resumes. A request has the count that its node knew when it came, and is refused if there has been
another since. The tests are `a_handover_whose_command_vanishes_unseen_does_not_outlast_a_resume` and the one after it.

**That left two more,** both shown on real processes. A request that the network delivered only after the `resume` had
the new count. So did the next attempt of a command that was still running, as after a `503` or `reading-back`. The
commands now read the count once, from a node that has made sure that it is up to date, and send it with every attempt.
The test is `a_handover_that_a_node_reads_only_after_a_resume_is_refused_until_it_is_run_again`.

**The cost.** A request in the log, and a snapshot, are 8 bytes longer, which changes both formats. The commands make
one more request. If a request names no count, a node that has yet to apply an earlier `resume` refuses it with `503`.

[The reverse](interrupted-resume-undoes-a-later-handover.md) is open.
