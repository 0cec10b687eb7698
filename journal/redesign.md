# The redesign: real modules, standard names, fewer mechanisms

**Progress and the engine.** Give the crates real modules and the field's words, and pace every sender. It left more
lines, not fewer.

The modules now own their state and import one way, the words are the field's, and overload no longer makes a cluster
collapse. But we aimed for a sixth fewer lines in `ledger`, `cluster` and `server`, and **have a sixth more.**

## The problem

A newcomer read the code at `e010b61`. The crates imported one way, but two of them had import cycles of over 20 files,
structs whose methods lay in as many, 63 durations in 38 files, and dozens of words of our own. The reader also listed
eight groups of mechanisms, of about 4,000 lines, that might each be one.

At the same time, 16 machines with links of 100 Mbit/s acknowledged no row of a load in 170 s, though the links could
carry it in 40. We treated the two as one problem, since many of the patches were timers that cured lateness with more
work.

## Lines

These are of each crate's `src/`, at `2154db2` and when this entry was last changed. *Code* leaves out tests, comments
and blank lines.

| Crate | All lines: before | After | Code: before | After |
|---|--:|--:|--:|--:|
| `ledger` | 10,265 | 12,958 | 7,542 | 9,402 |
| `cluster` | 7,178 | 8,265 | 4,834 | 5,472 |
| `server` | 9,977 | 10,857 | 6,549 | 7,061 |
| **Those three** | **27,420** | **32,080** | **18,925** | **21,935** |
| `progress` | 1,812 | 1,844 | 1,154 | 1,160 |
| `dataflow` | 5,445 | 6,049 | 3,758 | 4,103 |
| `client` | 1,111 | 1,520 | 795 | 1,070 |
| `tidewater` | 2,590 | 2,614 | 1,967 | 1,968 |
| `sim` | 6,686 | 9,267 | 5,296 | 7,218 |

We had guessed that the crates were long because they said things twice. They are long because they have many rules, and
[switching each off](ledger-layout.md#which-rules-could-go) showed a case that only it covers. Three things then added
lines.

- **Hiding state costs lines.** A struct that every file can reach into is the shortest way to write it. Splitting the
  ledger's state alone [added 241](ledger-layout.md#lines).
- **Measuring a speed takes more code than assuming it.** A timer was a line or two. The windows, probes and queues that
  replaced the timers are state that the old code did not keep.
- **Each duration now has its reason,** and each module its opening comment.

## Mechanisms

| Before | Now | Entry |
|---|---|---|
| 25 import cycles | None, and a check in the test command | [engine-modules](engine-modules.md) |
| Rejoining, worked out from 19 fields | One state machine of eight states. Every rule in it stays. | [ledger-layout](ledger-layout.md) |
| Three defences against a resumed machine, two of them in the transport and one resting on a sleep | One handshake inside the ledger, which the simulator runs | [one-handshake](one-handshake.md) |
| An LSM tree, and four mechanisms that watched it | One checksummed file | [log-file](log-file.md) |
| Three rules for relieving a straggler | One: when the lateness that it has caused exceeds the cost of moving | [straggler-rule](straggler-rule.md) |
| Two ways of pacing checkpoints, by assumed speeds | One budget, by measured speed | [background-budget](background-budget.md) |
| Deadlines and resends for fragments, by assumed speeds | Windows, and probes that travel behind the data | [flow-control](flow-control.md) |
| No bound on the records between workers | A window for each peer, and a pause for long work | [exchange-flow-control](exchange-flow-control.md) |
| A fixed 256 MiB of input, and clients that resent what was late | Admission by how long batches take, and clients that find the rate | [admission](admission.md), [many-producers](many-producers.md) |
| A simulator whose packets cost nothing | Finite links, disks and processors | [finite-resources](finite-resources.md) |
| Digests in `progress`, epoch 0 in the engine, two varints | Any aggregate, no special epoch, one varint | [engine-modules](engine-modules.md) |
| Two algorithms for rings | One | [segments](segments.md) |
| SVG written by hand | matplotlib. Old plots whose data we had not kept stay with [their runs](runs.md). | |

The timers that went are listed in [flow-control](flow-control.md#the-timers-that-went),
[admission](admission.md#the-timers-that-went) and [cluster-modules](cluster-modules.md#before-and-after).

## What it cost in speed

Nothing that we could see. This is `2154db2` against the redesign at `fdb098e` with the same algorithm for rings put
back, alternately, on a quiet machine of 32 cores at scale 0.25, with seeds 831 to 833 and every digest right. Figures
are p50 / worst of 30 epochs in ms, and then the load in s. The redesign took 2 to 6% more memory.

| | Before | After |
|---|---|---|
| `payments` | 20 / 26, 76; 16 / 24, 72; 16 / 24, 71 | 17 / 25, 70; 17 / 27, 67; 17 / 26, 64 |
| `identity` | 26 / 44, 44; 26 / 41, 41; 25 / 39, 36 | 23 / 40, 36; 25 / 35, 38; 23 / 50, 37 |

```sh
git checkout fdb098e && git rm -rq crates/rings/src && git checkout 50751b5 -- crates/rings/src && git checkout fdb098e -- crates/program/src/commands
scripts/shapes.py after=target/release/tidewater --shapes payments identity --scale 0.25 --epochs 30 --seeds 831
```

## Two new readers

Each had only the repository, and was asked how a node with an old disk rejoins, how a straggler is relieved, and where
a new health signal would go. Both answered all three rightly. The first was misled in eight places and the second in
seven, mostly by a rule stated without its exception, or by a word that was not defined. We corrected those after each.

## What could not be simplified

| We had hoped for | Why not |
|---|---|
| Rejoining by "adopt the best log" alone | An election can finish before that log arrives, and lose a committed entry. [Each other rule](ledger-layout.md#which-rules-could-go) also has a test that fails without it. |
| A log of checksummed records and nothing else | A damaged tail looks like a torn one, so it needs [a copy of the latest write](log-file.md#options). |
| No wait at all when a connection opens | Without [a limit of 2 s](one-handshake.md#what-we-chose), one dead peer would stop a majority. |
| Less code for forming | It [had already gone](ledger-layout.md#what-form-had-left-behind) when `form` came. |
| One signal of slowness, and no flap damping | The signals say *who* is slow, and damping is [also for crashes](straggler-rule.md#what-was-not-merged). |
| One overlay in place of three kinds of relay | They [pay at different sizes, and fail differently](cluster-modules.md#why-there-are-still-three-kinds-of-relay). Turning one off gave over four times the messages. |
| One crate for random numbers | The ledger draws the cluster's secret, so it needs a cryptographic generator. The rest use `fastrand`. |
| A hard bound on every queue of records | In a loop, a node [must take what it is sent](exchange-flow-control.md#what-is-not-bounded). |

## The old words

Older entries keep the words of their time. [The glossary](../docs/glossary.md) defines the present ones.

| Then | Now |
|---|---|
| seat | A generation's member, or its rank |
| door | An input port, in the engine; admission, in the cluster |
| parcel, post, holdup, rehearsal, last call | Frame, send queue, blocker, test cluster, cut-off |
| `Waiting`, `Sums`, `whole`, `changes`; owed, set aside | `Notificator`, `ZSet`, `integrate`, `differentiate`; unsaved, pre-image |
| admission, roll call, testimony, witness, loan | Rejoining, probe, log summary, a peer that is ahead, log fetch |
| lineage, founders, a file's stamp | The log's hashes, initial nodes, fingerprint |
| shelf, scan, disavow | Fragment store, scrub, revoke |
| report, bulletin, courier, letter | Heartbeat, heartbeat reply, aggregator, envelope |
| roster, reputation, probation, laggard | Failure detector, flap damping, slow or stale node |
| beat, lull, outlay, courtesy, patience | Close predictor, idle window, save plan, yielding, timeout |

## Words of the code

The code and this journal use these terms besides those of [the glossary](../docs/glossary.md).

| Term | Meaning |
|---|---|
| **part** | One producer's share of an epoch. An epoch can be made to close when all its parts have been sent. |
| **time** | An epoch, and an iteration for each enclosing loop. Every record has one. |
| **capability** | An operator's right to send records at a time |
| **complete** | Said of an epoch that is closed, and has no record or capability left anywhere |
| **report** | The changes that some steps made to the counts of records and capabilities. Reports are summed up a tree. |
| **exchange** | The passing of records between workers. A *frame* is some records of one time, for one worker. |
| **cut-off** | A moment shortly before a close, at which a job may start to finish the input that it has so far |
| **rollback** | Taking a worker that is still in memory back to a checkpoint, by its undo log |
| **member** | A node of a generation. Its *rank* is its number there, from 0. |
| **latency target** | How soon after its close an epoch should be announced: 300 ms, unless `cluster.toml` says otherwise |
| **straggler** | A node that works, but so slowly that it holds its generation back. To *relieve* it is to start a generation without it. |
| **detour** | A way through a third node, for the messages of two whose own link is broken or poor |
| **fence** | The first epoch that a failed or outgoing build may not compute |
| **heartbeat** | A message that is repeated to show that its sender is there. Those that go to the leader also say how the node is doing. |
| **blob** | A group of batches, or a chunk of a checkpoint |
| **incarnation** | One run of a node's process, named by the log entry that recorded its start. A generation names its members' incarnations, so a node that restarts is no longer a member. |
| **rejoin** | What a node does at each start, to learn whether its disk is as new as the others remember it |
| **yield** | To give up a log for a rival history, keeping a copy of it and the node's vote |
| **scrub** | Reading fragments and the log back, to find damage |
| **admission** | A node's decision to take a batch or to refuse it for now |
| **window** | The most bytes that a sender may have given a receiver which that receiver has not finished with |
| **lane** | One of several queues to a peer, so that small urgent messages can overtake bulk |
| **hedge** | A copy of a late request, sent to another node before the first has failed |
| **saturated** | Of a resource: busy for nearly all of the last few seconds |
| **probe** | A small question that finds something out: whether the data ahead of it was lost, what a peer knows of a starting node, or where a link leads |
| **slack** | What is added to every timeout for silence while most nodes' messages are coming late |
| **goodput** | The rows a second that are acknowledged and announced, as opposed to offered |
