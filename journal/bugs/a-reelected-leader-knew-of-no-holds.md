# A leader that restarted and led again knew of no holds

**Fixed.**

**How it showed.** An independent test of reads killed the leader between two pages. In three of six re-elections, the
second page got `410`.

**Cause.** Only the leader told returning nodes of holds, and it had lost its own.

**Fix.** Each node tells the leader of a new term what it holds.

**Tests.** `reproductions/fixed/paged_read_loses_its_epoch_when_the_leader_is_reelected.py`, which runs only when named.
`test_a_paged_read_keeps_its_epoch_when_a_node_restarts` meets the case now and then.
