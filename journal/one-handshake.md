# One handshake, inside the ledger

**Durability and recovery.** Let the ledger decide when a connection opens, on the proof of a ping and not of a sleep,
so that a resumed machine can be simulated.

The defences against a machine that is resumed from a snapshot moved from the transport into the ledger. A ping replaced
a sleep, and the simulator now resumes machines.

## The problem

[Three reviews](old-disks.md) had each added a defence: stamps on the transport's writes, a hold on new connections, and
a summary of the log at the start of each. The first two were in the server, with their own clocks, atomics and locks,
where the simulator could not reach them.

The hold also rested on a guess. A new connection opened once *any* bytes came over an older one. But bytes that lay in
a socket when the snapshot was taken are read after every restore, and prove nothing, so it first slept for 20 ms to let
those drain. A machine that has just been restored is at its slowest. We never saw that fail, and had no way to look.

## Options

These were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Drop the stamps, and go by the log alone | The log's records trail by up to 2 s. With the stamps switched off, 7 of 150 simulated machines were never exposed, and went on sending the job's records from a state that they had already left. |
| Know nothing of connections: count messages, and refuse a count that goes back | Lanes overtake each other, so a late message looks the same. And a resumed process counts its way past the gap. |
| A token from each receiver, which the leader's messages must carry | Needs no help from the transport, and disposes of queued messages too. But it guards only the ledger's messages. The job's records would still flow, and so would messages that other nodes carry in a large cluster. |
| **The transport holds each new connection, and the ledger says when it opens** | Chosen. The transport is left with a gate and no decisions. |

## What we chose

Each end sends one *hello*: the last stamp that it had from the other, and the same summary of the log that a probe's
reply has. One function reads that summary for both. A held connection opens when a ping that was sent *after* the
connection came is answered. No answer to such a ping can have been lying in a socket, so the rule holds however slow
the machine is.

One wait is left. A node that does not lead gives its silent peers 2 s, as a starting node does. No safety rule can
replace it: without it one dead peer would stop a majority, and
[the case that it leaves](../crates/ledger/README.md#what-cannot-be-detected) cannot be told from a crash. The two waits
are now one constant. The sleep of 20 ms and a poll every 5 ms went.

The hello now also has the receiver's sync record, so a peer that has restarted can expose a resumed follower, which it
could not before. We needed that, because stamps are now only on the ledger's messages, at 21 bytes each, and two idle
followers exchange none.

The hash on each place in the log stays in Raft. It is for false entries that have got past the handshake, by way of a
restart or of a frozen peer.

## In the simulator

`cargo xtask sim cluster --resume` runs the usual faults over connections that are made, held, opened and broken. It
then takes a snapshot of one machine, by playing the seed a second time, and puts it back in the worst way that the
promises allow: the peers that cannot tell are the first that it reaches.

| Build | Seeds | Failed |
|---|--:|--:|
| As shipped, on fresh seeds | 1,000 | 0 |
| `--plant open-without-proof` | 200 | 127 |
| `--plant queue-outlives-office --machines 7 --workers 4` | 150 | 4 |
| The same seeds without the bug | 150 | 0 |

The first runs found three things.

- **An idle leader was resumed and never noticed** (seed 195). A stamp was the time of sending. The simulator's timers
  are exact, so the leader sent its heartbeats at the very same nanoseconds again. We first made the stamp a hash of all
  the times so far, which did not help, since all were the same. It would have been easy to call this a fault of the
  model, but a machine with a coarse clock can do it too. The hash now also covers what the sender had last heard from
  the peer, which a resumed process has not.
- **Our new check was wrong once** (seeds 53 and 101). It demanded that a resumed follower stop, though the leader had
  been cut off from it for the whole of the forgotten time. We traced the second: it had said nothing, and so had
  nothing to forget. The run now waits until the machine's side has a leader.

- **We thought the same of a check that we had borrowed** (6 of 1,500 seeds), and dropped it. It gives a repaired
  cluster a few epochs to trim its input, and other runs never put it to a large state, or straight after every disk has
  been replaced. But it had found [a real bug](background-budget.md#a-save-that-outgrows-its-plan). Where it would fail,
  a copy of the run now goes on, and must trim within 30 s.

The planted queue was not caught at first, because a peer that could tell always came within 1.5 s, before the leader
had opened anything. Where the machine and the uninformed peers are no majority, those that can tell may now take
longer.

## On real virtual machines

The black-box checker's `resume-snapshot` puts back emulated machines. We ran it on the builds from before and after the
move, side by side with one seed. **Both failed in the same way:** a second node stopped, and asked to be quarantined.

It was the one peer that could not tell. It had been alone with the resumed leader for 5.5 s. That leader had rightly
left office and dropped its queue, but its false entries were still in its own log, which now looked the better one. So
after 4 s the peer fetched it. Our simulated runs had missed this twice over: their uninformed peers were never behind
the snapshot, and never alone with it for more than 3.5 s. With both changed, seeds 16 and 116 of 200 failed, as did a
new story.

The cure uses a rule that we had. A log that a voter has refused for its hash is neither fetched nor waited for. A
process that opens a connection without proof now treats its own log so, if that ends in entries which it wrote in this
run and has not committed. No client was told of those. After a restart it cannot know that, so there the rule does not
apply.

We ran that fault five times in all, on a 32-core host that other work held at load averages of 40 to 400. The machines
are emulated, so the times mean little.

| Build | Restores | What the checker reported |
|---|--:|---|
| After the move, with debug assertions | 9 | Every resumed node stopped, and nothing was lost. But recoveries took over 30 s, and the last ones did not finish. We put that down to the host, and have not proved it. |
| Before the move, seed 343992 | 6 | The second node that stopped, and one old answer (below) |
| After the move, the same seed | 2 | The second node that stopped |
| With the cure, the same seed | 0 | The machines took 45 s to boot, and `form` timed out before any fault. |
| The same again | 10 | Only the resumed nodes stopped, and every backlog was announced within 10 s. One old answer. |

**The old answer is not cured.** A resumed node was asked for its status in the tenth of a second before it was exposed,
and named an earlier latest epoch than it had before. It cannot know better until it has heard from a peer, so only a
round trip for every such read would prevent it. The documents now list it as a limit, and the checker still reports it.
That round trip has [since been added](bugs/paused-leader-vouches-for-stale-status.md).

## A machine resumed from a snapshot: the rules in full

Pausing or migrating a machine is safe. One that is put *back* to a snapshot, with its memory, has forgotten things too,
but it makes no start, and so sends no probes. If it was leading, it would fill places in the log a second time in one
term, which Raft cannot see. We call those *false entries*.

Its old connections are useless, because their other ends have moved on. So the defence is a **handshake on every new
connection,** in [`rejoin/handshake.rs`](../crates/ledger/src/rejoin/handshake.rs). Each end sends a *hello*, and the
connection carries nothing else, not even the job's records, until both ledgers have opened it. An end that waits sends
pings, so it may wait for any time.

1. **A hello exposes it.** Each of the ledger's messages has a *stamp*, a running hash of when its sender has sent to
   that peer, and a hello repeats the last stamp that came. A hello also has what a probe's reply says of the log: its
   end, the latest commit, and the receiver's sync record. That part comes from the disk, so a peer that has restarted
   can still give it. A process that is shown a stamp, a sync or an entry of its own which it does not remember
   quarantines its log and stops. So it does on finding a request of its own in the log that it does not remember.
2. **It is not heard before that.** The first peer that it reaches may be one that cannot tell. So a new connection
   opens only once a ping, sent after the connection came, has been answered by a member over another. A resumed machine
   has no other that works. Without such an answer:
   - a leader opens nothing until it has left office, however long that takes, and first drops all that it has queued;
   - any other node waits for a hello from every peer, or for 2 s, as a starting node does. It then votes by
     [the same rules](../crates/ledger/README.md#whom-it-may-vote-for). If it has led, it lets no peer fetch the entries
     that it had not committed.
3. **A false entry is not applied.** Each place in the log has a hash of all that comes before, which goes with every
   append, commit and request for a vote. A leader that contradicts its own entries is told so, and stops. Its disk
   records the last term that it led, so that holds after a restart too. No node votes for, or fetches, a log whose last
   entries contradict its own, nor one whose owner wrote them as leader, if they contradict the end of any peer's log. A
   node whose entry a later leader contradicts quarantines its log and stops, or
   [yields](old-disks.md#two-histories-the-rules-in-full).

Start it again, and it rejoins as a lost disk.

Some hypervisors say when a machine has been loaded from a snapshot, through the VMClock device. A node that can read
that [stops before it says anything](../crates/server/src/os/snapshots.rs), and its folder then counts as
[a copy](../crates/ledger/README.md#with-a-copied-folder). It cannot tell whether anything was forgotten, so a machine
that was only saved and loaded again is treated alike. The [limits](../crates/ledger/README.md#what-cannot-be-detected)
on resumed machines are for those without the device.
