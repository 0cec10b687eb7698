# The return of nodes, and of a backlog

**Durability and recovery.** Send what was missed once, hold a batch in place of refusing it, and rebuild nothing that
is not counted on.

## The problem

With release 0.6, the end of a fault did more harm than the fault. On 250 machines of one core, 124 came back from a
pause of 70 s, and 13 epochs were announced in the next 255 s. On 128 machines, a backlog of 40 s never drained, though
the machines were half idle. An independent test found three causes, and each has an entry:

- [The leader drowned in copies of its log.](bugs/the-leader-drowned-in-copies-of-its-log.md)
- [A backlog never drained.](bugs/a-backlog-never-drained.md)
- [A node that was away fetched all that was saved.](bugs/a-node-that-was-away-fetched-all-that-was-saved.md)

No test had seen them, since none brought machines back under load and then looked at latency.

## Sending the log

| Option | Why it lost or won |
|---|---|
| Every append to a follower that is behind takes the payload lane | The finder's trial patch, which ended the copies. But the last small append is then overtaken by the next entry, and a snapshot is still sent again by a timer. We did not build on it. |
| Every append takes the control lane | An entry can have megabytes, and heartbeats would wait behind it. Not tried. |
| A few followers at a time get full messages | Slow ones would hold the places of those that a majority needs. Not tried. |
| **One large message at a time for each follower, with only questions behind it** | Chosen. It covers entries, one large entry and snapshots alike, and replaces the timer for snapshots. The bound over all followers comes from the size of a message, so none waits for a turn. |

**We first knew a question by its having no entries.** But Raft sends empty appends of its own all the time, and those
then took the payload lane too. That changed which packets a lossy link lost, and
`a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link` failed.

**We then thought to mark it by a commit index of 0.** A follower with a forked log reads that index, to tell which side
must yield, so it could have had a sound leader quarantined. The mark is now a field that is not sent. So nothing on the
wire has changed, and nodes of release 0.6 follow and relay as before.

A log that is fetched while there is no leader is still sent again by a timer, whose pause doubles. Its asker has no
message that could travel behind it.

## Holding a batch

The trial patch tried every held batch again at each close. We wake only those of the next epoch, since the rest would
race them for the room, and each loser would have been stored in vain.

**At first a batch whose room others had used up was refused,** unless an earlier epoch was being computed. One producer
of 100,000 changes an epoch then still closed an epoch in each sleep, since its own batches raced each other. Such a
batch is now admitted afresh, but only three times. With many senders of `ignored`, each round stores all their batches
and commits one.

A batch that finds the node's queue full still waits only 1 s. That refusal is how a client learns to send less at once.

## What it costs

An epoch with no fault sends the same messages as before, unless one entry has over 48 KiB. The latency guard's bounds
hold. We did not time the scorecard.

## A save that crawls after a return

In `sim latency --machines 144 --cores 1 --epochs 3 --weight 512 --freeze --thaw 30`, input waits over 120 s for a save
that began while the machines were away. On 64 machines it waits for 30 s. We guessed that rebuilding was in its way. So
faa58779 had repair give way while input waits for a save, and counted a node that lacks 32 entries as far behind. Both
runs were then just the same, so we took that back. We do not know the cause.

## On 250 machines

**The question.** Do 124 machines of 250, with one core each, now come back from a pause of 70 s without stopping the
cluster, and how soon are epochs on time again? Processes on one machine cannot say. There 41 nodes on quick links came
back well even with release 0.6, since packets cost them little, and the grid's relays begin only above 128 nodes. So
the run needs the 250 on which the collapse was seen.

**The run.** It had default settings, TLS, manual epochs and four producers, with `identity` at scale 0.25, seed 917.
That is 0.5M changes a second. The program was a `quick` build of faa58779, which has those two changes, and lacks
[the bound on held batches](bugs/held-batches-got-the-open-epoch-refused.md). The leader and 123 others were paused
after epoch 30. It is one run, which took 51 core-hours. The run of 0.6 had another graph of that rate, a release build
and other machines. Such machines are virtual, differ up to twofold, and spend their own core on a tunnel.

| After the return | 0.6 | Now | The aim |
|---|--:|--:|--:|
| The longest wait for an announcement | 62 s | **8.7 s,** and 10.8 s from the last before the return | Under 5 s |
| Epochs announced | 13 in 255 s | 225 in 205 s | |
| Until the 124 served | 38 had after 255 s | All after 18 s, and half after 15 | |
| Until they were first ready | | Nine in ten after 18 s, and the last after 91 | |
| Elections | 4 | 0 | |
| The most memory of any node | 2.8 GiB | 1.0 GiB | |
| Until epochs were on time | Not within the run | **Not within the run** | 70 s |

**The collapse is gone, and both aims are missed.** All 260 digests were checked, and right. No node crashed.

- Before the fault the median epoch took 430 ms. The first epoch after it took 27 s, and the survivors announced five in
  70 s.
- The cluster was 65 s behind at the return, and 101 s behind 85 s later. Until then one replica had 72 members, as
  during the pause, and epochs took about 1.5 s each.
- From there it gained a third of a second in each epoch, and was 45 s behind at the end. It would have been on time
  about 300 s after the return.
- **Saving is now what holds it back.** The median node held input for a save for over three quarters of the time from
  30 s on, and was about half idle. No input was refused for memory on the node whose log we read.
- The median node that returned rebuilt 17 fragments. But 27 were unready for rebuilding at some time, and one rebuilt
  2,004. We did not find out why.
