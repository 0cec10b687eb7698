# The record of the black-box checks

**Measuring and testing.** Not a decision: every run of that checker, with its commit, its seed and its faults.

Each run of [the checker](black-box-checker.md) that we have kept, with its commit. A section describes its own moment.
[journal/promises.md](promises.md) says what is promised and checked now.

## On 16 machines

Commit 876f93d, run once, on 16 virtual machines of 4 cores and 16 GiB that lost up to 10% of their CPU time to other
guests. They had TLS, 64 workers and the default of two replicas. A seventeenth ran the checker and
`tidewater bench --shape payments --scale 0.1 --seed 10301`: 100M links, 200,000 changes a second, and checkpoints of 2
GB. It also ran the node that was added. A power loss drops all unsynced writes.
[checker/README.md](../checker/README.md#on-many-machines) says how to repeat it.

*Backlog announced after* runs from the end of the fault until a client has the announcement of everything that was due,
and of an epoch holding a batch sent after the fault. Up to 1 s of it is the wait for a close. A fault that is left
unmended ends as it begins. *Worst epoch* is the longest from due to announced, of those due before the next fault.

| Fault | Lasted | Backlog announced after | Worst epoch |
|---|--:|--:|--:|
| Power loss on one during the bulk load | 2.6 s | 11.9 s | 0.1 s |
| The leader killed, left down | 1.5 s | 1.5 s | 1.4 s |
| It returns | 0.6 s | 0.9 s | 0.1 s |
| 7 cut off from 9 | 15.4 s | 1.1 s | 10.7 s |
| Power loss on all | 2.7 s | 7.2 s | 9.0 s |
| 7 disks full, then all 16 | 21.4 s | 2.0 s | 13.3 s |
| One paused, and left so for 15 s | 0.1 s | 0.4 s | 0.1 s |
| It resumes | 0.2 s | 0.3 s | 0.1 s |
| 3 can hear but not send | 12.4 s | 1.1 s | 7.0 s |
| 3 disks rolled back by 10 s | 11.1 s | 5.4 s | 5.9 s |
| 3% loss, 10% reordering, 1% duplicates | 19.2 s | 0.3 s | 0.5 s |
| Clocks skewed by up to 2 h; power loss on 7, then on all; a pause | 22.1 s | 2.8 s | 12.0 s |
| Clocks stepped back into line | 1.0 s | 0.5 s | 0.1 s |
| 4 can send but not hear | 12.4 s | 1.1 s | 7.1 s |
| 3 disks corrupted and 2 wiped | 1.4 s | 4.2 s | 5.0 s |
| One destroyed | 0.4 s | 1.2 s | 1.0 s |
| Its replacement starts, empty | 3.1 s | 0.8 s | 0.1 s |
| 7 paused | 10.2 s | 0.3 s | 7.3 s |
| A new node replaces an initial one, while another is paused | 11.1 s | 0.4 s | 0.3 s |
| Fragments harmed under 7 running nodes | 2.5 s | 5.7 s | 7.5 s |
| 7 others destroyed | 0.4 s | 7.3 s | 7.4 s |
| The 7 dead are removed | 0.4 s | 2.4 s | 3.3 s |

No check failed, and only the removed node exited by itself. The seven harmed nodes were paused while we harmed them,
and were whole again within 11 s. Only then were the others destroyed. Replacing that node took 10 s, and removing the
dead 7 s. The fault during the bulk load hit only one of the two replicas.

Announcements also stall **with no fault,** when the replicas are split again after an outage. Here that took about 3 s.

### Losing one machine

We aim for 5 s. **Two replicas meet that**, with 0.4 to 1.5 s above once the graph is loaded. **One replica did not**
when the checker last tried it on such machines, at the earlier commit 311b2dd, with `--replicas 1` and seed 8151. That
run passed every check over 85 epochs.

| Fault | Lasted | Backlog announced after | Worst epoch |
|---|--:|--:|--:|
| One paused, and left so | 0.1 s | 7.5 s | 7.4 s |
| Power loss on another, left down | 0.6 s | 8.3 s | 8.5 s |
| The leader killed, left down | 0.1 s | 9.6 s | 9.5 s |

## Again after the last fix

Commit 47c518e changes how a node votes after losing its connections, how fast checkpoints are saved, and the Rust
client's failover. We ran the check once on it, with seed 20201 and a harsher plan, on 16 machines of 4 cores set up as
above. A checkpoint was being saved at the start of 18 of the 20 steps.

| Fault | Lasted | Backlog announced after | Worst epoch |
|---|--:|--:|--:|
| The leader killed, left down | 0.0 s | 1.5 s | 0.6 s |
| It returns | 0.0 s | 0.5 s | 0.1 s |
| The leader paused, and left so | 0.0 s | 1.4 s | 1.1 s |
| It resumes | 0.3 s | 0.9 s | 0.1 s |
| Power loss on one (the leader) during a checkpoint, left down | 0.6 s | 1.3 s | 0.8 s |
| It returns | 0.0 s | 0.7 s | 0.1 s |
| Power loss on all during a checkpoint | 1.9 s | 7.5 s | 8.2 s |
| 4 can send but not hear | 13.9 s | 0.4 s | 9.5 s |
| Power loss on all, then on 7 and on all during recovery | 12.0 s | 11.1 s | 21.4 s |
| 3 paused while their folders are copied | 2.5 s | 1.0 s | 2.2 s |
| 3 disks rolled back by 12 s, 2 wiped (one the leader's) and 2 corrupted | 1.9 s | 5.7 s | 7.2 s |
| 7 cut off from 9 during a checkpoint | 15.9 s | 1.3 s | 9.2 s |
| 3 can hear but not send | 13.1 s | 0.8 s | 10.1 s |
| Every node cut off from every other; then only 9 rejoin | 13.1 s | 16.5 s | 27.9 s |
| The other 7 rejoin | 0.2 s | 0.4 s | 0.2 s |
| 7 paused | 12.5 s | 1.0 s | 9.6 s |
| 7 cut off, the leader among them; power loss on all; 3 of the other 9 rolled back and 4 left down | 21.5 s | 19.2 s | 37.5 s |
| The 4 return | 0.7 s | 0.6 s | 0.2 s |
| 7 destroyed during a checkpoint, the leader among them | 0.2 s | 11.0 s | 10.9 s |
| Power loss on the 9 that are left | 2.4 s | 18.6 s | 18.4 s |

No check failed over 605 epochs, 35,741 announcements and 32,592 batches, of which 24,720 were acknowledged and 1,423
were unknown at first. No node exited by itself. **Three recoveries took 16 to 19 s, at a tenth of the target's scale.**
Faults 20 to 30 s apart dropped three checkpoints in a row, and the sealed one grew 128 epochs old. This run did not
repeat the fault during the bulk load, full disks, harm to fragments under running nodes, packet loss, skewed clocks, or
the adding and removal of nodes.

On one machine, at the same commit:

| Seed | Nodes | Replicas | Load | Faults | Epochs | Longest recovery | Result |
|--:|--:|--:|---|---|--:|--:|---|
| 20101 | 5 | 1 | None | The usual and the harder, twice each | 1,879 | 5.7 s | **Failed,** by a wrong test |
| 20102 | 9 | 2 | `identity` at 0.01 | The usual and the harder | 174 | Never | **Failed,** by a wrong launch |
| 20102, in the foreground | 9 | 2 | The same | The same | 229 | 6.2 s | Passed |
| 20103 | 3 | 1 | None | Seven kinds of harm to disks, 4 times each | 1,006 | 2.9 s | Passed |
| 20104 | 5 virtual machines | 1 | None | `resume-snapshot`, 10 times | 450 | 5.4 s | Passed |
| 20105 | 5 | 1 | None | `roll-back-barely-seen`, 15 times | 905 | 7.2 s | Passed |
| | 3, and 5 | 1 | None | `checker/run refound` | | | Passed |

In 20101, bits were flipped in an outdated list of the log's tables. The node read its log back and carried on, as
[crates/ledger/README.md](../crates/ledger/README.md#when-a-disk-goes-wrong) says that it will, but the test demanded a
stop. For such a file the test now accepts that, if the node noticed and its next start finds the log sound. It was
reviewed separately, and made to pass and to fail with the harm forced onto such a file; the same seed then passed, but
with other victims. In 20102, the shell that had started the run ended, and its SIGHUP killed seven paused nodes.

## On one machine

Commit 876f93d, as processes held to 8 cores of a busy machine of 32, at a load average of 17 to 138, each run once.
These add the faults that need a hand on the nodes' files or memory.

| Seed | Nodes | Replicas | Load | Faults | Epochs | Longest recovery | Result |
|--:|--:|--:|---|---|--:|--:|---|
| 10201 | 9 | 2 | `identity` at 0.01 | The usual and the harder | 246 | 8.6 s | Passed |
| 10202 | 3 | 1 | None; epochs on the timer | Six kinds of harm to disks, and `resize`, 4 times each | 710 | 3.3 s | Passed |
| 10203 | 5 | 1 | None | The usual and the harder, twice each | 1,724 | 5.9 s | Passed |
| 10204 | 5 virtual machines | 1 | None | `resume-snapshot`, 10 times | 510 | 6.2 s | Passed |
| 10205 | 5 | 1 | None | `rot`, `outgrow-originals` | 395 | 12.4 s | Passed |
| 10206 | 9 | 3 | `payments` at 0.01 | The usual | 103 | 2.3 s | Passed |
| | 3, and 5 | 1 | None | `checker/run refound` | | | Passed |

## After the fixes for lost data

Two more checks were made from the documents and the program alone, on 3 and 5 nodes of one machine, with one replica
and two. Nodes were killed, paused, wiped and given old disks under load. Both also tried the operators' mistakes:
replacing every disk in turn, restoring a cold copy, starting empty nodes, changing the program, and `salvage`.

| Algorithm | Runs | Faults | Acknowledged batches | Look-ups | Wrong answers or lost batches | Longest from a close to its announcement |
|---|--:|--:|--:|--:|--:|--:|
| Ranked trees | 53 | 509 | 43,022 | 165,953 | 0 | 13 s |
| [Segments](../crates/rings/README.md) | 58 | 696 | 78,515 | 129,659 | 0 | 12 s |

Three runs reported a stall of 31 to 33 s. In each, the check's own client had kept retrying a paused node, and so had
not closed the epoch. For the two with the ranked trees, a second reader confirmed that from the records, and their
seeds pass with a client that moves on. One defect was found and fixed: a subscriber was not told that its cluster had
been replaced.

These checks left out partitions, power loss, damaged or full disks, TLS, resizing and `change-job`. Their scripts are
not in this repository.

## After the redesign

One more check was made from the documents and the program alone, on 3 and 5 nodes of one machine, with one replica and
two. Its graphs were ladders, paths, giant rings that merge and split, and a hub that gains and loses over 100,000 links
in an epoch. Nodes were killed, paused, partitioned and given wiped, old and damaged disks. Thirteen doctored records
all failed its checks.

| Commit | Runs | Faults | Requests | Violations of the five promises | Longest recovery |
|---|--:|--:|--:|--:|--:|
| `9083f80` and `651ce21` | 20 | 265 | 480,275 | 0 | 24.9 s, at a load average of 45 |
| **`9130bde`,** after the last change of behaviour | 12 | 188 | 257,319 | 0 | 14.9 s |

It found two statements in the documents to be false, and we corrected them. A batch id's age is counted from the open
epoch. And a busy node misses about a third of the changes that something else makes to its log in place, until it next
starts.

It left out power loss, full and slow disks, resumed machines, resizing, upgrades, TLS and Kafka. Its scripts are not in
the repository.

## Short of CPU or network

1. **Recovery can take over 30 s with far too little CPU.** Seed 63 (16 nodes on one machine, `payments` at 0.1) passed
   at 311b2dd, and at b4a1da8 at a load average of 40 to 100. At 6b39fbc, with other work holding that at 100 to 600,
   six of its recoveries took 31 to 44 s. Three idle nodes took 47.6 s in the same spell; one of them needed 39 s just
   to start. They did settle, and no answer was wrong. Slow disks do the same:
   [with syncs of 4 s](slow-disks.md#slow-disks-the-rules-in-full), a restart of the leader takes about a minute.
2. **So it can with far too little network.** Seed 54 sends all 16 nodes' traffic through one Python proxy of about 190
   MB/s, and used to start generations without end. It passed at 311b2dd, but only once in five runs from b4a1da8 to
   647f5be. The last of those took 61.5 s after nodes were added amid crashes.
   [The journal](slow-recoveries.md) has those runs, and what we fixed.
