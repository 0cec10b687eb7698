# How records cross the network

**Progress and the engine.** Gather records by machine, relay them only when that saves packets, and rest after a burst.

Records are gathered by machine, relayed over a grid only when that saves packets, and sent after a rest that grows with
the last burst.

## The problem

Before the design we measured bare sockets on 64 virtual machines of 4 cores, joined by tunnels that use those cores:
about 1.2 ms a hop, and 80 µs of a machine's time for each packet. Forty all-to-all rounds with no computation took 316
to 426 ms, and timely took 3,392 ms with 512 workers. Packets and rounds are the cost, and bytes hardly matter. With 512
workers, an epoch's 4M messages come to 15 for each pair of workers.

So the engine never makes a packet for a pair of workers. A worker's output is cut into small *parcels* of bytes, which
are appended to one buffer for each machine. What was left to decide is when to send a buffer, and by what route.

## What we measured

`crates/pool/examples/network` runs the real engine over bare TCP with a dataflow that computes nothing. A *phase* is
one hop from every worker to random others, and then a wait for the frontier. Machines are as above, with 8 workers
each. Figures are milliseconds an epoch, p50 / worst of 4 to 12 epochs. Two sets of 64 machines were used, and they
differed by up to a third, so compare only within a table.

### Running free against lock-step (first set)

| 1,000 records make 40 hops | ms | Progress packets from the root |
|---|--:|--:|
| Waiting for the frontier at every hop | 669 / 690 | 2,733 |
| Running free, one wait at the end | **119 / 143** | 100 |
| Bare sockets on the same machines, running free (with 3.8M short-lived records as well) | 168 / 175 | |

An empty wait takes 4.3 ms (bare sockets: 5.8). **We had guessed that a phase with data would take 6 to 8 ms. It takes
15 to 22,** even with five records a worker, because it ends with the slowest of thousands of packets and not the
average one. That halved the number of waits that the main job could afford.

### Relaying against sending directly (first set)

| Traffic | Direct | Over an 8 × 8 grid |
|---|--:|--:|
| 1 record, 40 hops | **53** / 60 | 97 / 108 |
| 1,000 records, 40 hops | **102** / 133 | 119 / 143 |
| 16,000 records, 40 hops | 260 / 324 | **195** / 229 |
| 10 phases of 5 records a worker | 171 / 194 | 170 / 204 |
| 10 phases of 200 | 271 / 289 | **222** / 244 |
| 10 phases of 2,000 | 335 / 356 | **291** / 306 |
| 3 phases of 500, 4 hops each | 256 / 306 | **189** / 222 |
| 2 phases of 20,000 (second set) | **86** / 240 | 105 / 133 |

Neither wins everywhere. Relaying costs a hop and doubles the bytes, so it loses when there are few packets anyway, and
when they are already full. The engine therefore chooses at each flush: it relays only if it has small parcels for more
machines than the grid has neighbours. Up to 20 machines ([later 32](crowded-machines.md)) it never relays. Above 128 it
always does, to bound the number of connections.

### Resting between flushes (first set, relayed)

| Rest after each packet sent | 10 phases of 200 | 1,000 records, 40 hops |
|---|--:|--:|
| None | 232 / 296 | 128 / 159 |
| **60 µs** | 222 / 244 | 119 / 143 |
| 120 µs | 209 / 238 | 131 / 141 |
| 200 µs | 204 / 226 | 162 / 184 |

A fixed flush interval would charge a lone record for every hop. A rest in proportion to the packets just sent charges
only floods.

### How often a machine reports (first set)

| Least gap between reports | 10 phases of 200 | 1,000 records, 40 hops |
|---|--:|--:|
| 1 ms | 227 / 313 | 145 / 198 |
| **2.5 ms** (40 µs for each sibling) | 222 / 244 | 119 / 143 |
| 5 ms | 252 / 301 | 145 / 168 |
| 10 ms | 300 / 329 | 129 / 155 |
| 1 ms, in a tree of two levels | 233 / 291 | 148 / 182 |

Ten empty waits took 43 ms with one level and 73 with two, so the tree stays flat up to 64 children.

### What did not help (second set)

We suspected TCP: its acknowledgements are packets too, and BBR paces small bursts.

| | TCP, BBR | TCP, CUBIC | UDP |
|---|--:|--:|--:|
| 10 empty waits | 50 | 54 | 37 |
| 10 phases of 50, relayed | 151 | 138 | 139 |
| 10 phases of 50, direct | 165 | 186 | 167 |
| 1,000 records, 40 hops, direct | 76 | 82 | 67 |

A tenth at best, which is not worth writing our own congestion control and encryption. The UDP trial was a ten-line
patch that sent each flush as one datagram.

### Fewer machines have cheaper rounds (second set, CUBIC, direct)

| Machines | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|
| An empty wait | 2.2 | 2.7 | 4.8 | 5.4 |
| A phase of 50 records a worker | 4.2 | 7.7 | 10.7 | 18.6 |
| A phase of 1M records in all | 17.5 | 13.3 | 15.4 | 21.8 (relayed) |

This is the case for running several small replicas instead of one large one.

## While the epoch is still open

The first run of the real job on 16 machines (scale 0.125) showed each machine sending 7,000 to 10,000 packets a second,
all through the second, with the tunnels and the kernel taking as much CPU as the job. Early work was being sent as
urgently as late work. Two changes followed, for a seat that has no closed epoch unfinished.

- **It sends no progress at all.** Its own open inputs pin every frontier, so no report of its could move one.
- **Its rests are four times as long** (`Pacing::leisure`).

## With the real job on 64 machines

`identity` at scale 1, 512 workers, at `47c9881`. A patch gave each epoch of one run a different setting, in rotation,
so that all met the same machines and the same noise. Each row is 12 epochs, timed at one producer.

| Setting | Latency, p50 / worst, ms | Last batch acknowledged, p50 |
|---|--:|--:|
| As above | 258 / 523 | 24 |
| Never relay | 258 / 539 | 34 |
| No leisure | 264 / 333 | 37 |
| Leisure of 12 | 276 / 377 | 21 |
| Rests of 20 µs a packet | 342 / 725 | 30 |
| **Rests of 150 µs a packet, up to 4 ms** | **232 / 360** | 23 |
| Reports twice as often | 276 / 1,146 | 24 |

Twelve epochs are few, and the worst of each row says more about which epochs it drew than about the setting. Only the
rest shows a trend, and on 16 machines at scale 0.25 it pointed the same way (78 against 90 ms). We took 150 µs for 16
to 64 machines. Leisure does what it was meant to, for the ledger, and gives the time back in the loop.

We had expected some setting to be worth a third. None was: the time was in the job's bursts, which led to
[the last call](early-cut-off.md).

## Three grids, not one

We meant to have one overlay for everything that is relayed. There are three: records (`dataflow`), the ledger's
fan-outs, and reports to the leader. They have different members and different duties. Records move among one
generation's seats, all of which are alive or the generation ends, so that grid needs no way round a dead relay. The
other two span every node, and must keep working with any majority, so they fall back to sending directly. The price is
that a node has up to three sets of √N neighbours.
