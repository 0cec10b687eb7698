# The test of replacing every node gave an election only 3 s

**Fixed.**

**How it showed.** `every_node_is_replaced_under_load_and_every_answer_is_right` failed once in 96 runs on heavily
overloaded cores. The node that it killed was the leader, and the others served again 3.3 s later.

**Cause.** The test was wrong. It polled `status` until that showed the death, and required every call to succeed. But
no node gives a status while there is no leader, and the command gives up after 3 s, so that a mistyped address is soon
reported. The promise is 30 s.

**Fix.** In that one wait, a call may fail with "no node answered", and with nothing else. A status must show the death
within 30 s of the kill, where it had 90 s before. The load, the faults and the other checks are unchanged. With a
majority paused for 4 s at the kill, the old test failed and the new one passed. With 32 s, the new one failed.

**Cost.** The test no longer notices an election that takes between 3 and 30 s.
