# Sightings, lapses and new ids are applied while the epoch is open

**The rings job.** The stages guess what only the close can tell, and put it right afterwards.

A team sends sightings of text ids, and seven rows in ten bring a new id. Each such row waited for the close, then for
two rounds of naming, and then for four rounds of the links stage, before the rings saw anything. Lapses waited too. So
nearly all of an epoch's work came after its close, while plain links have nearly all of theirs before it.

An earlier study tried sightings as a change of +1 with a timed -1, and named ids at once. That cut the median latency
by 27 to 44%, but was wrong for unlinks, for sums below zero and for ids that collide within an epoch.

## Sightings

| Option | Verdict, by argument |
|---|---|
| +1 for each sighting and -1 for each lapse, with no record | A renewal would cost two changes to the rings where it costs none, and every stored sum would mean something else. |
| Look each new pair up in the rings before the close | Rows of `links` are being applied meanwhile, so the answer would depend on the schedule. |
| An operator in front of the rings | It cannot learn that the epoch before is complete, unless plain links also run their epochs singly. |
| **Let the stage work ahead, on guesses** | Chosen. Records and held sums are stored as they were. |

The work ahead leaves the state as one more epoch of only sightings and lapses would. The old steps then go on from
there, so each wrong guess is mended by something that they could do already.

- **A pair without a record is taken to have no sum.** If it had one, the rings hold more or less than its new record
  says. The difference is that sum. No flag marks a guess, since the difference is zero for every other record.
- **An unlink** forgets the record, and the epoch's sightings of that pair are repeated from a list.
- **The time of the close** is guessed as the last one plus the shortest of the last eight intervals. What lapsed too
  soon is sighted again. If over a sixteenth of the records would lapse, they wait for the close, since memory is kept
  only for what an epoch can truly lapse. After a start there is no guess, and sightings wait for the close. Otherwise a
  backfill of old history would be linked in full, only to lapse.

To learn that no guess about a sum was wrong, the stage must read the epoch's changes back and look each pair up. That
is needless while no pair has ever had a sum, so each worker stores one bit that says so. Then lapses go ahead too, and
the stage takes one round, in which it only mutes. A cluster that has had a row of `links`, or that an earlier release
started, applies sightings ahead but keeps the look-ups and the rounds. It could earn the bit by counting its link ends
against its records, which is not built.

A pair that is renewed in the last epoch of its life would lapse and come back, at two changes to the rings. A client
that renews every pair in every epoch would pay that for all of them. So each keeper samples its lapses, and lapses
nothing ahead in the epoch after one in which an eighth came back.

## New ids

Ids that want one code take it in an order that depends on all of the epoch's rows, and the digest depends on that.

| Option | Verdict, by argument |
|---|---|
| First come, first served | The digest would depend on the schedule. |
| Only the second to come waits | It may be the one that wins, and the first one's rows have gone. |
| **Provisional codes, and rows that can be withdrawn** | Chosen. No row waits, and an epoch without a contest takes no round. |

A provisional code has no state from earlier epochs. So a change is withdrawn by its opposite, a sighting by an unlink,
and any other row by striking it from those that wait for the close. New ids enter the register only after solving, so
the register never has to take an entry back.

## Less work in the stages

- The maps, filters and joins of streams in front of the rings, about twenty, were folded into two operators.
- Ids of up to 56 bytes are decoded with no allocation.
- A new id is not checked for being unused if a sighting in force names it. An account whose ends have changed is
  checked on its block's home with no message, and that block is not asked again.
- Kinds are [sums by ring](../crates/fraud/src/watch/ring_sums.rs), sent as terms of one column each. A ring that keeps
  its name and its accounts sends none. Flags do not use these sums: an alert lists its flagged members, and so counts
  them anyway.
- A holder that has all of an old ring tells its keeper only if it finds a flag in it.
- Pairs, counts of links and kinds are [packed](../crates/fraud/src/packing.rs) in checkpoints: about 21, 9 and 13 bytes
  in place of 32, 16 and 28, before compression.
- The pass over all records that finds the next lapses is made as an epoch opens, and seldom after its close.

## Measured

`scripts/scorecard.py --shapes team --no-counts --epochs 24 --team-scale 0.005` loads 6M sightings, and then sends about
50,000 rows a second. One node and five nodes, each with four workers, ran side by side on 32 cores that ran nothing
else. Old and new builds took turns. Each cell is the median of three runs, with their range.

| | Before, at a7304482 | Work ahead, and less work |
|---|--:|--:|
| One node: latency at p50, ms | 199 (196 to 202) | **121** (121 to 123) |
| One node: worst epoch, ms | 236 (227 to 274) | **140** (137 to 146) |
| One node: CPU for a row, µs | 29.3 (28.8 to 30.4) | 28.6 (27.7 to 30.4) |
| One node: CPU for a loaded row, µs | 10.3 (9.4 to 10.6) | **8.2** (7.3 to 8.9) |
| One node: peak memory for a link, bytes | 727 (716 to 748) | **591** (591 to 601) |
| Five nodes: latency at p50, ms | 154 (152 to 164) | **113** (109 to 115) |
| Five nodes: CPU for a row, µs | 67.8 (66.7 to 73.5) | 76.7 (74.6 to 77.9), **which is worse** |
| Five nodes: the job's bytes sent for a row | 466 (461 to 476) | **395** (394 to 395) |

The changes were timed together, and not one by one. Packing came later, beside leaner blocks, and the two took the
checkpoints' bytes for a row from about 2,350 to 2,140.

**The aims of 6 µs for a change and 3 µs for a loaded row are missed.** The guess was that fewer look-ups and messages
would save a sixth of the CPU. Profiles of one node with 2.4M links, on a busy host, show where it goes:

| µs for a row | Before | After | A loaded row, after |
|---|--:|--:|--:|
| Naming | 2.1 | 1.4 | 0.9 |
| Pairs, lapses and the limit | 2.5 | 2.2 | 1.0 |
| Flags, alerts and kinds | 2.9 | 2.1 | 0.5 |
| Entering and releasing ids | 1.0 | 0.7 | 0.4 |
| Exchanges | 2.8 | 2.1 | 1.0 |
| The rings, and the scheduler | 12.5 | 12.4 | 3.5 |
| Threads that run no worker: ledger, HTTP, reads, saving | 24.4 | 20.2 | 2.0 |

The last row has nothing that was changed, so it shows the noise. The stages are a fifth of a row's cost, and they could
not reach the aims if they were free. On four nodes, three quarters of the CPU was outside the workers, most of it in
the ledger's threads and the transport. That is the next bottleneck, and after it the rings' cost for a lone account
that joins or leaves.

**Why five nodes take more CPU is not settled.** Work that was done once, in large batches, is now done all through the
epoch, and an idle thread spins for as long as steps keep beginning. To test that, rows were
[saved up](../experiments/sightings-in-instalments.patch) for 12 instalments at the registrars and 32 at the keepers.
Five nodes then took 77.4 µs (76.5 to 83.1) against 82.0 (73.6 to 83.9), and one node's p50 was 134 ms against 125.
Neither is beyond the noise, so it was left out.

## What is left

- Degrees and flags are still tables of their own. Every flagged account is looked up in every epoch. By arithmetic
  that is 2 ms on each core at the team's target, but five look-ups for each row.
- An account that crosses its limit is still muted after the close, and its links are applied in one more round.
- The sums by ring have no values that belong to accounts and change by themselves, which views will need.
