# What a cluster needs to recover in 30 s

**Measuring and testing.** Sweep the stories of slow disks and poor links, and state where promise 5 stops holding.

## The problem

Several known issues were faults that never stop, such as syncs of 4 s and links of 1 Mbit/s. Each test showed one point
that fails, and told an operator nothing about what is enough. We had guessed at syncs of 100 ms and links of 1 Gbit/s.

We ran the same stories over a range of values, without changing the tests. All times are virtual, and the jobs have
little state, so a real job adds the time to restore its own. Each resource was swept alone.

```sh
git apply experiments/what-a-cluster-needs.patch
cargo test -p tidewater-cluster --test stories -- sweep_ --nocapture    # 5 minutes on 4 busy cores
```

## Syncs

Every disk becomes slow at the moment that the leader fails. Each cell is the seconds until the waiting epochs are
announced. The first two columns give the worst of 3, 5 and 16 nodes. The last is the story of
[the known bug](bugs/recovery-on-slow-and-full-disks-is-late.md), with three nodes and six epochs waiting.

| A sync, ms | The leader is lost | The leader of a bare majority restarts | The same, on full disks |
|--:|--:|--:|--:|
| 10 | 2.3 | 2.5 | 6.7 |
| 50 | 2.6 | 3.0 | 9.2 |
| 100 | 2.9 | 3.6 | 12.3 |
| 200 | 3.8 | 4.9 | 17.6 |
| 300 | 4.7 | 6.4 | 27.9 |
| 400 | 5.0 | 7.9 | **34.2** |
| 500 | 5.9 | 10.1 | **45.8** |
| 750 | 9.6 | 14.2 | **66.1** |
| 1,000 | 12.4 | 16.3 | **86.4** |
| 1,500 | 17.9 | 23.2 | **127** |
| 2,000 | 21.4 | **39.5** | **175** |
| 4,000 | **62.9** | **74.2** | **330** |

So a recovery takes 10 to 20 syncs, or about 80 on full disks with a producer that has run ahead.

## One thin link

One member of five nodes receives slowly, another node is down, and an epoch has 70 MB. Each speed was run for nine
choices of the slow member and of the node that takes the input.

| Mbit/s | 1,000 | 200 | 100 | 70 | 50 | 40 | 30 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Best, s | 0.3 | 0.8 | 1.7 | 2.4 | 3.3 | 4.2 | 5.6 | 8.4 |
| Worst, s | 0.8 | 3.8 | 7.6 | 10.9 | 15.2 | 19.1 | 25.4 | **38.2** |

The worst case is 1.36 times the time that the whole epoch takes to cross that link. So the limit is not a speed, but a
ratio of the epoch's size to the speed.

## All links thin

These runs have no fault, and count how often a load alone causes an election or a generation, of eight seeds. The
command is `cargo xtask sim cluster --machines 16 --workers 16 --seeds 8 --backfill-mib 16 --unmeasured --link-mbit M`.

| Mbit/s | 1 | 2 | 5 | 10 | 25 | 100 |
|---|--:|--:|--:|--:|--:|--:|
| Elections, with `--batch-kib 512 --streams 16 --gateways 16 --observe 15` | 6 | 0 | 0 | 0 | 0 | Not run |
| Generations, with `--batch-kib 64 --streams 256 --gateways 1 --observe 40` | 7 | 8 | No result | 0 of 7 | 0 | 0 |

Run these under `ulimit -v`. At 10 Mbit/s, seed 4 finished its load with no generation, and the simulator's own
`check_outputs` then ran out of memory: it had 60 GiB when we stopped it. The run at 5 Mbit/s was killed, probably for
the same reason. We did not find the cause.

## Packet loss

Two nodes of three have working disks, and the link between them loses packets for two minutes. Each column is 20 seeds.

| Lost | 1% | 2% | 4% | 8% | 12% | 20% | 30% |
|---|--:|--:|--:|--:|--:|--:|--:|
| The longest epoch, from its first batch, s | 1.7 | 2.4 | 3.0 | 4.6 | 19.7 | **37.3** | **48.9** |
| Runs with an election | 0 | 1 | 0 | 1 | 3 | 13 | 15 |
| Runs given up after one wait of 30 s | 0 | 0 | 0 | 0 | 0 | 0 | 5 |

## Slow saves

A node of three fails during a load, at each of six successive epochs.

| A save, s | 4 | 8 | 12 | 14 | 16 | 18 | 20 | 24 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The longest recovery, s | 14.7 | 14.4 | 14.9 | 14.5 | 14.8 | 18.4 | **38.3** | **38.8** |

## What we state

[The manual](../docs/concepts.md#what-a-cluster-needs) asks for syncs of 1.5 s, or 300 ms on full disks, saves of 15 s,
a loss of 8%, and links of 25 Mbit/s that carry an epoch in 18 s. Each passed every run here. Both of our guesses had
asked for far more. We did not sweep the processor, for which
[the runs on real nodes](bugs/recovery-is-late-on-a-busy-machine.md) stand.

Every test is kept, and whatever passes on worse hardware must go on passing. Three cases stay listed as bugs, because
the cluster could avoid them: waiting for one thin link beside a sound majority, taking input faster than it is saved,
and taking congestion for loss.
