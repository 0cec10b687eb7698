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

- The operators in front of the rings were folded into two, from about twenty.
- Ids of up to 56 bytes are decoded with no allocation.
- A new id is not checked for being unused if a sighting in force names it. An account whose ends have changed is
  checked on its block's home with no message, and that block is not asked again.
- Kinds are [sums by ring](../crates/fraud/src/watch/ring_sums.rs), sent as terms of one column each. A ring that keeps
  its name and its accounts sends none. Flags do not use these sums: an alert lists its flagged members, and so counts
  them anyway.
- A holder that has all of an old ring tells its keeper only if it finds a flag in it.
