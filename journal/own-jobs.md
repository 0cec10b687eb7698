# Jobs of your own: make the contract hard to break

**Progress and the engine.** Give a job's author operators that cannot depend on order, and a kit that names the
mistake.

Writing two small jobs showed that the engine's API left every author to keep order-independence by hand, so we added
operators that keep it for them, and a kit that names the mistake.

## The problem

Recovery recomputes announced epochs, so a job's output must not depend on the order of arrival. The API had only what
the rings job needs: operators, capabilities, frontiers and keyed state. Sketching "hops from flagged accounts" on that,
with a budget of 60 lines, showed three obstacles.

1. **The obvious wait is wrong in a loop.** `Waiting::next_passed` releases iteration 0 of epoch 8 while iteration 5 of
   epoch 7 is still at work, since neither is before the other. Keyed state then mixes the two epochs.
2. Each input took a struct, three derives and a hand-written `Row`.
3. `iterate` sends everything both round and out, but most loops have messages and results of different types.

## What we chose

`by_key` takes times in their *total* order, and sorts each key's values. Its logic then sees the same calls under any
schedule, so even a fold that depends on order is safe. That cannot deadlock: the least time anywhere is always free to
go. It costs a cluster-wide wait at every iteration, about 17 ms on 64 machines, which is right for ten hops and wrong
for the rings job. The cycles example shows the way out, with an inner loop that runs free.

We considered operators in the manner of differential dataflow, which would undo work for the author at any depth of
loop. They need each key's history by time, which is a second engine to write and to checkpoint; we did not build them.
An author either retracts by hand, as hops does, or solves each epoch afresh between `whole` and `changes`, as cycles
does. The second costs the whole graph in every epoch.

With `row!`, `repeat` and `Sums`, hops is 58 lines, comments and `main` included.

## The test kit

Running a job under many seeds says only that two digests differ. So the kit adds one strain at a time: shuffled
records, several workers, overlapping epochs, restores. The first to change the output says which kind of mistake it is.
Its own tests have one faulty job for each strain, and each must be blamed on the right one.

## What the examples found

To be sure that a node dies *inside* a loop, the tests read `/v1/status` until it shows the loop turning, kill the node,
and check that the epoch then stalls. At first no kill ever landed, in either example. Status listed what held an epoch
back by earliest time, and `(3)` sorts before `(3, 17)`, so it blamed the `output` operator, which was only waiting for
the loop. An operator on call would have been sent to the wrong place. Our first fix, putting such capabilities last,
mended hops but not cycles, whose inner loops always have records on their way out. Status now lists records before
capabilities, and the inside of a loop before the outside. The tests were not changed.

The test that follows the README found that its first command did not run at all: `cargo run` could not choose among the
workspace's programs.
