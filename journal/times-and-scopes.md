# Times, scopes, and what may cross between epochs

**Progress and the engine.** One type of time, and nothing but keyed state passes from one epoch to the next.

Times are one run-time type, loops can only advance their own iteration, and nothing but keyed state passes from one
epoch to the next.

## The problem

Progress tracking is the part of Tidewater that has to be believed. The record of other systems says where it goes
wrong: a scope that showed its operators an empty frontier before it had heard from its parent (timely PR 360); loop
state left out of checkpoints (Feldera 6765, Pathway, Flink's first iterations); a termination argument for propagation
left as a TODO in timely's tracker. We looked for restrictions that remove those cases, instead of code that handles
them.

These choices were made by argument, not by measurement. What we can measure is that the result gives the same frontiers
as timely's tracker, and that the simulator finds no early frontier;
[crates/progress/README.md](../crates/progress/README.md) has both.

## One type of time

| Option | For | Against |
|---|---|---|
| A type for each depth, `Product<Outer, u32>`, as in timely | Mixing up scopes does not compile | Every layer becomes generic, the wire and the tree included. Each scope needs its own channel for progress, and the order between those channels is where conditions get subtle. |
| **One `Time`: an epoch and a short list of iterations** | One report carries a whole step, across all scopes, so it is atomic by construction | Mixing up scopes is found when the dataflow is built, not when it is compiled. A time is 32 bytes. |

Times are copied once for a batch, not for a record, so their size matters little.

## Summaries are one number

In general a path's summary is an antichain. But if the only edge that changes a coordinate is the feedback of that
coordinate's own loop, then within one scope every path just adds to the last coordinate, and the least such number says
it all. Dijkstra's algorithm finds it once. The tracker then needs no worklist and no fixed point: one sweep outwards,
one inwards.

What we gave up is an operator inside a loop that moves a record to a later *outer* iteration along an edge. It can
still do so by holding a capability, which is how the main job waits for the end of a phase.

## Nothing crosses epochs but keyed state

Timely lets a capability move to any later time. Then a complete epoch is not a quiet point: operators may hold
capabilities and records for later epochs, in closures that the engine cannot save. That is how loop state gets left out
of checkpoints.

We refuse `Capability::delayed` to another epoch, and feedback at the top level. An operator that wants to act later
keeps what it needs in keyed state, and listens to `Scope::epochs`. So when an epoch is complete there is, by
definition, nothing of it in any queue or any loop, and keyed state is the whole computation. A checkpoint needs no
markers and no log of records in flight.

The price is that the next epoch's records must not touch state before the cut. Each node holds them back, at checkpoint
epochs only, until the epoch before is complete. With paced input that delays the first tenth or so of an epoch's early
work, not its end.

## Capabilities belong to operators, not to outputs

Timely has one for each output, so that an operator can hold one output open while another moves on. We have not needed
that. An operator that waits for its own loop to drain holds a capability for the *next* outer iteration, which does not
hold back the present one. One location for each operator keeps the graph and the API small.

## Ask for coarse frontiers

Only a frontier that some operator watches is worked out and sent down, and a watch can be cut to the outer loops
(`Watch::Depth`). A loop that runs free for 40 hops inside one phase then causes one broadcast and not 40. On 64
machines the root sent 100 progress packets an epoch for such a loop, against 2,733 when the loop waited at each hop
([pacing.md](pacing.md)).

## Totals ride with the deltas

An announcement carries a digest, which is a sum over all workers. A separate reduction would add a round, 5 ms or more
on 64 machines, to every epoch. Instead a step's contribution is part of the same report as its deltas. The root cannot
see an epoch complete until it has applied every step of that epoch, so by then it has the whole sum.

## A mistake caught before it ran

In the first draft a node that was still restoring a checkpoint reported its closes at once. An epoch with no input
could then complete, and be looked up or cut for the next checkpoint, while that node's state was half loaded. A node
now reports nothing, and answers nothing, until it has started.
