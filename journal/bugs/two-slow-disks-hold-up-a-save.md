# Two slow disks of five hold up a save for minutes

**Fixed.** A long save now does without a minority of holders that are far slower than the rest.

**How it showed.** An independent test of the ledger gave two followers of five syncs of 1.4 s. A bulk load was
announced 105 s after its close. With those two nodes killed it took 7 s.

**Cause.** A chunk leaves only a sixteenth of the nodes free to be slow, and a holder was left out only if it finished
nothing for 5 s. So the save went at the pace of the second slowest disk.

**Fix.** Each writer times every holder's confirmations. After 8 s of one save, it codes its chunks for the quick
holders alone, if they are a majority and the time saved outweighs the larger fragments by half. It does not for an hour
after any disk was full, since the save might then not fit.

**Test.** `a_long_save_does_without_a_minority_of_slow_disks`

**Cost.** Those chunks take as much room as if the slow nodes were down.
