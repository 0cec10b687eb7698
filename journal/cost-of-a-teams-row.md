# Where a team's row, link and look-up spend their time and memory

**The rings job.** New text ids enter the register as they arrive, and a look-up asks fewer questions. That saves a few
percent, and every aim is still missed. At the target's own mix, look-ups cost far more than rows do.

## The method

The builds were in the `quick` profile, on 32 shared cores with a load of 35 to 150. So CPU times varied by a quarter
from run to run, and times by the clock say little. To compare two builds we ran them side by side. All digests, alerts
and look-ups that `bench` checked were right, and every load of the events gave one digest.

- **Steady rows** are `bench --shape team --scale 0.003 --rate 100`: 3.6M links among 4.7M ids, and 61,000 rows and 60
  look-ups a second. CPU is counted from epoch 4 to 23.
- **A backfill** is `load --link` of 2M events in 20 Parquet files, which give 7.4M sightings, into one node of six
  workers under a limit of 20.
- **Look-ups** are of five ids, 200 a second, on three nodes with 12 workers and no input.

## Where the CPU goes

These are from call graphs, in percent of the nodes' CPU. The first column is from before the changes.

| | Steady, one node | Steady, three nodes | Backfill |
|---|--:|--:|--:|
| The rings: links, repairs, the top and the journal | 17 | 9 | 24 |
| Making the parts, and listing their members for alerts | 9 | 5 | 10 |
| The rest of the stage after solving | 9 | 4 | 5 |
| Sightings, lapses and degrees | 8 | 4 | 6 |
| Naming ids, and all exchanges | 6 | 5 | 19 |
| The survey | 2 | 1 | 2 |
| Saving, of which compressing is over half | 13 | 7 | 10 |
| Parsing rows | 2 | 2 | 6 |
| HTTP, and the control thread | 20 | 27 | 6 |
| Sending and receiving between nodes | | 16 | |
| Disks, reads and the rest | 14 | 20 | 12 |
| **All, in µs for a row** | **15 to 22** | **31** | **5.1 to 8.0** |
| The aim | 6 | | 3 |

With a hundredth of the rows, one node still used 0.3 cores, and three nodes 0.8. That is the look-ups and what every
epoch costs. So one more row takes about 10 to 15 µs on one node, and 17 on three.

**A look-up takes 3.6 to 5.8 ms of CPU on three nodes.** At the target, 20,000 of them would take 70 cores or more, and
the 200,000 rows beside them 4. A busier node would share more of its wake-ups, which we did not measure. A look-up is
about 15 questions, and each passes a control thread up to four times. The answers themselves are a twentieth of the
profile. That is the next bottleneck, and it lies in how a node carries a question.

We had guessed that a backfill waits for its closes. But the workers were running or ready to run for nine tenths of it,
so overlapping its slices has little to gain, and was not built. `load` itself takes 4 µs for an event, in both passes
together.

## Where the bytes go

Live allocations were sampled, before the changes. That misses the rings' large columns, which are mapped, and whose
vertices alone take over 40 bytes a link. Cells are bytes for each link.

| | In the steady state | At the first load's peak |
|---|--:|--:|
| Pairs and lapses | 40 | 36 |
| Text ids | 32 | 23 |
| Degrees and kinds | 34 | 19 |
| The hash indexes of those and of the directory | 47 | 38 |
| The rings' slots and directory | 55 | 50 |
| New ids that wait for the close | | 142 |
| Parts | 3 | 79 |
| History, undo logs, checkpoints and messages | 97 | 91 |
| **Live, without those columns** | **308** | **478** |
| Resident | 880 | |

So over half of the 880 is memory that the first load has freed, which [a node keeps](node-memory.md) while it has
plenty. The aim of 150 is out of reach while an account has an entry in each of three tables besides its vertex.

## What changed

| Change | Gain |
|---|---|
| **A new id enters the register at once.** Its entry says in which epoch it began. After a contest, the new ids of that neighbourhood leave and enter again in order. This replaces a second table with a string for each id, and takes the entering out of the time after the close. | The node's peak, which the first load sets, fell by 8, 12 and 16% on three seeds. |
| **Rows go to their registrars in parcels,** and are read in place. Rows of one event hash and find their first id once. | With the change above, a backfill took 40.5 s of CPU in place of 42.0. Its peak did not change. |
| **One question gives a ring's flags, kinds and muting.** An id that the request gave is not read back from its page. Codes are checked beside the last round, and not before the first. | 4.8, 4.6 and 5.1 ms for a look-up, in place of 4.7, 5.3 and 5.8. |
| Lapses and counts of cut links are fetched 64 at a time, and a table's log is written once for each batch. | Finding a key fell from 2.8% of the profile to 1.6. |
| A time is parsed with no copy, and an id's colon is found by `memchr`. | Not measured. Each had about 1% of a backfill. |

Together, without the last, steady rows took 0, 5 and 6% less CPU on three seeds.

| Not built | Why, by argument |
|---|---|
| No entry for a degree of one, which would save a tenth of the memory | An absent entry could then mean none or one, and a limit must be exact. |
| A sorted list in place of the heap of lapses, for under 1% | The sort would lengthen a step that already reads all the pairs. |
| A rarer survey while there is no limit | It prices the first limit before that is acknowledged. |

## The prices

The tests of the reserves only repeated the prices. [`measured.rs`](../crates/fraud/tests/fraud/measured.rs) now holds
15 epochs to the peaks that [`measure.py`](../experiments/memory-prices/measure.py) saw with 2M links. One did not fit.
A lapse of pairs with text ids took 969 to 1,034 bytes a link, in the old build and the new, against 830 reserved and
160 allowed for buffers. So an unused id now costs 230 bytes, where it cost 175. No price was lowered.
