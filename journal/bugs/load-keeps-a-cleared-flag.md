# A history of flags kept cleared accounts flagged

**Fixed.**

**How it showed.** A file had `7,true` and later `7,false`. The account stayed flagged by default, and was cleared with
`--epoch-rows 64000`.

**The cause.** Within an epoch `true` wins, and `load` cuts epochs by the clock.

**The fix.** A file sends only each key's last value, which costs a third pass over a file that has two. A file that
overrules an earlier one of its command begins in a later epoch. A file with no such history keeps its id.

**Tests.** `test_a_keys_last_row_in_a_file_wins_however_epochs_fall` and `test_the_later_of_two_files_wins`.
