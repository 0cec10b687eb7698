# Winning back the large reads

**The rings job.** One scan serves many pages of members, and an export reads each page of texts once for many ids.
Members are quicker than in 0.5 again. An export and the largest rings have more than halved, and still take more CPU.

## The causes

These are from profiles of three nodes with 24 workers and 8M links between text ids.

| Read | Cause | Change |
|---|---|---|
| Members | [Each page scanned every shard](history-of-ghosts.md). | A scan finds 64 pages' worth, up to 32,768 members, and a worker keeps four such lists. They stay behind when its state is rolled back. |
| The largest rings | Every tree went through the code that follows a chain and keeps its place. | Trees are read in order, and chains that meet in a giant's alias go on as one. |
| An export | We had blamed the shards, but they had under 3% of it. Texts are on the disk since 0.6, and each of 12M ids read, checked, copied and searched a page of 4 KiB. | A step asks for each id once, and a worker reads each page once for it. Steps grow with the node's budget, from 2 to 16 MiB, and two are on their way. |

## What each gained

These are `quick` builds on four busy cores, with seed 973313. Cells are the nodes' ms of CPU, since the clock was
noisy. Each row was one run, and every answer had the hash that 0.5's had.

| | Members | The largest rings | An export |
|---|--:|--:|--:|
| 0.5 | 1,200 to 1,700 | 100 to 160 | 9,200 to 10,500 |
| Before | 7,900 | 230 to 260 | 41,000 |
| Reading ahead from the second page on | 1,800 | | |
| Reading ahead from the first | 1,330 | | |
| Closed trees read in order | | 160 to 210 | |
| No places for the open ones either | | 100 to 120 | |
| Each id and each page once in a step of 2 MiB | | | 18,000 to 22,000 |
| Steps of 4 MiB, and of 8 | | | 15,500 and 13,500 |
| Steps of 16 MiB, which join several parts | | | 10,600 |

Members and exports then came to follow one chain for each run of slots with one tree. That was not timed by itself.

## Beside 0.5

`scripts/large-reads.py --seed 61877` ran release builds in turn, three times each, on 32 quiet cores. A run reads three
rings, and lists the largest three times. Cells are each run's median / worst, in ms.

| | 0.5 | Now |
|---|---|---|
| A ring's 291,000 members | 1,013 / 1,482; 792 / 1,141; 904 / 1,251 | 663 / 714; 596 / 642; 499 / 527 |
| The 100 largest rings | 39 / 44; 45 / 45; 37 / 44 | **59 / 61; 65 / 70; 47 / 68** |
| An export of 6M rows | 4,260; 3,611; 4,273 | 3,155; 3,023; 2,622 |
| Its CPU | 11,065; 9,797; 11,236 | 13,360; 12,819; 11,017 |

The same runs timed some awkward shapes, with `scripts/scorecard.py --shapes SHAPE --scale 0.02 --epochs 15 --epoch-ms
500`. Those show other work than this entry's. Only the first four fitted in 0.5's runs.

| Median / worst, ms | 0.5 | Now |
|---|---|---|
| `ladder-storm` | 94 / 157; 129 / 191; 90 / 169 | 70 / 76; 74 / 84; 70 / 75 |
| `shuffle` | 76 / 91; 82 / 91; 69 / 77 | **171 / 242; 174 / 220; 143 / 207** |
| `late-graph` | 160 / 1,653; 360 / 1,644; 93 / 1,417 | 255 / 1,097; 211 / 1,133; 60 / 892 |
| `join` | 53 / 56; 57 / 63; 51 / 55 | 50 / 53; 52 / 56; 47 / 53 |
| `path-storm` | | 50 / 58; 57 / 59; 52 / 58 |
| `deep-tree` | | 45 / 61, in one run |

## A later bound

Those steps [could take four times their bytes](bugs/exports-overshot-their-steps.md), so they now have under a third as
many ids of this length. **The table above is from before that.** These are one run each, on the four busy cores.

| Steps sized for | An export, ms | Its CPU | Eight exports of the longest ids add |
|---|--:|--:|--:|
| The longest id so far | 4,300 to 5,100 | 10,600 | 812 MiB |
| Half of the greatest length | 3,800 | 12,400 | 576 MiB |
| The greatest length, which we chose | 6,000, beside another test | 15,400 | 470 MiB |
| Release 0.5 | 4,800 | 8,100 | |

Workers that cut their answers at a number of bytes would allow the large steps again.

## What stands in the way

- **The largest rings take 1.5 times as long as in 0.5,** and a quarter more CPU. A page still reads every tree, and
  follows each open one to its verdict. An index by size would cost every epoch something.
- **An export gains only while ids of one step share pages.** They do if accounts were given their slots in about the
  order in which they came. A node with a budget of 2 GiB has the smallest steps, and takes twice the CPU of 0.5. We
  expect the same of one load that is far larger than a step, and have not timed it.
- **A ring with few members on each worker still costs one scan of every shard.** With the smallest ring that we read,
  that made the first reading 447 ms against 344, before the last change above.

**A wrong measurement:** we first read one ring three times, and took the median. The later readings needed no scan at
all. The script now reads three rings once each.

## What it costs

A worker keeps up to 1 MiB of members. An export or a feed of text ids holds about four steps. That is at most a 32nd of
a large budget for all eight exports, and one more step of 2 MiB each on a small one.
