# Placing a load for ghosts

**The rings job.** A load holds its rows back, chooses every new account's home by a search among the owners, and then
sends the rows on their usual way.

## The problem

A new account takes its first neighbour's home. In a graph that arrives all at once and in no order, most accounts have
no neighbour yet, so a small ring is born in several places. With random homes, [the experiment](fresh-rings.md) needed
17 GB at the top, and ten times the bytes for each change. It hid that by having one thread place the initial graph,
which no machine has the memory for.

## The options

Only the last was built.

| Option | Argument |
|---|---|
| Let lazy moves mend it | In the experiment that took 300 epochs, and the top kept its memory. |
| Spread the smallest label for some rounds | A vertex sends on every link each time that its label falls, and nothing bounds a piece of an expander. |
| Contract random pairs, level by level | Sizes are exact, but every link is sent twice on each level. |
| **The [echo search](loading-by-sorting.md) of segments, for homes only** | Each end carries one message, and pieces have a bounded weight. |

It differs from the load of segments in these ways.

| Change | Why |
|---|---|
| Hubs are named while rows arrive, and take no part | Their links lie with their neighbours. So there are no parts or chains, and a star's owner collects a few thousand ends and not all. |
| Staged ends go to buckets by a hash, with no table | Once an owner stages, any account without a home is staged. The directory has no marks, and nothing is taken back. |
| Each owner deals its own pieces, as soon as it has one | A hash gives it a fair sample, so there is no dealer, no lots and no round for placing. |
| A piece goes to an old neighbour's shard, unless that is a sixteenth over the mean | A late epoch's new accounts mostly hang from old ones. |
| Only a vertex that comes before its neighbours starts a search | See below. |
| Rows go on at 262,144 for each worker and round | A barrier is the only flow control inside the loop. |

An owner stages after 1,024 new accounts in an empty graph, and after 65,536 or a 64th of its accounts in a large one.
The accounts before that are placed blindly, and anchor their neighbours. An empty graph
[no longer has any](bugs/a-first-load-of-many-merchants-outgrows-the-forecast.md).

## Measured

The test `a_load_places_accounts_about_as_well_as_one_thread_that_sees_the_whole_graph` ran with `LOAD_SCALE=0.005`, on
63 shards, with every account staged. Cells are open trees / ghosts for each 1,000 accounts. *One thread* is the
experiment's placement: it unites groups of up to 4,096 accounts, in a random order.

| Graph | One thread | Any vertex starts | **Only the first starts** | The same, with starts that grow by 1.5 and not 1.25 | By 2 |
|---|--:|--:|--:|--:|--:|
| `ordinary` 1 | 5.4 / 13.5 | 1.2 / 9.1 | 0.7 / 7.6 | 0.8 / 7.8 | 1.6 / 9.0 |
| 203 | 17.9 / 33.9 | 1.9 / 12.6 | 1.8 / 12.4 | 1.8 / 12.5 | 2.2 / 13.1 |
| 8101 | 18.7 / 27.4 | 6.1 / 10.5 | 4.3 / 8.5 | 4.6 / 9.2 | 4.9 / 10.0 |
| `payments` | 30 / 878 | 0.1 / 658 | 0.1 / 658 | 0.2 / 658 | 2.2 / 672 |
| `identity-skewed` | 5.3 / 11.5 | 17.3 / 24.2 | **7.0** / 12.5 | 11.6 / 18.8 | 17.6 / 27.5 |

The fullest shard had 2 to 10% over the mean of the vertices. One thread's had 28 to 74%, since it hashes its groups.
**On `identity-skewed` the search still leaves a third more open trees than one thread.**

The job alone ran once on each graph, with 16 workers on 8 threads of a busy machine and the system's allocator. Cells
are segments → ghosts, and include the generator. Every digest was right.

| Graph | Scale | CPU, s | Peak, GiB |
|---|--:|--:|--:|
| `ordinary` 8101 | 0.05 | 35 → 35 | 2.3 → 2.6 |
| `payments` | 0.05 | 90 → **115** | 2.9 → **4.5** |
| `identity-skewed` | 0.01 | 11 → 9 | 0.6 → 0.7 |
| `star` | 0.01 | 14 → 5 | 0.7 → 0.6 |
| `path` | 0.01 | 25 → 17 | 0.7 → 0.6 |
| `hub-loss` | 0.01 | 13 → 15 | 0.6 → 0.9 |

So a load is no quicker than it was, and `payments` is dearer. No function has over 6% of a profile. `late-graph` took
2.6 s after its close at scale 0.01, against 3.2.

One machine's share of scale 1 is scale 0.06 on four workers. It ran once, with mimalloc, and each step was timed by its
thread's CPU clock. Cells are CPU-seconds / the longest step in ms / the most MiB in use.

| Part | `ordinary` 8101 | `payments` |
|---|--:|--:|
| Staging, while the rows arrive | 7.3 / 73 / 1,005 | 18.8 / 71 / 2,331 |
| Sorting, and building vertices | 4.2 / 44 / 1,736 | 6.3 / 36 / 2,412 |
| The search, in 58 rounds | 6.7 / 36 / 1,775 | 22.6 / 48 / 2,340 |
| Writing homes | 4.1 / 20 / 2,072 | 5.2 / 17 / 2,656 |
| Storing the rows, in 17 and 56 rounds | 7.7 / 80 / 2,539 | 26.2 / 93 / 3,321 |
| The repair | 3.6 / 70 / 2,727 | 19.9 / **456** / 4,758 |

So memory peaks in the repair, and never in the load itself.

## Wrong guesses

- **We expected the search to place worse than one thread.** It is better on all but one graph. We infer that a random
  order fills groups early, and then cuts off small branches that a spanning tree keeps whole.
- **We blamed the bound on a piece for `identity-skewed`.** The cause was small rings with cycles, in which two searches
  start in the last rounds. Letting only a local minimum start cured most of it, for seven more rounds.
