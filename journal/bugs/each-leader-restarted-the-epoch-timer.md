# Each new leader started the epoch timer again

**Fixed.**

**How it showed.** An independent test of age and size restarted the leader every 40 s. An epoch of 45 s was still open
after 152 s.

**Cause.** A leader's first close was a whole period after it took office. A close that was held when due also waited a
whole period more.

**Fix.** The first close counts the open epoch's age, from the last closing time or, for epoch 0, from the log's ticks.
A held close is tried again each second. Epochs of a second or less close as before.

**Test.** `changes_of_leader_neither_lengthen_nor_shorten_a_timed_epoch`.
