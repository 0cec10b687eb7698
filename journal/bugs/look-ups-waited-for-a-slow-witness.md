# Look-ups on healthy nodes waited for one slow follower

**Fixed,** before any release had it.

**Found by** an independent test of reads and recovery.

**How it showed.** One follower's link was delayed by 150 ms. Every look-up of the latest epoch on the leader then took
152 ms, where it had taken 1.

**Cause.** A round shows that its epoch is the latest by the word of a majority. It asked just a majority, chosen by id,
and waited for all of them.

**Fix.** It asks every voter that it reaches, and ends once it has its answers and the word of any majority with the
leader. A voter that refuses only fails to count.

**Cost.** The first round of such a look-up has up to three more small messages each way. Only clusters of up to seven
voters take this path.

**Test.** `a_round_need_not_wait_for_any_follower_that_has_no_question`.
