# An interrupted handover went on after `resume`

**Partly fixed.**

**How it showed.** An outside check killed `upgrade` or `change-job` before it had printed anything, and ran `resume`.
That exited with 0, and named the old build. But under load the handover went on in 7 cases of 13, and every old node
stopped. Nothing was lost, and starting the new build cured it.

**The cause** was an earlier fix. A request now [waits up to 5 s for a read-back](bug-job-change-ends-the-last-copy.md)
before it goes to the ledger, and did so even if its client had gone. `resume` found nothing to call off.

**The fix.** A request that is held back is dropped when its client hangs up. The test is
`a_handover_that_is_interrupted_while_it_is_held_back_does_not_outlast_a_resume`. It costs nothing.

**Open.** If the node does not see the hang-up, as when the operator's machine is cut off, the request still waits its 5
s. And one that has just gone to the ledger may commit after the `resume`, as it always could. Left to try: the ledger
counts resumes, and refuses a request that was made before the latest.
`known_bug_a_handover_whose_command_vanishes_unseen_outlasts_a_resume`
