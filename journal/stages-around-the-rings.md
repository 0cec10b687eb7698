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
