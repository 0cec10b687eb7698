# Fewer cache misses on the way to a link's end

**The rings job.** Tables that are searched in one cache line, and true prefetches, took 28% off the job's CPU for
`payments` and 12% for `identity`.

## The problem

Profiles showed the job mostly waiting for memory: an end was about ten dependent reads away. It already fetched ahead,
but with ordinary reads, which hold up the instructions behind them. Those reached neither a hub's parts, which were in
a B-tree, nor anything that a merge needs.

## Each change by itself

```sh
MIMALLOC_PURGE_DELAY=-1 cargo run --release --example measure -- SHAPE 0.01 20 4 1 600 SEED
```

These are the median µs of CPU for a change, with seeds 1, 2 and 3. Each row adds to the one before. The five builds ran
at the same time, on four cores of a busy virtual machine. They had no link-time optimisation, and the job was one unit
of code generation. Every digest was right. They are of the job alone, and have not been repeated on a quiet machine.

| | `payments` | Gain | `identity` | Gain |
|---|---|--:|---|--:|
| Before | 7.3, 7.1, 6.9 | | 6.7, 6.3, 6.7 | |
| A block's index in one line, and a hub's parts in sorted pages | 7.0, 6.7, 6.4 | 6% | 6.6, 6.1, 6.4 | 3% |
| True prefetches for applying, compacting and probing | 5.8, 4.8, 5.1 | 22% | 6.3, 5.7, 5.7 | 7% |
| The same table and prefetches for all keyed state | **5.4, 5.1, 4.9** | 2% | **6.0, 5.8, 5.6** | 2% |
| Not kept: no cached summary for a segment of weight 8 or less | 5.6, 4.9, 4.7 | 1% | 5.8, 5.7, 5.4 | 3% |

The last two gains are within the noise. Loading gained nothing clear. The prefetch instruction comes from the crate
`branches`, so it needs no unsafe code here. We wrote the table, because `hashbrown` cannot be asked to prefetch.

## The awkward shapes

We ran 37 shapes at scale 0.001 for 16 epochs, with three seeds, before and after. The two builds shared one core,
because on two cores their ratio varied by a third or more from noise alone. For 34 shapes the median epoch took from
0.69 to 1.07 times the CPU. A whole run, with its load and its check, took at most 1.06 times as much for any shape.

| Slower by over a tenth | At scale 0.001 | In a longer run |
|---|--:|---|
| `hot-spot` | 1.13 | 1.3 µs a change in both, at scale 0.004 |
| `path` | 1.15 | 0.78 to 0.99 times the CPU, at scale 0.002 |
| `late-graph` | 1.15 | Not repeated. Nearly all its epochs are empty. |

## What failed, and what is left

- **`cliques` became 30 to 45% slower at first.** A block with many messages is read whole, and then nothing in it is
  prefetched. That reading left out the hubs' pages, and in this shape every account is a hub. With them it is level.
- **The prototype kept a hub's parts in one sorted array.** We did not take that. A hub that has lost its links can
  have tens of thousands of parts in one block, and rejoining them would take quadratic time. Pages of 16 cost one more
  step of prefetching.
- **Tiny segments without a cached summary** ([the patch](../experiments/rings/tiny-segments.patch)) gained too little,
  and leave more to do after the close. A merge still takes five kinds of message, and we did not try to shorten it.
- **Gathering early changes** into fewer steps was not tried here. Feeding the job 4 batches an epoch instead of 20 had
  measured 19% off, but work that is held back falls nearer to the close.
