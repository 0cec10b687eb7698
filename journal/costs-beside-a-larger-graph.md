# Costs beside a larger graph

**Measuring and testing.** One test times every input and read of the main job beside two graphs, by its thread's CPU.

## The problem

The tests in `crates/rings/src/growth.rs` count work where the code says so. They cover four cases, and cannot see a
pass that nobody has counted. An empty epoch once read every flag, and no count showed it.

## The choice

`crates/fraud/tests/growth.rs` takes the least CPU time of five tries, on two graphs in turn. A clock is noisier than a
count, so the larger graph is 400 times the smaller, and the bound is ten times what the job needs.

| Its cost grew by, at most | In 20 runs on a machine with a load of 65 | Bound |
|---|--:|--:|
| Inputs of ten rows, and reads of a few accounts | 3.5 | 10 |
| Reads of everything | 450 | 4,000 |

It does see a pass. A debug assertion that reads a giant's 100,000 flags made nine inputs grow 16 to 32 times, so the
test's giant has few flags. We found no such pass in the product.

## What it misses

Text ids, floors, a change of a hub limit, and any pass that takes under about 5 ms for 800,000 accounts. The least of
five tries also hides work that is done only now and then.
