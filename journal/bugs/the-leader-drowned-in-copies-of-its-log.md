# The leader drowned in copies of its log

**Fixed.** An independent test found it on 250 real machines, and then on 13 processes.

**How it showed.** Six nodes of 13, on links of 100 Mbit/s, were paused for 20 s and missed 2.6 MB of the log. None
served in the 60 s after their return. The leader queued about 100 bytes for each that was missed, grew by over 1 GiB,
and epochs were up to 50 s apart. With two of five back and another killed, no epoch came for a minute.

**Cause.** A message's lane followed from its size, so the leader's small probes overtook the entries that they asked
about. Each answer had Raft send a full message again, and each moved the follower on by one entry, so the pauses
between copies never grew.

**Fix.** A follower has [at most one large message](../../crates/ledger/src/raft/transfers.rs) on its way. Only
questions follow it, in its own lane, and it is sent again only if an answer shows it lost. A full message is 32 MiB
divided by the followers that are behind, which bounds what the leader queues for all. The same rule mends the siblings:

- One large entry was overtaken by the next.
- A snapshot was sent again by a timer.
- A large message is encoded on another thread, so small ones passed it even within a lane. They now wait behind it.

A node that comes back far behind [is not named as reachable](../../crates/ledger/src/raft/returners.rs) until it has
what it missed, unless the majority needs it. So it gets no workers and no fragments. A node that is rebuilding stands
last in an election, and is not handed the office for its speed.

The six now serve after 3 s, and the leader queues 0.9 bytes for each that was missed. With four of five up, epochs come
after 2.8 s. [The decision](../returning-nodes.md) has the options, the costs and the run on real machines.

**Tests.** In the ledger's `catching_up.rs`:
`nodes_that_return_are_sent_what_they_missed_once_though_small_messages_overtake_it` and the four after it. The order
within a lane has `a_lane_is_busy_until_its_work_is_done_in_order_and_holds_up_no_other`. On real processes:
`the_return_of_paused_nodes_stops_epochs_and_fills_the_leaders_memory.py`.
