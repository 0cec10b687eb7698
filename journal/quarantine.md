# A log that is given up is kept

**Durability and recovery.** A log that is given up is kept with its fragments, and raises an alarm.

Whatever makes a node give up its log, it keeps that log and its fragments in `quarantine/N`, rejoins, and raises an
alarm until an operator takes the copy away.

## The problem

With one old disk, one lagging node and one down, a batch was lost, which is outside the promises. But the node that
returned with the only copy was told to "start with an empty folder". We then read every message and every path that
deletes. The advice was the least of it:

| Path | What it did | How we knew |
|---|---|---|
| The others had trimmed their logs | Their snapshot replaced the last copy without a word, and the sweep then deleted its fragment. | Reproduced |
| A second damaged log | Deleted the first, which had been moved aside. | Read |
| Any damaged or missing log | Kept no fragments, so those that only it referred to were swept. | Read |
| A log that `fjall` could read and the ledger could not | Was overwritten. | Read |
| A read error in a file of fragments, at a start | Was taken for the end of the file. With no fragments found, the file was deleted. | Read, then reproduced |
| Nine messages, and the runbook | Advised an empty folder, or deleting one. | Read |

## Options

These were argued, not measured.

| Idea | Why not |
|---|---|
| Reword the advice, and stop until an operator acts | Leaves the silent paths. And a resumed follower, which has lost nothing, would stay down. |
| Keep a copy only when it is the last | The node cannot know, and when a majority has failed the others do not either. |
| Move the whole folder aside | Its fragments may also be the last copies of blobs that the surviving history needs. The rescue would cause a second loss. |
| Copy the fragments | Needs the room at once, and minutes at full size. |
| **Move the log, and hard-link the fragments** | Chosen. Files of fragments are never written after a restart, so both names stay good. |

The copy is a whole data folder, so nothing new is needed to read it. It costs no room at first, and up to one more
set of fragments as the live names are deleted.

A snapshot names none of the entries behind it, so the state now records where each of the last 4,096 terms ended, at 24
bytes a term. A node that had applied an entry beyond the end of its term knows that it has been left behind. The
running hash would not do, since it cannot be checked against a prefix.

Our first version compared terms alone. The test on real processes then failed once, and showed why: the old disk had
also forgotten its vote, so the other history had a second leader in the *same* term. Each term's record now has a hash
of its first entry. The same run had the node blame its own machine, so no reason now claims to know that nothing was
lost.

## What it cannot do

A node stores the news of a commit with its next write, within about a second. If it loses power before that, its entry
looks like any that never committed, and is replaced in the ordinary way. Only a second sync in every commit would tell
them apart, and it matters only once a majority has failed.

If two histories share a term that the returning node did not lead, it could not tell their leader from a resumed one,
and had *that* node quarantined, after which the cluster stalled.
[That has been fixed](bugs/returning-node-quarantines-the-leader-and-stalls.md).

## What it taught us

Each of these paths was right if the others had the data, and each ran in just the cases where they might not. Three
ways of giving up a log are now one, which deletes nothing.

## Nothing that may be a last copy is deleted: the rules in full

A node cannot tell whether the others have everything that it has. So whenever it gives up its log, it *quarantines* it:
the log moves to `quarantine/N` in the data folder, beside hard links to all the fragments and a file that gives the
reason. The node then rejoins as a lost disk. Only an operator removes a copy, and until then every node's `status`
warns of it. [The runbook](../docs/runbook.md#a-quarantined-copy) says what to do.

| What could be deleted | When |
|---|---|
| A log that is damaged or missing, whose machine went back in time, or whose committed entries the cluster has replaced | Never. It is quarantined with the fragments. |
| The end of a log | When a leader replaces entries that this node does not know to have committed. |
| A fragment | When the ledger has let go of its blob, or its descriptor can no longer commit. A corrupt one is replaced only by a sound one. |
| The copy of a blob from before a change of nodes | When the new set takes over, which waits until a majority of it has read its own copy back from the device. That copy is made again first if any of its nodes has restarted during the copying, or the copy was found to be unreadable. |
| A file of fragments | When none of them is wanted, or none has a header left. One that cannot be read is kept. |
