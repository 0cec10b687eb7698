# A majority's disks that were only mislaid counted as lost once they were put back

**Fixed.**

**How it showed.** In a check from outside, six nodes of nine were started on empty folders, and then on their own
again. The cluster served for 2 s, and then said for good that five disks were lost. No answer was wrong. The test
showed the same in 3 runs of 120.

**The cause,** by reading and from the nodes' logs. The leader was among the other three, and logged the starts on the
empty folders before it noticed that it had no majority. The true disks then elected its log, and so committed those
starts. A disk that hears of a start of its node which it does not remember takes itself for an old one. If a majority
hear that before their own starts have committed, nobody can let them back in.

**The fix.** A run on a lost disk asks for its record only once a leader has shown it a majority, by the round of probes
that a read uses. It takes no part in that round, so a majority has then worked without it since it began. Empty folders
that are a majority never get that far, and the log never hears of them.

**Why it is safe.** It only delays a request, as the network may. The rules for what condemns a disk, and for when a
node may vote or take entries, are as they were. A majority that can commit the record can also answer the probes.

**The test** is `mislaid_disks_that_are_put_back_are_sound_…` in the ledger's `disks.rs`. A wider form passed 2,000
seeds once, with 3 to 9 nodes, slow syncs, and disks that came back before the leader had left office.

**The cost.** A lost disk rejoins two round trips later. No format changed.

**What we did not build.** A second entry could confirm each start, and only then condemn the old disk. That would take
evidence away for a moment, and change the log's format.

**What is no bug.** Nodes that are started on empty folders one by one, while the rest are a majority, do rejoin. Their
former disks are then old, however recently they were in use.
