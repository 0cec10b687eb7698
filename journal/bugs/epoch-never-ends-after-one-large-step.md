# An epoch never ended after one large step

**Fixed.**

**How it showed.** In the example `cycles`, one account paid nine million others. The epoch was never announced, and
every node stayed ready.

**The cause.** All that one step sent to one node was one packet. A lane of the transport took no message of over 256
MiB, and the engine sent it again for ever. Behind that lay a second limit: a message as long as the control thread's
queue got in only if the queue was empty.

**The fix.** One rule for both queues: a queue holds its bound in bytes, and besides that one message of any length. So
nothing is refused for its length, a message longer than the bound cannot be queued again while its first copy is there,
and short ones still get in behind it. That covers the ledger's snapshots, fragments, answers and single records alike.
Messages that find no room are counted in `peer_dropped_messages`, now at the receiver too.

- A receiver used to set aside whatever a header said, up to 256 MiB. It now trusts a header for 1 MiB, and doubles that
  as bytes come.
- What one step sends is cut between records, at 8 MiB, so that the exchange's window paces it and a broken connection
  costs little.
- A record, a value of a saved state or a worker's answer cannot be cut, and lengths are encoded in 32 bits. Over 4 GB,
  the job or the look-up fails with a message that says so.

**The tests.** `a_message_that_is_longer_than_a_lane_arrives_whole`, those in `frame.rs` and `queue_room.rs`, and
`all_that_one_step_sends_travels_in_order_and_in_packets_of_a_bounded_size`. The oracle tests of rings and of both
examples also passed once with batches cut at 200 bytes. Only the check for 4 GB is tested, and not a run that reaches
it.

**What it cost.** A queue may exceed its bound by one message. A message of over 1 MiB may be moved in memory as it
grows. A batch of over 8 MiB for one worker may reach it in several steps. No format changed.

**What remains.** A message that cannot be cut starts over if its connection breaks. A peer that has passed the
handshake can still use up a node's memory by really sending that much.

**Not done.** A higher limit only moves the cliff.
