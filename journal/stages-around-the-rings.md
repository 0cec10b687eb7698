# Sightings, limits and text ids, with no second copy of the links

**The rings job.** Changes go straight to the rings, and an optional stage corrects the sums of the pairs that are
sighted or may not connect.

A trial with made-up fraud data needed a second database for links that lapse and for placeholder devices. The new
inputs had to cost nothing while unused, and at most double the CPU and memory when all are used. They also had to work
on a graph that was loaded before their first row.

## Which links connect

These options were argued, and only the last was built.

| Option | Verdict |
|---|---|
| A table of every link in front of the rings | The simplest. But the first unlink would copy a billion links in one epoch, and the table would need its own history and its own handling of hubs. |
| A bit for "muted" and a time in each link end | Every cluster would pay for them, and the stored layout would change. |
| Add a large constant to a sum for each reason | It needs no look-up. But a sum beyond one byte goes into a tree, at some 30 bytes an end. |
| **Correct the held sum, and keep the truth for those pairs only** | Chosen. A cut link is held at -1, so it stays among its accounts' ends, and the blocks' logs give its history. |

An unlink needs the sum as of the epoch before, though nobody knew that it would come. The stage therefore reads the
epoch's changes back from the blocks' link logs, and the path of an ordinary change is untouched. The price is that all
its work comes after the close. The rings cannot tell a cut link from a true sum of -1, so `hubs` ranks by an upper
bound and counts the first exactly.

A first plan kept a replicated bit for "in use". Asking anew in each epoch, through worker 0, needs no state, travels
while the epoch is open, and ends by itself when the last flag or sighting goes.

## Text ids

A hash alone lets an attacker join two accounts, and a secret hash would make the digest differ between clusters.
Numbering ids in order of arrival depends on the schedule. So the hash is public, and only a first choice: a registrar
probes on from a taken code, and new ids take their codes in sorted order after the close. Codes are never freed, since
alerts and old epochs refer to them. That is a leak for ids that never return.

Counts of kinds could have gone into every segment's summary, which numeric ids would pay for. They are kept by ring
instead, and only segments that change ring are read.

## Measured

`crates/fraud/examples/inputs` feeds one history of small rings, in which a link that lapses counts as a change. Memory
is the whole process. Each text id has about 24 bytes.

| Inputs | 10M links on 32 quiet cores, three runs | 4M links on 4 busy cores, one run |
|---|---|---|
| Numeric links | 17.6, 15.2 and 15.1 µs a change; 3.6 GB | 11.2 µs; 1.41 GB |
| With sightings alone | | 11.9 µs; 1.70 GB |
| With a limit alone | | 11.0 µs; 1.59 GB |
| With text ids and kinds alone | | 16.3 µs; 1.99 GB |
| With all three | 26.7, 22.2 and 23.4 µs; 6.2 GB | 21.1 µs; 2.49 GB |

The busy machine's noise is larger than the cost of sightings or of a limit. In this history nearly every change merges
or splits a ring, so the base is dear. On a graph with cheaper changes the ratio would be higher.

## How the stages work

The code is in [`crates/fraud`](../crates/fraud/src/lib.rs). It adds two *stages* to
[an epoch of the rings algorithm](../crates/rings/README.md#an-epoch). A worker that has rows or state for a stage tells
worker 0, which tells the rest, while the epoch is still open. An epoch in which no worker does so has no such stage.

**Before solving, the [links stage](../crates/fraud/src/links/mod.rs) decides which links connect.** Changes from
`links` go straight to the algorithm, which holds one sum for each pair. The stage corrects that sum: to at least 1 for
a sighted pair, and to -1 for a link that may not connect. Only such pairs have a record of their true sum and `until`.
While any limit is set, each account also has a count of its links. Sightings are applied
[ahead of the close](working-ahead.md). If an epoch has nothing else, and no pair has ever had a sum, the stage takes
one round. Otherwise it takes up to four, and looks up the pairs that the epoch has changed. An account that starts or
stops connecting costs one change for each of its links, or for each unit of their sums.

**After solving, the [watch stage](../crates/fraud/src/watch/mod.rs) finds the alerts,** in up to three rounds. It looks
up every flagged account in every epoch, and sends one message for each ring that has changed. It reads the members only
of rings that have an alert, and of a giant ring only the smallest, which it caches. The alerts are stored before the
epoch is complete, so they are ready when it is announced.

**Text ids are [turned into codes](../crates/fraud/src/naming.rs)** before all of that, as their rows arrive. A new id's
code is provisional until the close. The watch stage enters the new ids in the register, and releases the codes of
unused ones.
