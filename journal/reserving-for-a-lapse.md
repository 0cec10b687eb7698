# Reserving memory for a lapse

**The real machine.** Count exactly what time alone can make the job do, add that up over all workers, and refuse
sightings before any other input.

## The problem

Each worker [priced](reserving-for-the-stages.md) the lapse of the sightings that it keeps, and guessed which cut
accounts those would release. Five patches to those guesses each brought a new case. All had one cause. A sighting is
kept on one worker, its accounts are counted on two others, and its ring lies on any. No one worker is a sample of that.

## The options

| Option | Verdict |
|---|---|
| Do a large lapse in pieces, and reserve nothing | Argued only. What a rework adds is mostly new rings and history, which look-ups are promised. Of 128 MiB for a cut, [89 stayed](reserving-for-the-stages.md#bounding-more-of-the-work). |
| Let only so many sightings lapse in an epoch | Argued only. A lapsed link would connect, which is a wrong answer. |
| Reserve for releasing every cut link | Argued only. One placeholder of a million links would hold a gigabyte for good. |
| Leave the reserve out for rows that do not add to it | Argued only. Their state would take the room that the lapse needs. |
| **Count exactly, and share the sum** | Chosen. Nothing of it is stored. |

## The rule

1. Every sighting may lapse in the next epoch. That deletes the sample of the busiest week, and the job's use of the
   machine's clock.
2. An account's owner counts its cut links that only a sighting holds. So it knows how near to its limit the account
   would be without them. A row is priced for leaving an account that time alone can release: a link, a sighting, a
   removal or a limit.
3. As an epoch begins, worker 0 adds up all workers' counts, and each prices its share of the sum.
4. This *standing* reserve may take the forecast to 90% of the budget, but sightings are taken only up to 80%.

## What a lapse takes

These are the bytes for each link that the lapse of 600,000 sightings added to one node's peak, in one run each.

| Graph | Numeric ids | Text ids |
|---|--:|--:|
| Separate pairs | 363 | 737 |
| Devices of 8 | 314 | 475 |
| Devices of 600 | 251 | 373 |
| One device | 272 | 414 |
| Ten links for each customer | 34 | 87 |

We had hoped to price small rings lower, but they are the dearest. The price stays 480, and a text id now adds 125.
Releasing devices of three links took 1,300 bytes a link, and devices of 1,000 took 560. So a released device counts as
one more link, at 1,000 each.

## What it costs

Three nodes of 768 MiB took so many rows before they refused one, in one run each.

| Input | Release ba899a21 | Now |
|---|--:|--:|
| Sightings in small rings, lapsing over 90 days | 2.48M | 1.24M |
| As many links as sightings, skewed, with a limit and a flag | 1.38M | 0.94M |
| The same with text ids | 1.22M | 0.80M |

That is the room for an outage in which all of them lapse. Sightings that lapse together lose about a twentieth. A
cluster that is fuller than this when it is upgraded refuses input until it has more memory, or enough sightings have
lapsed.

An epoch that follows one with the links stage has two more messages for each worker, and one more round, before its
first change is applied. So has the first epoch after a restore. Under a limit, each account with a cut sighting takes
about 30 bytes more, and a worker reads all its pairs once after a start or a change of limits. We timed none of that.

At first epoch 0 had that round too, though it can have no sightings. Two latency guards then missed their median of 355
ms, which they meet without it. We did not trace why one early round moves later epochs.
