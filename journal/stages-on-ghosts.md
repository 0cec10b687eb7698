# The stages and their memory, on ghosts

**The rings job.** The stages read only the accounts whose ring has changed, and look for the rest of a ring when an
alert needs it. A load now reserves for its close, and a high cost for each byte holds only for the input that showed
it.

[Ghosts](shipping-ghosts.md) replaced segments under [the stages](stages-around-the-rings.md). Every alert, count and
digest had to stay the same, whatever the layout, with no more rounds.

## The problem for alerts

Segments listed every open segment in every epoch, since they solved them all afresh. The stage after solving relied on
that: a ring that was not listed lay whole on one worker. Ghosts keep open trees from epoch to epoch, so an unchanged
ring can be on many workers, and none of them hears of it. Two alerts still need all of such a ring: when a flag changes
in it, and when it swaps some accounts for as many others and keeps its name.

| Option | Verdict |
|---|---|
| List every open tree in every epoch | Argued only. It is two messages for each of 6M to 10M open trees, where the epoch has 0.2M rows. |
| The top repeats its verdicts for each ring that was touched | Argued only. It does not cover a flag, which the top never hears of. It would also trust a sum of hashes to show a swap. |
| Ask every worker | Argued only. A million new flags would be half a billion messages on 512 workers. |
| **The keeper counts, and follows a trail to what is missing** | Built. |

The contract is now one sentence: **an account whose ring has another name or size is in a part.** Holders say how many
accounts they have in parts. If a ring has an alert and those fall short of its size, the others are its *rest*, which
was in a ring of the same name and size. The keeper is the owner of the ring's name, and the name is an account. So it
knows a home in the ring, and no message needs a handle. That home asks the top for the other labels, unless the ring is
whole there. A ring as large as an eighth of a worker is scanned on every worker instead. All this runs within round 1.
The special case for a quiet ring on one worker is gone.

The plan doubted two parts of different old rings that both stay in one new ring. That cannot happen, since a small ring
never continues a giant. The stage does not depend on it either: it needs only that one old ring stays in one new ring.

A flagged giant that sheds an account lists its 1,000 smallest, so it does that in nearly every epoch. Each worker keeps
a sorted list of the giant's small accounts, and follows it through the journal's slots and the parts that join. The
bound that spares each worker a whole list used the smallest account of each segment. A giant is now one part on a
worker, so the sample comes from that list, and is sent only for a flagged ring.

## Which links connect

A changed link is read where it lies, with its sum, so it reaches its keeper in two hops where it took three. A pair
that only a row names takes one more hop in half of the cases, since its link may lie at the larger account's home. A
muted account's home passes the news to its ghosts. An id is unused when its home has no end and no ghost, which the
home knows by itself.

The survey can no longer see an account's degree, since its links are on several workers. A hash decides which end keeps
a link, so about as many lie elsewhere as lead from the home to ghosts. A hub's degree is taken to be its ends here
times the shards. That is no fair sample, because a crowded shard gets no new accounts, so it is allowed an error of a
third. A worker that has 2,048 of a hub's links, and cannot tell it from one near its limit, asks the owner as the epoch
opens. Under a limit of 100 nobody ever asks.

## What an epoch takes

[`measure.py`](../experiments/memory-prices/measure.py) sends one large epoch to one node of four workers, which gives
free memory back at once. Cells are the bytes for each link by which the node grew, before the close and at its peak.
They are single runs on a busy machine. A small run has more of the fixed buffers in it.

| Epoch | Segments, 0.5M links | Ghosts, 0.5M | Ghosts, 2M | Ghosts, 8M |
|---|--:|--:|--:|--:|
| The first, of separate pairs | 309, 443 | 217, 529 | 153, 405 | 99, 268 |
| The first, a star | 293, 330 | 155, 359 | 92, 221 | 71, 149 |
| The first, ten links for each customer | 225, 297 | 205, 323 | 137, 173 | 81, 83 |
| New pairs, later | 165, 384 | 196, 790 | 50, 425 | 72, 466 |
| A new account for each old pair | 179, 1,180 | 145, 566 | 46, 350 | 48, 398 |
| The same, flagged | 319, 1,989 | 163, 1,186 | 110, 1,109 | |
| Old pairs joined in a tree | 288, 906 | 351, 799 | 235, 593 | |
| Pairs removed | 258, 282 | 148, 522 | 122, 451 | |
| The same, flagged | 286, 1,244 | 138, 1,513 | 131, 1,492 | |
| Devices of three links cut | 0, 462 | 0, 559 | 0, 443 | |
| The same, flagged | 3, 962 | 0, 1,273 | 0, 1,166 | |
| Those devices released | 0, 948 | 0, 358 | 0, 285 | |
| The same, flagged | 0, 1,072 | 0, 499 | 0, 463 | |
| A chain across workers, released | | | 0, 472 | |
| Pairs that lapse | 0, 298 | 0, 308 | 0, 333 | |
| The same, with text ids | 3, 622 | 2, 896 | 0, 797 | |

**We expected every price to fall, and only those of joining did.** Leaving a ring costs more than it did, for its
journal and for the comparison that makes the parts.

**A load was not priced at all.** The engine allows a close to multiply an epoch's growth by 1.5 to 1.75. Ghosts stage a
load in 22 bytes for each end, and build all the state after the close. On 16 real machines a node had grown by 0.8 GiB
at the close and by 3.3 at its peak. Here, 8M new pairs had a forecast of 163 bytes each, and took 466.

| Price, in bytes | Before | Now |
|---|--:|--:|
| A new account in epoch 0, or later | 0 | 80, or 180 |
| On top, if it is linked to an old one | 600 to 1,300 | 250 |
| [A first load's link to a blindly placed account](bugs/a-first-load-of-many-merchants-outgrows-the-forecast.md) | 0 | 400, until there were no such links |
| An old ring that is joined to another | 750 | 300 |
| A released link, and its account | 300, and 700 to 1,400 | 150, and 450 |
| A cut link | 170 | 200 |
| An unused text id | 125 | 175 |

The 80 is what loads took beyond 1.5 times their growth: 66 for each account of `payments`, 70 for `ordinary`, and 86 on
the real machines, which keep their free memory. A first fit gave 150 for an account and 50 for a link. It was of the
runs of 2M links, and mostly measured fixed buffers. It would have refused the target's load on 16 machines.

## A forecast of four times the need

[A real load](cheaper-replicas-on-machines.md) was refused by a forecast of 18.5 GiB for a node that used 4.3. We have
no samples of that forecast, but a load of `ordinary` at scale 0.03 showed the like on one node: 9.7 GB, for a peak of
1.5. That is over 40 bytes for each byte of input before the close. The first measurements of an epoch are of a few rows
and many buffers, so they find the highest expansion. It then fell by only 3% at each measurement, and was applied to
all the input that had come meanwhile.

The slow fall is there because rows that an operator has taken in may not have reached their size. It now holds only for
the bytes that it was measured on, and later bytes count as the usual 16. The guess of a process that has restarted
still holds for all its input. The same load then had a forecast of 3.9 GB, which is the usual price of input that the
workers have yet to read. Such a batch waits in the node.

The seeded mixes of all inputs then took a node of 1 GiB to 615 MiB at most, over four seeds.

## The cost of a team's row

These are single runs of `bench --shape team --scale 0.003 --rate 100 --workers 4` on one node, in the `quick` profile,
on a busy machine. They count the node's CPU from epoch 4 to 23, for each row sent. So they include the lapses, the
alerts and the look-ups.

| | Segments | Ghosts |
|---|--:|--:|
| CPU for a row, µs | 25.4 | 16.9 |
| Latency at p50, ms | 352 | 164 |

**The aim of 6 µs is missed,** and no one cost is left to remove. No function of the project has 2% of the profile.

| Share of the node's CPU | % |
|---|--:|
| The stages after the close, of which making the parts is a third | 16 |
| The rest of the rings: links, repairs, the top and the journal | 17 |
| Sightings and lapses, ahead of the close | 7 |
| The survey | 2 |
| Naming ids, and the exchange | 6 |
| Saving, of which compressing is over half | 13 |
| HTTP and parsing | 11 |
| The control thread | 9 |
| Answering look-ups and alerts | 7 |
| Disks, and the rest | 12 |

The workers alone take 8 µs. We then made three small changes. The survey counts cut links without reading their sums,
every flagged giant gets a list, and a part's place is found without a table. Each had 1 to 2% to gain, which is within
the noise of these runs. Next would be to compare the journal once for both the parts and the feed, and to tell a holder
of a flag only when its ring has changed.
