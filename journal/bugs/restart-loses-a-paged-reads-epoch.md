# A restart loses a paged read's epoch

**Fixed.**

An independent record of clusters under faults got `410` for a second page, after a node had restarted.

**Cause.** Holds were only in memory, and were sent once.

**Fix.** The leader tells each node that starts or comes back, before it gives it workers. A node that lacks the
announcement of a held epoch sends the client to another.

**Test.** `test_a_paged_read_keeps_its_epoch_when_a_node_restarts`.

**Cost.** A restart or an election can prolong a hold by two minutes.

**What remains.** A restart of all nodes at once loses the holds, and so can the loss of that one message. The read then
gets `410`. Holds would have to be in the ledger.
