# A ledger that any majority can read

**Durability and recovery.** Every node votes in one Raft group, and holds a fragment of every payload.

Every node votes in one Raft group and holds a fragment of every payload, because nothing smaller survives the loss of
any 63 machines of 128.

## The problem

We promise that stalled epochs complete when *any* majority is reachable. The usual designs do not keep that. Lose 63 of
128 machines at random, and about one three-way replicated shard in eight has no copy left, and a five-node Raft group
has no quorum half the time. Copying everything everywhere keeps it, but 34 MB/s of input would be 4.3 GB/s of traffic,
and each node would need a whole 40 GB checkpoint on a disk of 8 to 32 GiB.

## What we chose

**Small things through Raft, with every node a voter.** In our early trials the `raft` crate took 0.2 ms of the leader's
time an entry at 128 voters and 5 to 6 ms at 1,000. `openraft` took 13 to 23 ms at 128, and once never committed at
1,000. `raft` also does no I/O, so the simulator runs what ships. We use less of it than it offers:

| Ours instead | Because |
|---|---|
| The election timer | Its own took 13 to 25 s to elect among 1,000 voters at a 50 ms round trip, and cannot be seeded. Ours took about 1.3 timeouts (worst 4.5). |
| The encoding | Its protobuf parser has an advisory, so it never sees a socket's bytes. |
| Heartbeats and the commit index | It trusts the index in a heartbeat, and panics or commits the wrong entry on a follower whose disk went back. We send a term with the index, and commit only on a match. |
| Handing out entries | It waits for the local sync, which would make every epoch wait for the slowest disk of all. A committed entry is safe already. |

**Payloads erasure-coded over all nodes**, acknowledged at `k + n − m` synced fragments. A larger `k` means smaller
fragments and fewer nodes that may be slow. Batches split the margin evenly: at 128 nodes, `k` is 33 and 32 nodes delay
nobody. At first checkpoints did the same, but that sends 3.8 bytes for each one saved on 64 nodes. Nobody waits for a
chunk, so they now leave only a sixteenth of the nodes spare, and send 2.2. When nodes drop out in the middle of a
write, it is coded again with a smaller `k`.

## Details that turned out to matter

- **Fragments land before their descriptor**, so they can be gone when it commits. A blob's id carries its expiry, so a
  holder can sweep from a directory listing alone. We had planned to expire by log index, but an index stands still in a
  cluster whose disks are full of orphans and races under load, so the leader puts a tick in the log once a second.
- **A descriptor names its holders' incarnations in eight bytes**: the log index at which they were all current.
- **"Refused" must stay true.** A proposal is resent when the leader changes, so it can reach the log twice. A batch
  pinned 21 epochs ahead would be refused by the first copy and applied by the second. Each node's requests are
  therefore numbered, and the state applies each number once.
- **A fragment found at start-up is never confirmed**, only written again: it may be torn.
- **A slow holder is asked, not resent to.** The likeliest reason for the delay is a busy network.

## Testing, and what it found

A seeded test runs 3 to 12 ledgers under load through crashes, torn fragments, pauses, one-way cuts, lost, repeated and
late messages, and full, wiped, corrupt and old disks. It then keeps only a bare majority, and reads everything back. Of
300 seeds, the planted bugs failed: confirming before the sync 39, too few fragments 83, a wiped node voting 23,
sweeping too early 281.

The first 3,500 seeds had 65 failures.

- **One was real** (seed 2857). A wiped node caught up from a snapshot and said so while its log's disk was full. It
  then crashed and was a lost disk again, after it had been counted as sound. An operator replacing disks in turn could
  have lost a majority that way. A node now has an incarnation only once its disk says so.
- **64 were the test's fault.** It read the ledger while requests were still in flight, and then blamed the ledger for
  batches acknowledged afterwards. We checked that every one of those 211 batches was answered after the read and was
  there on a second read. The test now demands an answer to every request first, and the change was reviewed by someone
  who had not written it.

The same 3,500 seeds then passed. A story also caught a change of ours: once commits stopped being broadcast, disks were
freed a heartbeat later than it allows. We made the sweep immediate and left the story alone. The whole-node simulator
found more, all of them about liveness; they are in its own entry.

## What we left

- A snapshot is encoded on the ledger's thread. It is taken only when the log outweighs the last one, and nodes stagger
  theirs, but we have not measured the pause at full scale.
- Rebuilding a fragment fetches its whole blob, so a replaced disk reads all retained data once.
- Fragments of checkpoints and of large batches go straight to every node, so those packets still grow with the cluster.
