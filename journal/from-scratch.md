# Loops that are right after a removal, and a kit that compares with a run from scratch

**Progress and the engine.** Keep each change with its iteration, limit loops, and test every epoch against a run from
scratch.

## The problem

Connected components, written as the guide taught, announced wrong labels. Link 1-2, 2-3, 3-4 and 4-2, then remove 1-2:
accounts 2, 3 and 4 go on offering each other the label 1. The guide's `by_key` kept one state for all iterations, so an
epoch's first iteration saw what the epoch before had concluded in its last. The guide's own job escaped only because
its distances grow until they pass ten. `join` had a milder trap: it forgot each epoch, and its name did not say so.

The test kit passed both. It asked only whether runs agree with each other, and these are wrong in the same way under
every schedule.

## What we chose

| Option | Verdict |
|---|---|
| Warn in the guide | The pattern would still compile, and be right on most test data. |
| Teach only `whole` and `changes` | Right, but every epoch costs the whole graph. |
| Keep each change with its iteration, as differential dataflow does | Chosen. |

[We had turned that down](own-jobs.md) as "a second engine". That was a wrong guess. These operators take one epoch
after another, so changes of different epochs can simply be summed, and a key's history is an ordinary value in keyed
state. `reduce` and `join` are 130 lines together, at any depth of loop, and the guide's job fell from 58 lines to 54
because it no longer undoes anything. They are plain and not fast: a change costs as much as its key's whole history. We
have not measured them.

`by_key` with a state is now refused inside a loop, and the join that forgets is `join_same_time`.

**The kit compares each epoch with a fresh job that is given the sum of the input so far.** Putting all the rows into
one epoch would have been simpler, but a job that ignores removals passes that. So a `Row` can say what its delta is,
and `row!` does for a column called `delta`. The comparison comes after the other strains, so that a job which depends
on order is still told so. It is on by default, and a job whose output is meant to depend on history must say so.

**Every loop takes a limit, or says that it has none.** We weighed a default, but any number would fail some right job
on a deep input, in production and not in a test. The rings job has none, because whoever chooses the links could
otherwise stop it. The kit counts steps instead of iterations, so it also reports a loop with no limit, and an operator
that runs for ever. A loop whose records double at every iteration can still use up memory before either count is
reached.

## How we know

The kit's tests have the components above three times: with `by_key`, which is refused; with the same state written by
hand, which is caught in epoch 1; and with `reduce`, which is right. Reachability in two nested loops matches a plain
closure over 160 random epochs, under every strain. That test fails if `reduce` does not revisit later iterations, and
three others fail without the run from scratch.

## What it taught us

Agreement between runs shows determinism and nothing else. An incremental job has a free oracle, which is itself, and we
had not used it.
