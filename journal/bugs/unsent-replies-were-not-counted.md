# Slow readers of alerts took a node to twice its memory

**Fixed.**

An independent test of the operator's tools had 3,000 subscribers read alerts at 2 KB a second. A node of 512 MiB
reached 980, and refused input.

**Cause.** An event's room covered its facts, and ended when its last piece was made. HTTP and TLS then buffered about
300 KB for each connection, which nothing counted. Nor did anything count short replies and metrics that were left
unread, or the head of a request that waited. And 4,096 connections were allowed whatever the budget.

**Fix.** Nothing more is made for a connection until all that came before has left the process, be it a stream's next
piece or the next reply (`http/outbox.rs`). So a reply's room lasts until its end has left, and only has to cover one
piece more. Short replies have a room of their own. Connections share a quarter of the budget, and count by their heads.
The run now reaches 129 MiB.

Charging for a connection only once its socket is full was considered. By then the memory is taken, so the only remedy
is to close it, and a burst would close subscribers that do read.

**Tests.** `subscribers_with_long_heads_take_only_a_share_of_a_nodes_memory` and
`reproductions/fixed/slow_readers_of_alerts_take_a_node_past_its_memory.py`.

**Cost.** A node of 512 MiB keeps about 3,000 connections, and one of 700 MiB all 4,096. Slow subscribers are
disconnected when the room is full. On 512 MiB, 3,000 that do read got all of six events of 38 KB, and 1,000 all of four
events of 770 KB, with no connection closed.
