# A majority's disks that were only mislaid can count as lost once they are put back

**Open.**

**How it showed.** In a check from outside, six nodes of nine were started on empty folders, and then on their own
again. The cluster served for 2 s, and then said for good that five disks were lost. No answer was wrong. The test shows
the same at cef0337, in the same 3 runs of 120.

**The cause,** by reading and from the nodes' logs. The leader was among the other three, and logged the starts on the
empty folders before it noticed that it had no majority. The true disks then elected its log, and so committed those
starts. A disk that hears of a start of its node which it does not remember takes itself for an old one. If a majority
hear that before their own starts have committed, nobody can let them back in.

**The test** is `known_bug_mislaid_disks_that_are_put_back_count_as_lost_if_the_leader_saw_the_empty_ones`.

**The fix to try,** for which there was no time. A start counts against a disk only once that run may have acted on it.
So have a run confirm its start in a second entry before it takes any part, and let only a confirmed start condemn a
disk.
