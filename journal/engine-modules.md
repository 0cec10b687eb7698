# Modules that point one way, and a general engine

**Progress and the engine.** Fail on any import cycle between modules, and keep digests and epoch 0 out of the engine's
core.

A check now fails on any import cycle between modules, and the engine's state is divided among parts that own it.

## What counts as a cycle

The crates imported one way, but a reader found knots of over 20 files inside two of them, and Rust accepts those
without a word. `cargo xtask cycles` parses each crate, and follows every path through imports and re-exports to the
module that defines the item. There were three possible rules.

| Rule | What it misses |
|---|---|
| No cycle between files | Two folders that use each other, if no two of their files do |
| No cycle between siblings, where a folder stands for all that is in it | One struct in `mod.rs` with its methods in twenty files, which was our commonest fault |
| The same, with the parent's own code as one more sibling | Calls of methods, as below |

We chose the third. It found 25 cycles in eleven crates, the largest of 22 files. We had thought `dataflow` clean, and
it had two.

The check knows names and not types. So it does not see that a module calls a method which another module added to a
type, as `operators` does to `Stream`. Code that only tests compile is left out.

## The engine

`Engine` had its methods in eight files, and each reached into the others' fields. It is now one file that hands over to
the exchange, the schedule, progress and the flusher, whose fields are private.

**A flush depended on the order of its steps.** Between sending reports and sending frontiers it had to clear two of its
six wake-up flags, and moving any line could lose a wake-up. Now each of its four duties has one function that says when
it is due. A flush does what is due with all wake-ups muted, unmutes them, and asks all four again. Another order costs
at most a second flush. We also considered repeating until nothing is due, but on a busy root that need never end.

**`progress` knew about digests.** We could have carried the digest beside the reports, but it would then need its own
argument that all of it has arrived when the epoch is complete. Instead a report carries any `Aggregate` for each epoch,
and the engine supplies one with the digest and the count of iterations. The bytes on the wire did not change.

**The engine refused a cut-off in epoch 0,** because the rings job loads its graph then. We expected to move that rule
into the job, but it was not needed anywhere: a node predicts a close from earlier closes, so it never makes a cut-off
before the first.

**There were two varints,** one for streams and a quicker one for slices. They are now one module with one decoder.

[exchange-flow-control](exchange-flow-control.md#what-it-costs) has the count of instructions before and after, which
differ by about 1%.
