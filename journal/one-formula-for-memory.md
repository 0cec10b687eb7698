# One formula for memory

**The real machine.** The job prices what an epoch can reach with one formula, a floor is priced when it is offered,
and each batch says whether it adds, lapses, reworks or frees.

## The problem

A lone node refused sightings and keyed links at about a third of its budget, and plain links at 63%. Keys are the cure
for repeated rows, so this blocked it. A full cluster also refused the removals that would empty it.

## Our wrong guess

We took the old prices for timid. They were about right. These are shares of a lone node of 1 GiB, at the first lasting
refusal and then at the peak, when every link went in one epoch.

| Separate pairs | Old forecast | With no reserve |
|---|--:|--:|
| Sightings | 32%, and 58% | 57%, and a halt |
| Sightings, text ids | 25%, and 62% | 57%, and 108% |
| Keyed links | 29%, and 61% | 57%, and 95% |
| Keyed links, text ids | 24%, and 63% | 57%, and 113% |

So no price could reach 55%. Either that epoch had to get cheaper, or it must not happen.

A heap profile of such epochs found no one table to blame. A floor over pairs had, in bytes for each link: 182 in the
journal, 126 in its sealing, 75 in the lists of removed keys and 70 for freeing accounts, against 150 that the keys gave
back. With text ids, the parts of the stage after solving took 526 more. To halve that means rewriting a dozen tables
that answers depend on, so we left them.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A floor | It is priced when offered, by a sample of 256 versions on each worker. Deleted keys under it are forgotten in turn, and cost it nothing. | Room for it at all times is the bug. To spread it over epochs, argued only: the digests must not depend on memory, so every large truncation would have partial answers, even with memory to spare. |
| A lapse | Steps of about one in 25, which keep their size as the sightings dwindle. Keys with an `until` take the same steps. | Steps of an eighth gave 37 to 58%, and of a twentieth 54 to 63%. Steps of a twentieth of what is left took up to 126 epochs. |
| History of the earlier steps | A sixteenth of their peak | 150 bytes a sighting was more than a dense graph's whole state. |
| A date such as 2099 | It is no step until it is 20 years away, and the limit waits before it. | As one instant, it turned the limit off. |
| What a batch can do | Each row says so as it is parsed, on any node. | The job can tell only where it has workers, so a spare would have taken a floor unpriced. |
| A floor in a deep ring | Each link that it removes may move 64 accounts. | Two for each link [halted the job](bugs/a-floor-split-a-long-ring-and-halted-the-job.md). |
| How other nodes learn of a floor | It commits alone. They price every key until their workers have heard it. | A count of keyed rows sent to every worker is a message for each worker and batch. |
| A reserve and the buffers of a restore | The greater of the two | Their sum counted the buffers twice, since prices are peaks. |

Every state that the old forecast admitted still has room for a floor over all its keys. The new refusal of a floor is
met only where input used to be refused.

## The formula

`Work::bytes` is now a sum of counts times prices, with one bound: no more accounts move than there are. It had 24
inputs and eight terms that corrected each other. Each end of an awaited link is priced once, as new or as joined. These
are bytes for each link, from `measure.py` and `tests/fraud/measured.rs`, which has 28 cases.

| Epoch | Peak | Forecast |
|---|--:|--:|
| A star lapses | 157 | 339 |
| Pairs lapse; with text ids; all flagged | 300; 972; 1,648 | 469; 1,009; 1,809 |
| A floor over pairs; with text ids | 391; 883 | 669; 1,209 |
| A star is cut; flagged | 345; 607 | 569; 839 |
| Devices are released | 378 | 572 |
| Pairs are removed | 417 | 647 |
| Pairs get keys | 611 | 1,484 |

The forecast is above every peak, by 1.04 to 2.5 times.

## What it gains

`experiments/memory-prices/shares.py` fills a lone node of 1 GiB until a batch stays refused for 25 epochs. Cells are
the share of the budget in use then, with numeric and with text ids, in one run each on a very busy machine. Merchants
are 50,000, with three links for each customer.

| Input | Before | Now | Highest peak as all then go |
|---|--:|--:|--:|
| Links | 63, 63 | 63, 63 | 77 |
| Keyed links, pairs | 29, 24 | 63, 63 | 78 |
| Keyed links, merchants | 29, 27 | 63, 63 | 72 |
| Sightings over a year, pairs | 44, 40 | 63, 63 | 87 |
| Sightings over a year, merchants | 33, 29 | 62, 56 | 75 |
| Sightings until 2102, merchants | 31, 27 | 62, 55 | |
| Sightings of one midnight, pairs | 32, 25 | 38, 29 | 73 |

The node took 1.48M keyed pairs where it had taken 0.53M. It could then be emptied with no more memory, but a floor
fitted only after 88 to 100% of the keys had been deleted, since deleted keys keep their memory. A catch-up takes 50 to
92 epochs, where it took under 20.

On three nodes of 320 MiB, with heavy reads and a failure, eight seeded mixes of all inputs and the 39 shapes of
`generate` peaked at 287 MiB at most. `bench --shape team --scale 0.002` loads on one node of 5.4 GiB, and 8 GiB used to
refuse it.

## One price for all rework

The plan was a single price for each link in reach. It must be 1,650 bytes, for flagged pairs, which is 10 times a
star's lapse and 5 times its cut. `experiments/one-price-for-rework.patch` has it. Sightings over a year were then
refused at 51% with pairs, and at 37 and 39% with merchants. Those of one midnight were refused at 19%. So a link and an
account have a price each.

## What is left

- **Sightings of one instant.** Their epoch cannot be split and stay exact.
- **A deep ring that is no chain,** such as a ladder, can move more accounts than its lost links are priced for. Only
  [chains](bugs/links-that-left-a-chain-outgrew-their-price.md) and floors are priced for pieces. The shares above were
  measured before that, and graphs with many accounts of two links now reach less.
- **Ignoring a busy account does not free memory.** Cutting a star left 176 bytes more for each link, on a state of 85,
  as records, counts and sums. So a cluster that it would not fit must refuse it. A cut link that needs no record would
  change what is stored.
- **The census is not sent between nodes,** so spares and recovering nodes still refuse rows that rework. Nor are the
  survey and the vetting deleted. Without them, a row of `ignored` would be priced as the busiest account, and one hub
  near its limit would stop all links.
- **Not tried:** pricing `set-time-back`, or a limit that is pinned to a later epoch; exact degrees for a hub near its
  limit; the growth of a manual epoch; and batches that come at once under a limit. The script for a graph that arrives
  in many epochs passed in its one run, but it varies.
- **A first epoch of sightings** is priced at about 1.6 KB each for `team`, which peaks at 650. The rest is for the
  lapses and releases that may follow before any limit on the time is in force.
