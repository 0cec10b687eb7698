# One slow upload keeps the workers on a slow node

**Fixed.** A trickle of uploads now excuses a node's round trips for only about 8 s.

**How it showed.** An independent test of the guards delayed one follower's links by 200 ms, while a client sent it
look-ups at 36 KB/s. The node kept its workers, eight closed epochs waited, and other producers were refused.

**Cause.** A node withholds its round trips while late uploads may fill its link. After 64 KiB in all, any byte every
3 s counted as that, for ever.

**Fix.** The excuse lasts 8 s, and a second more for each mebibyte. That is a third of the slowest link that a cluster
may have. Late uploads of over 1 MiB/s that never pause still excuse a node, since they may really fill its link.

**Test.** `a_slow_client_does_not_shield_the_straggler_that_it_sends_to`
