# The checker's clusters recover late on a starved host

**Open.** `checker/test` has no passing run since format 19.

It ran on a virtual machine whose host took 50 to 65% of the CPU time, by `vmstat`. Every violation was
`slow-recovery`, and none was a loss or a wrong answer.

| Program | Beside it | Late clusters |
|---|---|---|
| Format 19, debug | Other test suites | All six |
| Format 19, debug | Two small tests at first | Four of six: seeds 1, 3, 4 and 5 |
| Release 63785029, with its own checker | Nothing | Seeds 3 and 4; seed 1 had not ended when the run was stopped after 200 s |

The release is late too, which points to the host. That does not clear the new code, and seed 5, with zones, has no
counterpart in the release. Run it on a quiet machine. No limit or seed was changed.

An independent check of one cluster in three zones then passed with the same debug program: 25 faults with seed 315168,
no loss and no wrong answer, and a slowest recovery of 6.4 s.
