# An epoch stalls for good under a leader that cannot reach the holders of a batch

**Fixed.**

The simulator found it. Of five nodes, two had lost their fragments, and could reach only one of the other three. With
that one they were a majority, and one of them led and had the job run on those three. The sound nodes were all in touch
with each other, but no epoch was announced.

**Cause.** A reader fetched only from the holders themselves. The member that had to feed a batch could reach one
fragment, and needed more. Nothing replaced a leader that had its majority.

**Fix.** A read that has got nowhere for 5 s, and has met a holder with no fragment, asks other nodes to fetch from the
silent holders. It tries different ones every 2 s. Decoding checks what comes, as always.

**Test.** `a_batch_is_read_through_another_node_if_the_holders_within_reach_have_lost_too_much`.

**Cost.** Two new messages between nodes. While the links stay cut, each such read waits those 5 s, though many wait
together.
