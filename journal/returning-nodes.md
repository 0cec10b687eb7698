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

A batch that has lost its turn, as those of `ignored` do, is not tried again in the node. With many such senders, each
round would store all their batches and commit one.

A batch that finds the node's queue full still waits only 1 s. That refusal is how a client learns to send less at once.

## What it costs

Nothing changes in an epoch with no fault, unless one entry has over 48 KiB.

## On 250 machines

**The question.** Do 124 machines of 250, with one core each, now come back from a pause of 70 s without stopping the
cluster, and how soon are epochs on time again? Processes on one machine cannot say. There 41 nodes on quick links came
back well even with release 0.6, since packets cost them little, and the grid's relays begin only above 128 nodes. So
the run needs the 250 on which the collapse was seen.
