# The checker's clusters recover late on a starved host

**Open.** `checker/test` passes on a machine with idle cores, and fails on one that has none.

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

**The cause is the cost of an epoch.** All six clusters were late twice more at a load average of 60 to 100, once with
their data in memory. All six passed when over a quarter of the cores were idle. On a quiet machine, five nodes work off
a backlog of nearly empty epochs at only 65 a second, and the last release does the same. That is
`bench --nodes 5 --workers 10 --shape twins --scale 0.0001 --epoch-every 1ms --batches 1 --epochs 1500`, which took 24
to 32 s against 25 to 28, in three alternate runs. Epochs run one after another, and each waits for many wake-ups.
