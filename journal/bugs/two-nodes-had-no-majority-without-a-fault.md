# A new cluster of two nodes had no majority for two minutes, with no fault

**Open,** and seen once. No test shows it at will.

**How it showed.** `identities_match_the_oracle` failed in one run of the test command on 0617fc7. Its second cluster,
of two nodes, had formed and become ready. Within seconds, a batch got `503`, "cannot reach a majority", and was not
taken in the client's 120 s. The other 34 tests of that program passed beside it.

**The cause is not known.** The nodes' logs went with the test's folder. The client called the batch *refused*, so every
attempt was answered or could not connect: no node hung, or died with that request in hand. Either both ran with no
leader, or one had stopped. When one of the two was killed at a random moment, 2 of 40 runs failed in just this way, and
none of 40 when it was asked to stop. The kernel's log had no segmentation fault and no kill for lack of memory.

**What we tried.** On the same build and a busy machine, that test passed 192 runs alone and over 20 beside its
neighbours, and 1,286 new clusters of two nodes each ran `bench`. None showed it. Nor had twenty runs on 25b3de7, which
is too few to say that it is newer. The changes to handshakes and to the log's scrub since then were read for it, in
vain.

Then about 2,500 more pairs ran that workload, and each was also checked for a node that had stopped unnoticed. About
1,750 of them were disturbed, in one or more of these ways:

- Threads slept at random points, such as syncs, renames and sends, for up to 8 s.
- Connections between the nodes were cut, in their handshakes too.
- Leaders were made to resign, and nodes were given random readings of lost packets, stolen time and memory.
- Writes, syncs and renames failed for lack of room.

Every one that formed recovered. Three did not form, since another process had drawn the same ports, and they said so at
once. Nor did any of 6,600 seeds of the simulator with two machines stay without a majority, though seed 9102060, with 7
workers, was late to trim an epoch. To refuse a node a thread did
[abort it](node-aborts-when-refused-a-thread.md), and the test then failed on the same line with the same `503`. But
the batch was *unknown* each time, so that was probably not the cause.

**Why it has no test.** Nothing is known to trigger it. A test that stopped a node would show only that two nodes need
both.

**If it comes again,** the test now prints whether each node is running, and the end of its log. So does any test that
panics with a `LocalCluster`, and each test of builds.
