# A new cluster of two nodes had no majority for two minutes, with no fault

**Open,** and seen once. No test shows it at will.

**How it showed.** `identities_match_the_oracle` failed in one run of the test command on 0617fc7. Its second cluster,
of two nodes, had formed and become ready. Within seconds, a batch got `503`, "cannot reach a majority", and was not
taken in the client's 120 s. The other 34 tests of that program passed beside it.

**The cause is not known.** The nodes' logs went with the test's folder. One node that had stopped would look just so.

**What we tried.** On the same build and a busy machine, that test passed 192 runs alone and over 20 beside its
neighbours, and 1,286 new clusters of two nodes each ran `bench`. None showed it. Nor had twenty runs on 25b3de7, which
is too few to say that it is newer. The changes to handshakes and to the log's scrub since then were read for it, in
vain.

**Left to try.** Have the test print the nodes' logs, and whether each is alive, when it fails. Then run its whole
program many times.
