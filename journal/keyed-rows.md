# Rows with a key and a version

**The rings job.** A key's greatest version wins, so repeats are harmless, for about 240 bytes more a link.

## The problem

A row of `links` is a change with no identity. `load` and the connector guessed at repeats, from samples and from
remembered events, and each round found new inputs that fooled them: small extracts, overlapping exports, racing loads,
parallel or skipped snapshots, truncations, and updates that move a sighting.

## The rule

A key keeps the greatest of its rows, by version, then `until`, then deletion, then pair. A lapse takes the pair away
and keeps the rest, which is a step up in that order, and a floor removes a lower part of it. So they all commute, and
no batch waits for a close. Only a horizon depends on order, and it holds from the next epoch.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where keys are counted | A bit in the pair's record, and a count only for a pair with several keys | A prototype added them to the rings' sum as they came, for 42 to 60 bytes a key and no measurable CPU. But an unlink and then a delete left -1. A field in the record would have cost every sighting 8 bytes, and changed a stored layout. |
| When rows are applied | After the close, in the stage that sightings use, with no new round | Before the close they would hide more latency, but floors and lapses need the closing time and a second place of state. Not built. |
| What is stored of a key | Its text, in place up to 24 bytes | A hash of 16 bytes is 8 bytes smaller, but an export could not name the key. |
| A delete and a floor | A column `op` | With an empty pair for a delete and an empty key for a floor, one missing cell could empty a source. |
| One input or three | One | The connector sends a truncation and its rows in one batch, exactly once. |
| What an unlink does to a keyed link | Nothing | Clearing it needs an index from pairs to keys, and the cluster would stop mirroring the table. |
| Versions for flags and limits | None | Their last acknowledged row already wins. |
| A file with no version | An era from a bookmark, then the file's place and the row's | One version for all lets the greater pair beat a changed row. An era remembered for each file would skip day 3 if it equals day 1. |
| A time as a version | Refused | Times are rounded to a millisecond, so two changes could tie. |

Python repeats the era and the joining of key columns in about 50 lines, and a test compares the two.

The first version noted a key for lapsing only when its `until` fell. The model found a key that was extended in the
very epoch in which it was due, and so never lapsed.

## Costs

These are from the profile `quick`, on four cores of a machine that was busy with other work. Bytes are steady between
runs, and CPU varies by a third.

Two runs of `--example inputs -- 3000000 4`, in which one link in 200 changes each epoch:

| Input | Resident MiB | CPU for a change, µs |
|---|--:|--:|
| `links` | 920–930 | 12.8–13.6 |
| `sightings` | 1,106–1,114 | 13.2–16.0 |
| `keyed_links` | 1,609–1,626 | 12.6–17.6 |
| `links`, text ids | 1,451–1,460 | 16.5–20.7 |
| `keyed_links`, text ids | 2,163–2,182 | 22.1–23.2 |

That is about 240 bytes more for a link, four times the prototype's. The key's entry takes 72 before its table's slack.
The rest is the pair's record, deleted keys that wait for their turn, and the log that lets past epochs be exported.

One run each of 2M rows into one epoch of one node, with numeric ids. All six gave one digest.

| Way in | Client's CPU for a row, µs: signed, keyed | Node's CPU, µs | Node's bytes |
|---|--:|--:|--:|
| HTTP, as CSV | | 4.0, 6.6 | 312, 549 |
| `load` | 0.6, 1.3 | 4.1, 6.8 | 335, 567 |
| Python, from an Arrow table | 0.2, 0.7 | 3.2, 7.3 | 308, 549 |

Unused, keys add one input and no round. Three nodes that took 400,000 signed links spent 6.1 and 6.4 s in their
workers, against 5.8 and 6.7 under release 63785029, in alternating runs. The two builds differ in more than this.

## Memory that is reserved

One floor can remove every keyed link, so each is priced at all times as a sighting that may lapse, and its key on top.
A floor is then never refused for want of room. The price is capacity. Three nodes of 512 MiB, in the profile `dev`,
took 1,795,000 separate pairs as `links`, 650,000 as sightings, and 415,000 with keys. With keys they had used only 165
MiB, and peaked at 256 when one died and a floor removed them all.

Pricing a floor only when it is offered would give most of that back. But a well filled cluster could then never take a
truncation, and `--replace` would fail after it had added its rows. A floor whose work is spread over epochs would allow
both, and has not been tried.

## What keys have not replaced

Files without a key, and Debezium's events for other inputs, keep their checks.
[Deleting those was tried](moving-a-connector-to-keys.md#deleting-the-guesswork), and users would have lost by it.
