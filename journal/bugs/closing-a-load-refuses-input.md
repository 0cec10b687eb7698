# Input was refused for memory from the close of a load until it had been computed

**Fixed.**

**How it showed.** On 250 machines the workers were far behind a load when it closed. One node's forecast rose to 3,413
MiB at that moment, and input was refused for 61 s. The real peak was 0.59 GiB.

**The cause.** Rows that may rework earlier state are reserved for at four times the usual cost, and what a closed epoch
will make counts as such state. That was applied to every uncomputed row, including those of the closed epoch itself.

**The fix.** Only the rows of later epochs can rework it. The test is
`closing_an_epoch_does_not_make_its_uncomputed_rows_dearer`.
