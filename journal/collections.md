# Collections: traces in keyed state, and one epoch at a time

**Progress and the engine.** Sum every epoch's changes in place, in keyed state, and let only aggregates wait for a
frontier.

## The problem

Outside the rings job, removals were the author's problem. `cycles` solved each epoch afresh, and took 2.7 s for 150
changes among 500,000 payments. `Stream::reduce` was right under removals, but read all of a key's values for each
change, and shared nothing with a `join`.

## Where the traces live

| Option | For | Against |
|---|---|---|
| The batches, cursors and tactics of `differential-dataflow`, under a spine of ours | An earlier prototype matched its speed | In that prototype, a checkpoint after a major merge was 74 to 96% new bytes. Rollback would need code of its own, and each depth of loop is another type. |
| **A hash map from key to sorted entries, in keyed state** | Increments, rollback and placement exist already. Nothing is merged later. | A cache miss for each key, and an allocation for each key that has several entries |

Only the second was built inside the engine. It was then measured against stock differential, which stands in for the
first: [the figures](earlier-figures.md#collections-beside-differential-dataflow). Epochs of the three graph jobs
take a third to a fifth of the time. We did not measure how much of that each choice below gains by itself.

- **Epochs run one at a time,** so an entry needs no epoch, and changes cancel as they are added. After 60 epochs of
  churn, a checkpoint is at most 1% larger than that of a job that was given their sum. Taking `run_epochs_singly` out
  fails five tests. The price is that a backlog is not pipelined.
- **Indexes and joins wait for no frontier.** A join is bilinear, so the order of changes does not matter. A loop of a
  join and a `min` then has one wait for the cluster in each iteration. The price is that functions see rows that later
  cancel.
- **A reduce reads values lazily,** and visits a key again only for the entries that it reached. That makes `min` cheap
  on a busy key.
- **The iterations of all loops share one `u64`.** A type for each depth would save 8 bytes an entry outside loops. But
  authors' functions would all be generic, and no dataflow could be put together at run time.

## Trials

These ran on 1M nodes and 2M edges, with four threads on a busy machine, three runs each and alternately. So compare CPU
time.

| Change | Job | User CPU, s | Peak memory, MiB |
|---|---|---|---|
| Outside loops, `distinct` keeps one count for each row, and not two traces | Distances | 4.7–5.1 to 3.6–4.0 | 625 to 470 |
| The same | Components | 8.4–9.3 to 7.1–7.3 | 820 to 663 |
| Name strongly connected components from the loop that trims them | Cycles | 30.9–35.3 to 27.0–29.9 | 1,602 to 1,565 |

The first comparison with differential ran on that busy machine with 200,000 nodes, and showed distances 5 to 7 times
faster. The idle machine showed 3.2 times with 1M, so the first figure is not to be trusted.

On three node processes that shared four busy cores, we gave the released programs and the new ones 500,000 payments,
and then seven epochs of 150 changes. The new ones had assertions on. This is one run each, timed from the upload to the
end of the feed, and all feeds were equal. In the skewed graph, one account makes 40% of the payments.

| Job | Load, released to new, ms | Median epoch, released to new, ms |
|---|---|---|
| `cycles`, random | 3,808 to 2,664 | 2,656 to 206 |
| `cycles`, skewed | 1,097 to 4,779 | 1,383 to 410 |
| `hops`, skewed | 1,253 to 984 | 198 to 34 |

There, an export of 209,000 rows took 45 ms, and a look-up by key 2 to 4 ms.

## A join's pending batches

A profile of the join's load had a quarter of its time in subtracting the other side's pending changes. That searched
every pending batch for each key. The batches of one time are now merged first. These are three alternate runs each,
with four threads on a busy machine.

| Change | User CPU, s |
|---|---|
| Merge pending batches | 11.1–13.6 to 7.9–9.2 |
| `sum` sorts rows before it splits them into digits, and a trace changes a count in place | 8.9–9.7 to 7.3–7.9 |

On 8 idle cores, the two together took the load from 1,297, 1,112 and 1,131 ms to 923, 852 and 838. Differential took
453 to 631 there. Distances did not change: 384 to 449 ms and 485 to 551 MiB, against 238 to 408 ms and 425 MiB.

## On many machines

One machine cannot say whether components and distances on 50M edges are twice as fast as differential at p99, once each
wait crosses a network. `scripts/collections-bench.py` asks that of 16. Our time includes sending the changes and making
them durable, and differential has no client or disk.

One rehearsal had all 16 processes of four workers on 32 cores of a busy host, with 50M edges and 16 to 28 epochs of
10,000 changes. The digests agreed. Cells are ours / theirs, and say little about real machines.

| Job | Load, s | Median epoch, ms | Worst epoch, ms |
|---|--:|--:|--:|
| Components | 30.2 / 11.9 | 387 / 293 | 513 / 544 |
| Distances | 9.4 / 4.6 | 278 / 359 | 441 / 1,269 |

We then ran it once on 16 real machines. Ours / theirs at p99 was 420 / 783 ms for components, over 103 and 68 epochs,
and 702 / 1,424 ms for distances, over 82 and 46. With so few epochs, p99 is the worst or the next. Our loads were
slower: 13.4 / 11.0 s and 10.7 / 5.8 s, of which the upload was 3.4 and 4.4 s.

## Misses

- The aim was at most 1.25 times differential's time and memory. The join's load takes 1.7 to 1.9 times as long.
  Distances are at the limit: 1.15 to 1.3 times the memory, and 1.0 to 1.65 times as long to load. The graph functions
  call `distinct` on their edges, which differential's do not.
- The aim for `cycles` was an epoch in a thirtieth of the load. In one process it is an 86th. On the three nodes above
  it was a 13th. The likely cause is a round trip for each iteration of each inner loop, but we have not traced it.
- Differential's PageRank was cut off on the idle machine, where the run had too little time left. With 20,000 nodes on
  the busy one, the digests agreed, and one run gave 1.9 s an epoch for ours and 3.3 s for theirs.
- On 16 real machines the aim was half of differential's p99. Distances just met it, and components took 0.54 of it.

## Old data folders

The released `hops` and `cycles` kept enough to tell their inputs and their outputs. So the new builds drain those
states in their first epoch, and subtract the old output from that epoch's feed. Digests then agree, and a plain
`upgrade` passes its trial. We guessed that states which were always empty could be left out. Checkpoints name them too,
so `cycles` was refused until it declared five of them.

## Not built: rebuilding after a change of logic

`change-job` would restore indexes that the old functions made, so it is
[refused](bugs/a-job-change-kept-stale-collections.md). The list of states is saved and checked, but a changed function
cannot be seen. The way out would be to keep each input's sums, to put the build's hash in the names of all other
states, and to fill those again from the inputs after a handover. That would make every upgrade cost a load, and an
operator that reads `changes` would be sent every row again.
