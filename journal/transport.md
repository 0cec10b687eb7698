# One connection a pair, four lanes, and no patience with silence

**The real machine.** One connection for each pair, with four lanes, given up after two seconds of silence.

Small messages overtake large ones inside one TCP connection, senders write from their own threads, and a silent
connection is replaced after about two seconds, so traffic resumed within a second of a 20-second partition healing.

## The problem

On the machines we are aiming at, a hop costs 1.2 ms, a packet about 80 µs of a machine's time, and a machine moves 200
MB/s. An epoch makes dozens of hops. A 16 MiB fragment ahead of a vote or a progress report would hold it for 80 ms.

## What we chose

**Lanes, not connections.** Messages are cut into frames of 32 KiB in four lanes: control, dataflow, batch payloads, and
checkpoints. The most urgent frame goes next, and `TCP_NOTSENT_LOWAT` keeps the kernel from queueing more than 128 KiB
that could not be overtaken. A connection for each lane would avoid sharing a lost packet's delay, but would quadruple
the handshakes and pings, and a vote could no longer share a packet with anything. We did not build it. Lanes do nothing
about queues in the network itself; [a throttle on each lane](slow-recoveries.md#seed-54-congestion-fed-on-itself) came
later.

**The sender writes.** The usual async design hands each message to a writer task, which is one more thread to wake on
every hop. Here the sender tries one non-blocking write itself, through TLS too, and the task takes over only when the
socket is full. Frames are copied into one buffer rather than written as a vector, since TLS wants whole records anyway.
In a profile of three nodes under load, all copying by the flushing thread was 0.35% of the samples.

**Drop rather than queue.** Everything above the transport resends, so messages wait for one attempt to connect and are
then dropped. A dead minority then costs no memory, and a healed link does not begin with a backlog of stale messages.

**Give up early.** TCP doubles its retransmission timer, so after a long partition a connection can sit idle for about
as long again. Each side pings when it has nothing to say, and drops a connection after two seconds of silence beyond
the ping period. The dialler starts a fresh attempt each ping period (250 ms in a small cluster), rather than waiting on
one SYN's backoff. With two nodes in a network namespace and packets dropped by `nftables`, one run each, before the
back-off below was added:

| Partition | 1 s | 2 s | 4 s | 20 s |
|---|--:|--:|--:|--:|
| From healing to the first ledger message received | 318 ms | 852 ms | 751 ms | 941 ms |

These include the ledger's own wait before it next has something to send.

## What we got wrong

Frames first had no checksum, on the grounds that TCP has one and fragments have their own. Planning the fuzz test
showed the gap: a damaged record usually still decodes, so no decoder can catch it, and it would become a wrong answer.
Frames now carry a CRC-32 (0.29% of the same profile, on the receiving side). The test relays two real nodes through a
proxy that flips bits, and checks every epoch's feed.

**That test then found a bug in the checksum's own design.** One sum covered header and body together, so it could be
checked only once the body had arrived. A flipped bit in a *length* left the receiver waiting for up to 32 KiB that was
not coming, while the pings that it swallowed as body kept the connection looking alive. Of eight runs, two stalled for
over a minute and one gave up after two. The header now has a checksum of its own, and 32 runs showed no stall.

**Redialling every 100 ms was fine for 3 nodes and a flood for 128.** A node whose 127 peers were all down caused 2,473
packets a second on loopback, a fifth of a core at 80 µs each. Attempts now back off, to at most 6 s at that size, which
gives 55. Backing off alone would slow recovery, so two things cut the wait short. A node that starts *knocks* on the
peers that should dial it. And reaching any one peer again makes a node retry all the others, because that is how a
healed partition shows.

Above 128 nodes (at first 256), a connection is made only when there is a message for it, and closed after a minute or
two unused. A node that was added later stays connected to all, since they may not know its address.
[overlay.md](overlay.md) says why few connections are needed.
