# Two builds side by side

**Durability and recovery.** Try a new build as a shadow of the old one, and raise one format for disk and wire only
when every node has it.

## The problem

[Every handover restarted every node](builds.md), and paused input for about 6 s even on three local nodes. That entry
gave three reasons against a rolling upgrade. Announcements have since come to be committed, which removed the first.
The others were that a generation must not mix builds, and that an even split has no majority of either.

## The choices

Only the chosen options were built. The others failed on paper.

| Question | Chosen | What lost, and why |
|---|---|---|
| What do the other build's nodes do? | They vote and store, also after their build has been refused. | To stop them, as a handover does, would stop half of the cluster at the very moment that a trial fails. |
| Who takes input and look-ups? | Only the current build. | A build on trial might parse a row differently, and so change an answer without announcing anything. |
| When does the new build take over? | After 20 matching epochs. | Waiting until the old replica is stopped gives a longer trial. But then nobody is left to serve the rings feed of the last old epoch. |
| How does it draw level? | It must have matched every recorded epoch. If it has lost that race, the ledger records nothing until its next tick, within a second. | Taking over while one epoch behind would let a difference in that epoch halt the job, with no way back. |
| Where does a trial run with one replica? | In a second place, on a majority, while the old build goes on with the rest if the state fits. | In the first one's place it would pause announcements, and have only the one or two epochs since the last increment to match. |
| Which messages may be sent? | Those of the cluster's format, which the log raises. | A version agreed for each connection does not survive relays, and needs two encoders. |
| When does a folder get its new number? | When the node applies the raise. | When it stores the entry, as for format 16, an entry that never commits would lock the old program out. |

While writing it we found one trap. A generation that does not own the chain forgets its changes. If the old build came
back before the new one had saved, its shadow would have become the owner, and saved an increment without them. So
ownership goes by the generation's build, and not by the current one.

## A second build for the tests

No later release exists. Compiling a patched copy would double the time of a cold build, and a switch in the product
would ship. But the test command already builds two programs: the one that ships, and one with the planted bugs. The
second now also has a made-up format 17, with a new command, a new part of the snapshot and a new message. The shipped
program truly cannot decode any of them.

## Results

On four local nodes with two replicas and epochs of 200 ms, two producers sent 188,000 changes during one upgrade. The
longest time from a close to the announcement of the next epoch was 0.45 s, on a machine with a load average of 90.

We also upgraded between two copies of the release program during `bench --shape identity --scale 0.01 --epochs 70`, on
a shared machine. Each row is one run, and every answer was right. Nothing has been measured on real machines.

| Nodes | Replicas | The upgrade took | Median epoch | Worst epoch |
|--:|--:|--:|--:|--:|
| 4 | 2 | 34 s | 30 ms | 109 ms |
| 3 | 1 | 30 s | 32 ms | 956 ms |

The simulator's `--rollouts` restarts nodes in any order during its faults. In its first 300 seeds, builds took over 241
times, 96 trials failed, 4 rollouts went back after the take-over, and the format rose 111 times. No answer was wrong.
Four seeds stalled because the simulated operator waited for nodes that had been removed. With that mended, 1,500 runs
passed.

## What it costs

The new build's first checkpoint is a full save. While the builds are mixed, a majority is enough for announcements only
if enough of it runs one build to hold the state.
