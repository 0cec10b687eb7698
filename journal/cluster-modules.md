# The cluster crate's modules

**Durability and recovery.** Sort the cluster crate by responsibility, and keep three kinds of relay.

Folders by responsibility, which import one way, with one file of durations. It is clearer and it is not shorter.

## The problem

The crate was a flat list of 32 modules with three import cycles, and its `Node` had methods in three files. A newcomer
had to learn seat, tenure, door, bulletin, courier, roster, lull, beat and outlay. Its durations lay in over a dozen
files, and the failure timeout was scaled by six factors in passing.

## What we did

The cycles all came from the shared context, which needs the message type, which needed every module's messages. So all
plain data moved to the bottom, in `protocol/`, as etcd keeps its messages in `raftpb`.
[`lib.rs`](../crates/cluster/src/lib.rs) has the order. The leader's failure detector used to reach into the checkpoint
schedule and back; it now hands over a plain `DiskSpace`.

| Was | Is |
|---|---|
| seat, tenure, seated | member or rank, runtime, engine handle |
| report, bulletin, courier | heartbeat, heartbeat reply, aggregator |
| roster, reputation, probation | failure detector, flap damping |
| pace, stopwatch, laggard | signals, meter, slow node |
| beat, lull, outlay | close predictor, idle window, save plan |
| door, holdup, doubt | admission, blocker, not serving |

The latency target and the two timeouts that depend on the hardware are settings in `cluster.toml`.

## Before and after

| `crates/cluster/src` | Before | After |
|---|--:|--:|
| Lines | 7,178 | 8,173 |
| Without tests, comments and blank lines | 4,834 | 5,441 |
| Import cycles | 3 | 0 |
| Rules for relieving a straggler | 3 | [1](straggler-rule.md) |
| Ways of pacing chunks | 2 | [1](background-budget.md) |
| Constants for the speed of a link | 2 | 0 |
| Kinds of relay | 3 | 3 |

**We aimed for a sixth fewer lines, and have a seventh more.** The review had guessed that the mechanisms were the bulk,
and they were not: the rules that went were a few lines each. Measuring a speed takes more code than assuming one, and
telling load from slowness more than ignoring the difference. The file of durations is 200 lines, mostly reasons, and
the same crate gained lanes and the report of bottlenecks.

These timers and thresholds went: three slow epochs in a row; a recovery of under 5 s as "cheap"; three different times
for which a node must have lagged; the 8 ms that made a link "very far"; a read of 750 ms as "slow"; 1.5 s and 3 s
behind a pace; the feeder's 8 MB/s; the network's 200 MB/s; and the second in which a bulk bundle had to be receipted.
These came: 10 s to see that a relief has helped, its back-off, the time after which lateness is forgotten, 3 s for
signals to forget a load, and a save's slack of 2 s.

## Why there are still three kinds of relay

The overlay's router carries any message over the grid. Heartbeats are also combined by row, and the ledger spreads one
entry to a column and gathers its replies. One overlay with a hook for combining sounded simpler, so we first measured
what the other two are worth, by turning each off. These are counts from the simulator, without faults
(`cargo xtask sim cluster --machines 250 --seeds 0`):

| The busiest machine's control traffic, each second | 125 machines: messages | KB | 250 machines: messages | KB |
|---|--:|--:|--:|--:|
| As it is | 1,652 | 353 | 1,844 | 617 |
| Heartbeats not combined | 2,139 | 349 | 2,817 | 647 |
| The ledger's relays off | 7,266 | 1,508 | 3,622 | 4,210 |

So neither can simply be left to the router. We did not build the hook, for these reasons:

- **They start at different sizes.** Combining pays from 32 or 48 nodes. Routing doubles a checkpoint's bytes and adds a
  hop, and pays only above 128. One overlay would have to run at the target's size for some messages and not others.
- **They combine differently.** An entry is copied *down* a column, and its replies wait 2 ms for each other, on the way
  to every close. Heartbeats wait 200 ms. The hook would be these two pieces of code behind one interface.
- **They fail differently.** The router needs a receipt for each hop. The other two need none, since Raft and the leader
  already notice what is missing, and receipts would add packets to the path of a commit.

All three share the ledger's one grid. The engine's grid is over a generation's members,
[for its own reasons](pacing.md#three-grids-not-one).

The router did change in one way. It took a late receipt for a bulk bundle as a dead relay, and resent urgent fragments,
both of which cure lateness with more work. Each lane now has its own bundles. Only control bundles are resent, and a
late receipt for any other only prompts an empty control bundle, to see whether the neighbour is there. We first sent
that test with every bulk bundle, which a test of the number of packets refused.
