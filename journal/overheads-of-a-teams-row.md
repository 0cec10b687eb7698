# What a team's row costs, apart from look-ups

**The rings job.** Four overheads are cut, which saves 3 to 7%. The aim of 12 µs is missed, since no part of the rest is
large.

## The method

It is [that of the first count](cost-of-a-teams-row.md), on three nodes with 12 workers, but `bench` was changed to make
no look-ups. The nodes shared four cores of a machine with a load of 50 to 140. The same build took from 23 to 38 µs for
a row, so two builds were always run side by side. A change's own gain is its share of the profile, before and after.
Every digest was checked, and the builds agreed.

## Where the CPU went

This is before the changes, at 30 µs for a row. Look-ups added another 8. The threads that serve
connections are split between checkpoints and packets by estimate.

| | Percent |
|---|--:|
| Checkpoints: encoding, compressing, sending and writing them | 21 |
| The rings: links, repairs, the top and the journal | 13 |
| Parts, kinds and alerts | 8 |
| Sightings, lapses, degrees and the survey | 8 |
| Naming ids | 6 |
| Exchanges, and what every step does | 9 |
| Workers' threads: waiting, waking, and the guard on memory | 8 |
| Flushing, sending and receiving the job's packets | 10 |
| The control thread | 7 |
| The log and the batches' fragments | 6 |
| HTTP, parsing, and reading alerts | 5 |

With 80 rows in each epoch's batches, the nodes took 320 ms an epoch, which is 5 µs of the 30. An idle node takes 1.3%
of a core, or 2% with an empty epoch each second. So what is fixed is paid for each batch and each round, and not for
each epoch.

## What changed

| Change | Percent of all CPU, before and after |
|---|---|
| **A thread that has listened for work in vain only glances** for its next 1, 3, 7 and then 15 waits. It used to spin for 30 µs after every step. One success restores that, so a chain of small steps still spins. | 3.1 to 0.9. It was 7 on eight nodes. |
| **The tally of degrees is put in order once an epoch.** Every forecast of memory sorted it twice, and a node makes dozens a second. | 1.2 to 0.1 |
| **Memory is not measured while the ceiling is out of reach,** even at 256 KiB a microsecond. It was measured every millisecond. | 0.3 to 0.03 in the kernel's own functions, of about 1 in all |
| A large fragment is read into room of its own size. | 1.3 to 0.7 |

| Side by side, µs for a row | Before | After |
|---|--:|--:|
| Three nodes, on three fresh seeds, with an epoch every 1.5 s | 23.8, 30.0, 23.6 | 23.1, 27.8, 21.8 |
| The scorecard's eight nodes and sizes, on one, with an epoch every 3 s | 78.5 | 73.0 |

With look-ups, and with all the other work on speed since 0.6, two fresh seeds went from 27.0 and 28.6 µs to 23.9 and
25.1.

Peak memory moved by -6 to +3%, which is its noise. Latency could not be judged on that machine.

## What gained nothing

| Tried | Result |
|---|---|
| Fetching ahead where a table adds an entry and tracks a change, in [a patch](../experiments/prefetch-to-change.patch) | Those writes fell from 2.3% to 1.2, and fetching rose from 1.5 to 2.5. |
| Waking a worker for 64 KiB of early mail in place of 8, and gathering for 16 ms in place of 8 | Wake-ups fell by 3 to 17%, and CPU by no more than the noise. |
| Holding small batches back, to feed them together | Not built. Sending 4 batches an epoch in place of 11 bounds its gain, and that was within the noise too. Workers still woke 3,000 times an epoch in place of 4,000, so most of their steps come after the close. |

## What stands in the way

The workers' own code takes 13 µs, and no function of it has over 2% of the profile. A new pair of new ids writes seven
entries in four saved tables, besides its vertices and its ring's kinds. Each is a chain of cache misses, and is then
tracked, logged for past reads, and saved. Halving that takes one record for an account in place of those tables, which
is a new layout. The other 17 µs are checkpoints and the kernel's work for some 13,000 wake-ups an epoch. Fewer rounds
after the close would help most on many small nodes, where a row costs three times as much.
