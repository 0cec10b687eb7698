# Exports overshot their steps when long ids followed short ones

**Fixed.**

**Found by** an independent test of the larger steps of exports, before they were released.

**How it showed.** Eight slow exports of short ids, followed by ids of 255 bytes, added 927 MiB to a node with a budget
of 16 GiB. With the earlier steps they had added 46.

**Cause.** A step's number of ids went by the longest id so far. So it could take over four times its bytes, and the
steps had grown eightfold.

**Fix.** A large step has only as many ids as would fit if all were of the greatest length. On a rerun of that case the
exports added 470 MiB, in place of 812. [That costs exports time](../winning-back-large-reads.md#a-later-bound).

**Test.** `a_large_step_keeps_to_its_bytes_when_the_longest_ids_follow_short_ones`.
