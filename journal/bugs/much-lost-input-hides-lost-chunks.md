# Much lost input hid the loss of a checkpoint's chunks, and their return

**Fixed.**

Every fragment was lost during a job change, and the nodes noticed. With 4 MiB of input, the checkpoint was
[kept pending](unreadable-checkpoint-is-sealed.md). With 20 MiB it was sealed, and that deleted the input, which
might have come back. And if it was kept, and only its chunks came back, to every node, it was never sealed.

**Cause.** A blob is listed as unreadable when a node fails to rebuild it. A node rebuilds 8 MiB at a time, in order,
and a lost blob holds its place for seconds, so the chunks waited behind all the input. To strike blobs off the list,
the leader tried only its first 8 MiB, again and again.

**Fix.** While other rebuilds take all the room, the pending checkpoint's lost chunks have a lane of their own. Merely
to put them first would hide the input's loss instead, and the checkpoint would be given up. And the leader tries the
rest of the list too, 8 MiB about every second.

**Test.** `a_job_change_does_not_seal_lost_chunks_because_much_input_is_lost_too`, and the ledger's
`its_loss_is_known_in_time_however_much_input_is_lost_too` and `so_is_its_return`.

**Cost.** A node that has lost fragments may read 8 MiB more at once, and so may a leader with a long list.

**What it does not cover.** It still takes about 2 s to list a chunk, once a node has noticed. A seal in that time has
the same result as a loss just after the seal, which no rule for sealing can prevent.

**Found in review.** The input's loss was still hidden if 8 MiB of lost chunks, or of later input, came before it. The
checkpoint was then given up, and its chunks were of no use when they came back. A lane for the input only narrowed that
race, and is gone again: now [the leader reads the input](checkpoint-is-given-up-before-its-input-is-read.md) first.
The tests are `so_is_the_loss_of_its_input_however_large_it_is` and the one after it.

And on slow links the leader went on to the next turn before the reads of the last had failed, and never ended those.
It came to hold in memory what was left of 69 of 100 lost blobs. A turn now lasts until none of its reads can succeed,
so a long list takes longer to go through on such links. The test is
`a_leader_on_slow_links_tries_only_a_few_of_the_listed_blobs_at_once`.

With nodes down as well, a read that had failed looked hopeful again each time that it asked them, which held up its
turn. The last of 40 blobs had come back, and was still listed after 120 s. One failure in a turn now counts, and it
takes 80 s. The test is the one after that.
