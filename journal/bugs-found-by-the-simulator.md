# Bugs found by the cluster simulator

**Measuring and testing.** Every bug that the cluster simulator found. Most needed a machine that was half there.

Every bug that `cargo xtask sim cluster` has found in the shipping code, with its seed, its cause and its fix.

Each seed is kept in `crates/sim/tests/cluster.rs`. To see one fail, check out the parent of its fix and run it with
`--trace`. A later change to the node moves every packet, so a kept seed still has the same settings but may no longer
reach the same corner. An *edition* is the set of faults that the simulator had at the time; `--edition N` goes back to
it.

We expected the first run to find lost data or wrong digests. It found neither. **The bugs were stalls, and they needed
a machine that was half there**: alive, but in touch with only some of the others, or with a disk that was full or hung.
Runs that simply destroyed the minority passed from the start.

## 1. The planner cut off healthy nodes until too few were left

Edition 1, seeds 25, 98, 695, 978, 986, 1171 and 1227: 7 of the first 1,500. Epochs stalled for good.

When two nodes cannot talk, one must go without a seat. The planner preferred to leave out a node that had none, so as
not to disturb one that was working. With one badly connected node seated, that meant leaving out every healthy node
that it could not reach. Fewer than a majority remained, the planner saw no layout, and so it changed nothing, not even
to evict a seat whose disk had hung. With replicas it did find a layout, but the spared seat could not reach enough
fragments to read a batch.

Seats are now spared only if a majority remains; otherwise the node with the most broken links goes first. If a majority
is there but no majority can all talk, fewer try, since waiting would not help.

## 2. A writer ignored holders that only the leader could not reach

Edition 1, seed 880. Input was refused for good, though a healthy majority had room.

Fragments went only to the nodes that the *leader* reached. Those were a bare majority, and one had a full disk. A fifth
node had room and could talk to the writer, but the leader could not hear it. A late write now asks every node.

## 3. A node that the leader could not hear said that it was ready

Seen in the same seed. It heard heartbeats, so it passed its readiness probe and drew clients, whose requests all timed
out with an unknown outcome. Heartbeats already say whom the leader hears. A node that is not among them now refuses at
once, and says why.

## 4. A leader with a majority that was no use kept its office

Edition 1 with `--ending lingering`, seeds 1027, 2254, 2471 and 2958 (4 of 3,000); edition 2, seed 2763. Epochs
completed, but input was refused for good.

A majority is enough to lead, but not to store a batch if one of it is full. The nodes that would have made up the
number were cut off from the leader alone, and Raft rightly keeps such nodes from deposing it.

It took three tries. We first had the leader resign when it had shut the door for full disks, and a follower could ping
a node that it could not. Seed 2471 still failed: the leader counted the free space on a hung disk, so the door stayed
open. Then seed 2763 failed with the door rightly open, because the leader's majority had room but could not all reach
the *writer*. The rule now starts from the symptom. A node that cannot store input, but hears a majority that includes
someone the leader does not, asks for another leader.

Two such leaders then took turns for 19 seconds (edition 3, seed 15408, in time but the slowest of 6,000), so one that
resigns now keeps out for ten seconds.

We did not simply resign whenever input is refused. With a minority dead and one disk full, that would hold elections
for ever.

## 5. Two hopeless candidates kept the only electable node from standing

Edition 2, seeds 38 and 4894: 2 of 10,000. There was no leader for 30 seconds.

To avoid split votes among hundreds of nodes, a node restarts its election timer when another with as good a log asks
for a trial vote. Here one healthy node had the best log, and two more with that log could reach it but not a majority.
Between them they asked more often than its timer ran out. A node now makes way at most twice running.

## 6. The roll call flooded the network when hundreds of nodes started at once

Edition 2, seed 1 with `--machines 1000 --workers 100`. No promise broke; the simulator simply got through less than a
second in five minutes, and a profile showed why.

A starting node that heard from a new node called *every* node that had not answered, within 10 ms. When hundreds start
together that is always, so each could send up to 100,000 messages a second. And each answer to a node with an empty
disk named all 1,000 folders. A node now calls back only the caller, and one with an empty disk calls eight at a time.

The same seed then crawled again. Its 499 nodes with lost disks never count each other as sound, so each pair kept
calling back, every 10 ms. A node that has answered at all is no longer called back.

## 7. Relays made a leader look better connected than it was

Edition 4, seeds 4544, 8457 and 8514: 3 of the first 10,000 after the ledger began to relay heartbeats. A third of all
runs relay however small they are, which is how clusters of 7 and 13 found it.

Until then, "the leader reaches this node" meant that the two could talk directly, and much had come to rest on that.

- **4544, on 128 machines: nothing committed again.** Relayed heartbeats kept the leader in office, but missed entries
  are resent directly, and it had no direct majority. A follower that stays behind now gets its heartbeats directly too.
- **8514: no new generation.** The leader had a majority in Raft, but too few of them could report to it. It now resigns
  if that lasts 2.5 seconds.
- **8457: a ready node fell ever further behind on announcements.** Neither its seat nor the leader could reach it. A
  node that is kept waiting now asks the others in turn.

## 8. Broken links were found one generation at a time

Edition 4 with `--machines 52 --workers 20 --ending lingering`, seeds 296 and 354: 2 of 600. Recovery took over 30
seconds, through as many as 13 generations.

A link is declared broken after seven missed pings, and a node pinged only while stalled. Each new generation ended the
stall for a moment, so every node forgot what it had found, and the next bad link took another four seconds. Hung disks
added to it: such a node went on applying entries from memory, and was noticed up to 11 seconds late.

A node now keeps pinging whoever does not answer, stalled or not. When any node loses its seat over a link, all nodes
ping everyone once. And a node that stops answering the ledger is gone 1.5 seconds later, whatever its reports say.

| Same 600 seeds | Failed | Median | 99th percentile | Slowest that passed |
|---|---:|---:|---:|---:|
| Before | 2 | 11.7 s | 23.8 s | 26.7 s |
| After | 0 | 7.5 s | 13.9 s | 15.0 s |

## 9. Three bugs in adding and removing nodes

Edition 5 with `--resize`: 6 of the first 3,000 seeds.

- **118: no leader, ever.** Three nodes of the new set restarted during the handover, and told each other that the old
  set was still needed. Two then learned that it was not. The third had their answers already, so it never asked again,
  and never voted. A node now keeps calling while it lacks a quorum in that stage.
- **133: a replica never ran again, and a node never had a seat.** A node's replica was its id modulo their number, and
  the removals had left one replica a single node. When ids are that uneven, the nodes are now dealt out afresh. Our
  first fix let a dead replica wait for its new nodes with a checkpoint pending, which held up the others for four
  minutes (seed 994 again). A broken replica that is blocked now stops at once.
- **994, 1720, 2133 and 2188: each checkpoint took a minute.** Seats chose whom to tell of completed epochs when their
  generation began, so a node added later never heard from them. When it came to seal a checkpoint, it waited its full
  60 seconds for a replica that had long since finished. It also announced late, only through the leader.

## An old disk elected a laggard

Edition 6, seeds 1086, 2335, 2474, 2508, 2744 and 2950: 6 of 3,000, once a disk could go back while other nodes were
down too. Ledgers disagreed, or a node took back announcements.
[The log now records what each node has confirmed](old-disks.md#a-disk-that-goes-back-within-one-run). With just that
check taken out of the fixed code, 1086, 1278, 2474, 2508 and 2950 fail. With it, 8,000 seeds passed, and 3,000 with
`--resize`.

## A replay waited for a repair that waited for the replay

Edition 6 with `--straggler`, seed 219. We had just made repair give way to a backlog. One seat could not reach the only
holder of a batch, and could read it only once a third node had rebuilt its own copy. Repair now
[keeps one second in five](slow-recoveries.md).

## A congested seat was fed two batches a second, however small

Edition 5 with `--resize --machines 2`, seed 913: 11 epochs took 30 s to replay. The trickle to a congested engine is
now 8 MB/s.

## Mistakes in the simulator itself

- **A planted bug went unnoticed.** With a wiped node allowed to vote, 200 seeds passed. It takes three faults in a row:
  cut off one minority, commit, and then swap it for the other minority while wiping the node that the two majorities
  share. Edition 2 plots that handover on purpose, and 8 of 400 seeds then caught it.
- **The check that every returning machine gets a seat** failed with `--straggler`, whose slow machine is meant to stay
  out, and takes its replica with it. Exempting it would have been weaker, so the straggler is now mended with the rest.
- **Seed 1269 with `--resize` asked for more than is promised.** We healed a majority of only the new set as soon as any
  one node had seen the handover commit. The others had not, and `docs/durability.md` says that both sets can be needed
  until a change ends. The simulator now heals a bare majority of each until then. The audit of the disks still goes by
  the new set.

## A sole founder that lost its disk

Seed 32 with one machine failed after an unrelated change had shifted its timing. The cluster had grown from one node to
seven. Node 0 came back with an empty folder and the configuration that it began with, which is exactly what a new
cluster of one looks like. It founded a second cluster, heard of the first, and stopped. We first had it listen for five
heartbeats, which hid the seed and left the hole open for a node that is also cut off. Now
[such growth is refused](membership.md#founders-that-forget) unless a founder leaves, and the simulated operator does as
the refusal says. Edition 6 wipes and cuts off all remaining founders after every change that makes them a minority.

## Ten thousand fresh seeds, four times

Once [the known stalls](last-stalls.md) were mended, we ran 14,000 seeds that had never been run, fixed what they found,
and began again with new ones. Each row takes under five minutes on 10 threads. No seed gave a wrong answer or lost
data.

| Commit | 10,000 default, from | Failed | 2,000 `--releases`, from | Failed | 2,000 `--slow-disks`, from | Failed |
|---|--:|--:|--:|--:|--:|--:|
| 8bb69fe | 100,000 | 1 | 200,000 | 1 | 300,000 | 0 |
| e54a4b7 | 110,000 | 51 | 210,000 | 7 | 310,000 | 9 |
| af9e8ec | 120,000 | 3 | 220,000 | 0 | 320,000 | 1 |
| **f4599d8** | 130,000 | **0** | 230,000 | **0** | 330,000 | **0** |

The first and third rows found about one failure in 5,000 seeds, so a clean row does not show that none is left.

- **103912: the seats were a connected majority, and could not read their input.** Two wiped nodes were cut off from two
  sound ones. The planner dropped the sound ones, which held fragments that the wiped ones needed. A seat that has
  waited 8 s for one read, and has a broken link, now gives way to the node at the other end.
- **200224 with `--releases`: a node that had been paused said that it was ready.** It took its own pause for an
  election, so the operator wiped the leader, and then its 5 s ran out. Our first fix gave no allowance to a node that
  has a leader and is not heard by it. **That was wrong,** and is the whole of the second row: a new leader's first
  heartbeat may name no other node. Comparing terms failed too. The rule now is that a node which has itself stood still
  for a second gets no allowance.
- **120846, 122552 and 124001: the same, asked at the very moment of waking.** Readiness was as of the node's last step,
  which was before the pause. It now takes the time of the question, and a node that has not stepped lately is not
  ready.
- **320473 with `--slow-disks`: nodes of a replaced build were given seats.** They had been away through a job change,
  and reported before they had read of it. No checkpoint was sealed until they stopped. A report now names its build.

## Tight disks and other timeouts

`--timings` found nothing in 1,700 seeds, but for three waits of the simulator's own that had not been scaled with the
timeouts. A fourth, for a new leader on slow disks, showed later: seed 7317076 with `--resume` gave up after 338 s, with
an election timeout of 1,693 s. `--tight-disks` found
[stalls of a bare majority](bugs/tight-disks-stall-a-bare-majority.md), and
[copies that fill the disks](bugs/copies-for-a-resize-fill-the-disks.md), which are fixed. **It is not yet clean.**
Before the last of those fixes 4 of 1,500 fresh seeds missed a deadline, two of which it cured, and after it 1 of 600.
None lost data or gave a wrong answer. Seed 521495 looks like
[the fragments of refused batches](bugs/refused-batches-hold-their-room.md), which is fixed too. Of another 1,500, five
missed it for that reason. Seeds 540591 and 700651 never recover, since
[a bare majority has no room for a checkpoint](bugs/bare-majority-has-no-room-for-a-checkpoint.md). Seed 520414 has
passed since other changes altered its run, and we never found its cause. So the test command runs only the seeds that
were fixed.
