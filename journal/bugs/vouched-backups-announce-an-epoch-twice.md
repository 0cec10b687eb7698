# Folders that are restored from a backup and vouched for announce an epoch twice

**Fixed.** A copy now gets its vote only from its original, which must have been released, and which gives it once.

`vouch` took the operator's word that a copy was not old. It was also the step that waiting nodes asked for, so anyone
who restored a backup was led to it. One cluster id then announced an epoch with two digests. The original of a vouched
copy kept its vote as well.

These designs were weighed by reasoning, and only the last was built.

| Design | What still announces an epoch twice |
|---|---|
| `release` leaves a ticket in the folder | The released folder is copied twice, or is kept as a backup and restored later. |
| The ticket expires | The same, within the time allowed. A copy of many gigabytes needs a long one. |
| The ticket is printed, and not stored | The same two commands are run again. |
| The ticket names the new host and path | A backup is restored to that place, which is the usual one. |
| The original grants the request of one copy | Only a disk that is put back without a trace. |

Nothing that travels one way can work, since two copies have the same bytes. So a copy draws a number, which is void in
any copy of that copy, and the original records the one number that it accepts. On one machine `vouch` does all of this
by itself. Between machines the operator carries a request one way and a ticket back.

No node starts on a released folder. If a copy could catch up without `vouch`, its original would keep an unspent vote
while growing old. The folders that `salvage` makes for other hosts are released from the first.

**Cost.** A backup comes back through `salvage`, under a new id, unless a majority of other nodes is up. So does a lone
node that was resumed from a snapshot, and a copy whose original was deleted too soon.

**Root.** Opening a copy makes a new witness, so `vouch` by root left a file that the node could not write. What root
creates in another user's folder is now given to that user.

Tests: `crates/program/tests/operations/moving.rs`.

**A hole in the first fix.** A check from outside found that `vouch` looked only at the log. A copy that lacked its
fragments got the vote, the original lost it for good, and the runbook then let the original be deleted. The release now
carries a checksum of the other files, and `vouch` compares it and syncs the copy before it asks for the vote. The test
is `a_copy_that_was_cut_short_gets_no_vote_and_a_whole_one_still_does`.
