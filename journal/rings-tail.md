# The rings job's slow epochs

**The rings job.** Dissolve a ring in three hops, send a loss straight to one piece, and hurry deep losses after the
close.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

The tail had five separate causes; with them gone, one machine of 32 cores holds the full load within 300 ms, and what
is left is large pieces that come late.

## The problem

At scale 1 on one machine, p99 was 374 ms for `payments` and 519 for `identity`, the first 25 epochs were the slowest,
and we did not know why. On 64 machines `identity` had a p50 of 261 ms and a worst of 1,146, and one epoch in three had
a flood.

We had the `hops` example print what kinds of message each hop carried, and the size of each large piece
([the patch](../experiments/rings/trace-hops.patch), applied at `9c71857`). Hops are counts, so a busy machine does not
spoil them.

## What we found

1. **Full pages.** Each worker keeps its members of a ring in pages, and loading left every page quite full. So nearly
   every arrival split one, and shifted a directory of 1.6 MB. That is after the close, and it fades as pages get split.
   Solving took 20 of the 28 ms of a `payments` epoch at scale 0.125. Pages are now left seven eighths full.
2. **The allocator** gave memory back every second, and the next epoch faulted it in again. See
   [rings-state](rings-state.md#giving-memory-back).
3. **A ring was dissolved a hop a level,** 10 to 25 hops, though its home knows every worker that has members. It now
   takes three. A piece that had offers from two rings used to leave a flood; now it has the lighter dissolved too.
4. **Wide losses started new pieces,** which then had to unite, so facts were forwarded several times, for 5 to 8 hops
   after the last account fell. Now all report to the origin. A worker's own count is a fair sample of a piece's size,
   so it knows when to stop without asking. And each lost account had first made an offer to its lost parent, which
   doubled the facts.
5. **A wait to name the rings,** and all the solving, came after the close. See
   [rings-waiting](rings-waiting.md#three-waits-to-two) and [early-cut-off](early-cut-off.md).

## Deep losses

That left losses that walk 25 or 30 hops, down a thin path and then through a group of thousands that hangs from it.
`hops identity 0.08 80 16 20 205`, after cause 3 was fixed; each row adds to the one before, but for those that start
with dots, which are alternatives to the row below.

| After the close | Epochs of 80 with over 22 hops of loosening | Worst, in all | Bytes a change, p50 |
|---|--:|--:|--:|
| Nothing special | 27 | 39 | 85 |
| … a loss over 4 deep dissolves its ring, if that is light | 14 | 39 | 100 |
| The same, over 6 deep | 14 | 39 | 89 |
| All report to the origin (4), and the initial graph's chains get shortcuts | 10 | 36 | 87 |
| … over 5 deep, an orphan does not look for another parent | 7 | 31 | 87 |
| The same, over 8 deep | 8 | 31 | 87 |

We took a depth of 6 for both rules. They apply only after the close, since before it work matters and hops do not.

**We were too eager at first.** Rings of up to 130,000 could be dissolved, and the `identity-stringy` workload, whose
largest ring has 40,000, went from 43 ms of CPU an epoch to 271. With a limit of 16,000 it is 45.

## In all

| `hops`, 16 nodes, 6% of changes at the close: p50 / p99 | Before (`47c9881`) | After (`9c71857`) |
|---|--:|--:|
| `identity` 0.08, 80 epochs, seed 221 | 21 / 55 | 18 / 33 |
| `payments` 0.02, 200 epochs, seed 222 | 13 / 15 | 11 / 13 |

At scale 1 no `identity` epoch of 70 had a flood. [The benchmarks](runs.md#on-one-machine) have the times.
At scale 0.25, run alternately, the median fell to between a half and a third, and the worst epoch by 29% to 65%;
loading became slower. We timed the changes only together.

## What is left

- **Large pieces.** At scale 1, a group of 25,000 to 100,000 accounts is cut off or joined in 39 `identity` epochs of
  70, and in 19 that was in the late part. We rewrote the solver for them, with an index and no sort of the tree's
  links. It takes 0.5 to 0.8 µs an account, on one worker, and such an epoch took up to 334 ms after the close. Next we
  would keep such a group's tree, and only shift its ranks and change its label, which every worker could do at once.
  (We [did something else](large-pieces.md).)
- **The first three epochs** after a load have no last call, and are now the slowest.
- **Uniting a new chain** takes about 13 hops, which is now the median. Shortening the paths by which pieces forward
  would cost about three times the messages; we did not build it.
- **Solving's CPU time is flat:** no function has over 11% of it, and most of it is cache misses.
