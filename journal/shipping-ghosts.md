# How to ship ghosts in place of segments

**The rings job.** Build the design as a new crate behind nearly the same interface, in six packages, and swap it in
with one commit. This is a plan, and none of it is built.

[The experiment](fresh-rings.md) has the algorithm, its terms and its figures. It has no history, feed, stages or
checkpoints, so all that is said of those here is argued from today's code.

## Replace, and do not evolve

The first column is [a profile of segments](changes-beside-compaction.md) on an `ordinary` graph, in µs a change, on a
busy machine. Ghosts took 3.5 to 5 on as busy a machine, at a smaller scale. The others are **estimates** of what each
step would take off.

| Stage | Now | 1. Born beside a neighbour | 2. Hubs' links at one end | 3. Lasting edges, lazy moves | Left |
|---|--:|--:|--:|--:|--:|
| Merging and repacking | 5.9 | 1.0 | 0.5 | 2.4 | 2.0 |
| Probing and solving | 4.1 | 0.5 | 0.3 | 2.3 | 1.0 |
| Applying | 4.4 | 0 | 0.5 | 0 | 3.9 |
| Exchange, and the rest | 1.8 | 0.1 | 0.2 | 0.4 | 1.1 |
| **In all** | **16.2** | 1.6 | 1.5 | 5.1 | **8.0** |

So evolving gives about half, of which step 3 is three fifths. Ghosts give about two thirds, once 1.5 is added for logs
and verdicts. That margin alone is modest, and a busy machine blurs it. On a quiet one the bare designs were six times
apart. Evolved segments would still store each link twice, and search at each cut.

The steps are not small either. Step 1 breaks the rule that a segment has one origin, on which the digest, the feed and
the stages rely. Step 3 needs each outer end to know its far segment, which changes blocks, their logs and their images,
and replaces `solve/`. Lazy moves without it were measured, and lost. All three change the same files, so they cannot go
on side by side, and main would run a half-changed algorithm throughout.

**Expect 8 to 12 µs a change on real machines, against 23 to 26, and not the aim of 6.** Over 10 µs of today's figure
lies outside the algorithm, and only the part of it that follows bytes will shrink.

## A worker's state

Each worker is one shard, and the owner of the accounts that hash to it. Worker 0 is also the top, and from 8 workers up
it is given no accounts. Workers on one machine share nothing. A home takes two bytes, and a label is
`port * workers + worker`.

| State | Kind | Holds |
|---|---|---|
| `vertices`, `lists`, `trees` | Columns, for each of a shard's two forests and the top's two | As in the experiment. `Tree` gains `accounts`, the sum of `1 - ghosts`, and `homes`. |
| `told`, `verdicts` | Columns, by slot and by port | The labels that others know, and each label's ring |
| `homes` | Keyed by account | The directory |
| `sums`, `ghost labels`, `hubs`, `giants` | Local maps | Sums other than 1, the labels of several ghosts, the hubs, and each giant's ring |
| `cut` | Columns | A second `Graph`, of the links whose sum is below zero, which the forest does not see |
| `ghost journals` | Local map, by epoch | History. Each is written once, when its epoch is over. |
| Index of ids, free lists, smallest ids, counts of label pairs | Not saved | One scan rebuilds them after a restore or a rollback. |

A *column* is a new kind of state in the engine: one flat array that implements `Saveable`. It replaces every log of
operations that blocks have today.

- **Undo.** The first write to an element after a cut sets a bit, and logs its index and old value. A rollback writes
  those back, and restores the length.
- **Redo.** An increment has each element whose bit is set, as it was at the cut. A restore copies, and runs no
  algorithm.
- **Images.** Page `p`, of 4,096 elements, is in segment `p % 128`. A save copies the page under the lock, and patches
  it from the undo log that began at the cut.
- **Moving a worker** is a restore, as it is now. The number of workers is fixed, so slots and labels stay valid.

At a cut no message is on its way, and every queue of a repair is empty.

```rust
// crates/dataflow. The lock derefs to `[T]`, so reading costs nothing.
impl Scope { pub fn column<T: Pod>(&self, name: &str) -> Column<T>; }
impl<T: Pod> Column<T> { pub fn lock(&self) -> Cells<'_, T>; }
impl<T: Pod> Cells<'_, T> {
    pub fn at_mut(&mut self, index: u32) -> &mut T;
    pub fn push(&mut self, value: T) -> u32;
    pub fn generation(&self) -> u64; // Another after a restore or a rollback, so that caches are rebuilt
}

// forest/, shard/ and top/ know nothing of frontiers.
pub trait Witness { // Called before the change. The journal is one, and the top's verdicts are another.
    fn slot(&mut self, tier: Tier, slot: Slot, before: &Vertex);
    fn tree(&mut self, tier: Tier, tree: TreeId, before: &Tree);
    fn link(&mut self, a: Slot, b: Slot, delta: i64, is_move: bool);
}
impl Forest<'_> {
    pub fn add(&mut self, a: Slot, b: Slot, delta: i64, witness: &mut impl Witness);
    pub fn repair(&mut self, budget: usize, witness: &mut impl Witness) -> bool; // Whether it has finished
}
pub enum Verdict { Ring(Ring), Giant(u32) }
pub struct Giant { pub alias: u32, pub ring: Ring, pub continues: Option<u64> }
impl Shard<'_> {
    pub fn open(&mut self, epoch: Epoch, out: &mut Out); // Frees, chooses moves, drops idle hubs
    pub fn send_moved_links(&mut self, out: &mut Out);
    pub fn handle(&mut self, messages: Vec<ToShard>, out: &mut Out);
    pub fn work(&mut self, budget: usize, out: &mut Out) -> bool; // Repairs, then publishes
    pub fn take_digest(&mut self) -> u64; // The change since the last call
    pub fn ring_of_tree(&self, tree: TreeId) -> Ring;
    pub fn ends(&self, slot: Slot) -> impl Iterator<Item = (Slot, i64)>;
}
impl Top<'_> {
    pub fn handle(&mut self, messages: Vec<ToTop>);
    pub fn work(&mut self, has_closed: bool, budget: usize, out: &mut Out) -> bool;
    pub fn take_digest(&mut self) -> u64;
}

// history/
impl Journal { pub fn parts(&self, shard: &Shard) -> Vec<Settled>; }
impl Past { // Today's methods, with `None` for an epoch that has expired
    pub fn find(&self, epoch: Epoch, accounts: &[u64]) -> Option<Vec<Option<Found>>>;
    pub fn rings(&self, page: BlockId, epoch: Epoch) -> Option<Vec<(u64, Ring)>>;
    pub fn ends(&self, page: BlockId, epoch: Epoch, only: Option<&[u64]>) -> Option<Ends>;
    pub fn members(&self, epoch: Epoch, ring: Ring) -> Option<Vec<u64>>;
}

// What `Present` gains. It loses `block_of_end`, `blocks_of` and `most_accounts`.
pub fn key_of(&self, pair: (u64, u64)) -> u64; // On any worker. The pair lies at that account's home.
pub fn ghosts_of(&self, account: u64) -> Vec<BlockId>; // On its home
pub fn has_ends(&self, account: u64) -> bool; // On its home, for all workers
```

`BlockId` stays, and names a worker and a page of 65,536 slots. Scans go a page at a time. A read of one account uses
only the worker. `SegmentId` names a *part*, which is defined below.

## An epoch

| Turn | What happens |
|--:|---|
| 0 | As the epoch opens: free accounts, close seams, choose moves and announce new homes. The stages survey. |
| 1 | Rows, moved links, ghosts' labels, totals and edges run free. The top repairs when it has heard enough. |
| 2 | Only if needed: the load, the stage before solving, and its corrections, which run as in turn 1. |
| 3 | The top repairs, adds to the digest, and sends verdicts. |
| 4 | Only if needed: the stage after solving. |

`agenda.rs`, `Port`, `Host` and the trait `Stage` carry over. Four things differ from the experiment.

- **A sum below zero makes a ghost too,** since the links stage must find a cut link from either end. A removal that
  finds no vertex for its far end goes round again by that end's owner. A ghost in no tree tells its home so.
- **Hubs start at 512 links, and not 32.** With 64 shards, that cut the list on `payments` from 4M to 0.23M and its open
  trees by four fifths, for a tenth more bytes. A hub with no links is dropped in turn 0.
- **Workers tell each other their sizes in turn 0.** One that is a quarter over the mean gets no new or moved accounts.
  Pairs of new accounts go to the lightest, and to the next after each 65,536.
- **The top sends verdicts,** to each label whose ring has changed. A ring of 256 accounts or more is a *giant*. Its
  labels are told an alias, which is their tree at the top, and each worker hears once of each alias that has changed
  and that it holds. A tree of that size always has a label, so the top knows every giant.

## History, the feed and the stages

**A journal** has, for one worker and epoch, what each slot, tree and verdict held before it first changed, and the
changes to links by slot. Entries that end as they began are dropped. Owners log the home that an account has left, as
they do now. An account's past ring is its past home, slot, tree, upper tree and verdict, in turn.

**Links and paths.** An account that had no ghost is read at its home. Any other is *split*, in today's sense, and is
read on every worker. So `questions.rs`, `paths.rs` and `whole.rs` carry over. **Members** of a giant are a scan of
every page. Those of another ring are a search over past links, from the roots of its trees.

**Parts.** A part is the accounts on one worker that left one tree for another, or that stayed in a tree whose ring or
totals have changed. An account that moves brings its old ring along. All that stayed in one giant are one part, so the
cost follows the changes. `Settled` keeps its fields, and `take_settled` returns the parts.

**The feed.** An old giant continues in the new ring that has most of its labels' accounts, and the top decides that.
Any other ring continues only if it keeps its name. Parts that do not stay are `move`s. They are listed up to one
account in 64, and otherwise found when read. So there are no anchors. The rows will differ from today's, as they differ
between replicas now, and lead to the same output.

**The links stage** keeps its degrees, muting and records, which are by account and pair. It sends a finding to the
owner of `key_of(pair)`. A muted account's home passes the news to `ghosts_of`, which is one more hop in the same round.
`changes_in` reads the journal's links, without moves, and gives each pair once. The survey's `degrees` count an
account's ends on each worker.

**The watch stage** keeps its flags, kinds and alerts, which are sums over parts. `segment_of` gives an account's part,
and `smallest` reads the trees' heaps of smallest ids. Unused ids ask `has_ends`. No alert may depend on the layout even
now, since replicas differ in it.

## Loads, and format 18

**A load** keeps today's staging, forest and lots, which choose a worker for each new account. An owner that stages a
row sends its mirror to the other end's owner. In place of delivering vertices, owners write the homes, announce the
hubs by degree, and after a barrier send each staged link from its key end as a row. Shards repair once, at the end.

**Format 18's state** is converted in turn 0 of the first epoch after it is restored. The old states stay declared, and
the code that decodes them and redoes their logs moves to a frozen crate.

1. Each account's home becomes the worker of its block, which is a good placement already. Owners need no message.
2. Homes announce the hubs. After a barrier, each block sends the links of which it has the key end, with their sums.
3. The epoch's turns 1 and 3 run once with no journal, and add nothing to the digest. Its own rows wait until then.
4. The job fails unless the new state's whole digest equals the old blocks'. A trial would miss that, since the engine
   sums only changes.

Old blocks and journals stay, unchanged, and answer for the epochs before. They go when those epochs expire, or sooner
if memory is short. The stages' tables need no conversion. The new states have new names, so the way back ends with the
first new checkpoint, and the changelog must say so.

**Deleted:** `apply/`, `compact/`, `solve/`, `sketch.rs`, `homes.rs` and `range_map.rs` but for their decoders,
`load/delivery.rs`, the blocks' searches, caches, undo logs and unreleased encodings, and most of `Limits`. That is
about 9,000 lines. About 4,000 stay frozen.

## The packages

Paths are within the new crate `crates/ghosts`, unless they name another. Nothing uses that crate until the swap.

| Package | Files | Test |
|---|---|---|
| **A. Columns** | `dataflow/src/state/column/`, a hook in `scope.rs` | Random writes during cuts, saves, restores and rollbacks equal a `Vec`. Then the cost of a write, and the bytes of an increment. |
| **B. Forest and top** | `forest/`, `graph.rs`, `table.rs`, `top/`, `audit.rs` | Trees, totals, seams and verdicts equal a union-find, with any budget and tiny bounds. |
| **C. Shard and dataflow** | `shard/`, `message.rs`, `dataflow.rs`, `agenda.rs`, `limits.rs`, `lib.rs` | Today's `any_graph` and `every_shape` on `TestCluster`, with shuffled delivery and rollbacks |
| **D. History and feed** | `history/` | Today's `trial.rs` and `trial/lists.rs`: every read of every kept epoch against the oracle |
| **E. Stages** | `stage.rs`, `present.rs`, `parts.rs`, `fraud/src/{links,watch,reserve}` | All of `crates/fraud/tests`, unchanged but for their limits |
| **F. Load and conversion** | `load/`, `convert/`, `crates/rings-18` | A load leaves few open trees. `test_releases.py`, and `cargo xtask test last-release`. |

1. **By minute 15,** C lands the shared types and messages, and A lands columns. B ports the forest meanwhile.
2. **By minute 35,** B and C land, and the new crate gives every shape's digests. D and E have written against the
   signatures above. F has split off the frozen crate, while segments still run.
3. **Then A runs it on 16 real machines,** as a job with digests only. If it does not keep up there, stop and find why.
4. **By minute 60,** D, F and E's files in the new crate land. E keeps its changes to `fraud` on a branch. B, being
   free, runs every awkward shape against segments.
5. **By minute 70, the swap:** one commit has E's branch, deletes segments, and renames the crate to `rings`. It lands
   only if the whole suite passes. Otherwise main still runs segments, and the new crate waits in `experiments/`.
6. The rest is for the README, the memory forecast, the simulator's guards on hops and bytes, and fault tests.

C is the critical path, and F is the largest. A seventh developer should take F's load.

## What we are unsure of

The worst comes first.

1. **The top is one thread,** and on the path after every close. It took 0.14 to 0.32 s an epoch with 15 shards, and
   bounded trees add a third. With 64 shards it had 1.4 times the open trees, and with 250 it had 1.9 times. Verdicts,
   columns and a full-size graph add to that, and none was measured. It may not keep up at scale 1, and will not at five
   times the rate. So measure it first, in step 3. The first remedy is to let a tree with one edge to a giant report to
   its neighbour's shard, and the second is fewer, larger shards.
2. **Some awkward shapes will be over a fifth slower.** They are `nested`, `hub-loss`, and perhaps
   [others that fill the top](fresh-rings.md#bounded-trees). A tree's bound is soft, and one that has grown by small
   steps can stall a shard once. Have the sweep cut such trees up.
3. **Rows have raced only in lock step.** An early repair of the top may also see a removal before the addition that
   makes up for it. That costs only time, but we do not know how much.
4. **The memory forecast** is priced for blocks, in some 1,300 lines of `fraud/src/reserve`. A link takes 50 to 140
   bytes here, and columns never shrink. Undo logs must fit the budget that `with_lasting_undo` has now.
5. **An increment may take 150 to 250 bytes a change** before packing, since repairs write about four vertices for each.
   That is no better than today's 255.
6. **A conversion at scale 1** may take a minute, and holds both graphs. A fault before the first new checkpoint repeats
   it. A rolling upgrade hides the time, but not the memory.
7. **The list of hubs, as a read,** adds up split accounts in passes of 2M, and tens of millions will be split. It needs
   a threshold: first ask each worker for its largest parts.
8. **A past account's links** cost a scan of its worker's later journals, where today it is one block's. Sort each
   journal by slot when it is first read.
9. **Two parts of different old rings may both stay** in one new ring, if a giant is renamed to a small ring's name. The
   feed and `ring_sums.rs` seem to allow that. `watch/holder.rs` may not.
