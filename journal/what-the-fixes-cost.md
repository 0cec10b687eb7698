# What the fixes after 0.6 cost

**The real machine.** The fixes cost about 5% of CPU for a change, and about 2% of the median latency. We keep them, and
have not found which fix costs what.

`scripts/scorecard.py --no-counts --seeds 816277 --team-seeds 1` ran release builds of `0a7c3023` and `80892c04` in
turn, three times each, on 32 cores that ran nothing else. Every answer that it checked was right.

| | Release 0.6 | With the fixes |
|---|--:|--:|
| `ordinary`: CPU for a change, µs | 12.5, 12.7, 12.2 | 14.3, 13.1, 13.3 |
| `ordinary`: median latency, ms | 45.5, 44.0, 42.1 | 48.6, 43.9, 44.9 |
| `ordinary`: worst latency, ms | 51.0, 52.0, 51.9 | 54.0, 53.5, 50.2 |
| `ordinary`: peak memory for a link, bytes | 262, 262, 263 | 253, 259, 259 |
| `team`: CPU for a change, µs | 78.0, 74.6, 73.6 | 77.4, 78.1, 80.9 |
| `team`: median latency, ms | 112, 108, 103 | 107, 110, 113 |
| `team`: worst latency, ms | 122, 115, 115 | 123, 119, 124 |
| `team`: checkpoints' bytes for a change | 675, 718, 671 | 667, 718, 727 |
| `team`: peak memory for a link, bytes | 766, 788, 782 | 765, 758, 760 |

The job's bytes did not change. The host was noisiest in the first run with the fixes, so the 7% of `ordinary` may be
too much. The quietest pair gives 3.6%. Candidates are the [checks for overflow](overflow-checks.md), the
[wide labels](wide-labels.md) and the guard on memory. The later bound on held batches is not included.

## Other costs

These are CPU times against 0.6, on a busy machine.

| Work | Change |
|---|--:|
| A dry run of events in Parquet, CSV and JSON | None, 12% and 13% more |
| A load of JSON links with other fields | About 35% more |
| A keyed event in the Kafka connector, with a `quick` build | 9.3 µs for 7.6 |

Some keyed loads, and loads of events or `pair_changes`, read their files once more. We did not time that.
