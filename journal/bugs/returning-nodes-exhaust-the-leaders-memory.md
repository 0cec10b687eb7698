# A returning minority exhausted the leader's memory

**Fixed.**

**How it showed.** 24 nodes of 49 came back after 90 s of small batches from 1,000 producers. The leader passed its
budget of 1 GiB while it brought them up to date. It now goes from 289 to 306 MiB.

**The cause.** Raft's window counted messages, so each follower could have 256 of 1 MiB on their way, each encoded
apart. Large messages overtake each other, and each refusal had the rest sent again. A snapshot was copied for each
follower too.

**The fix.** A follower that lacks more than one message holds has a window of one, and is chased with a single entry.
Messages shrink in a large cluster, so that one for each node comes to 128 MiB. A snapshot's bytes are shared by all who
need it, as a fragment's are, and so never go into a bundle.

**The tests.** The ledger's `catching_up.rs`. Without the window, 11 MiB are sent during one sync.

**The cost.** A follower catches up by at most 1 MiB for each round trip and sync, or 128 KiB among 1,000 nodes. One
that keeps up is served as before.

**What lost.** A small window for every follower, which would make each epoch wait for the slowest disk.

**What is left.** A single entry that is larger than a message still goes whole. A log that was fetched did too, which
is [fixed](fetched-log-has-no-bound.md).
