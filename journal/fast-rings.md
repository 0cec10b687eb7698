# The fast rings job

**The rings job.** Keep small rings whole in one place, and large ones as ranked trees under a handle.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

Small rings are kept whole in one place and large ones are ranked trees under a handle, so an epoch takes about twenty
hops and work follows the change.

`docs/rings.md` at that commit describes the result. This is how we got there.

## The problem

[The first version](first-version.md) spreads the smallest id. At 1% of the target it took 2.9 to 6.6 s when the giant
ring's smallest account left. Before the design we had simulated five algorithms in lock step on 4M accounts. Cells are
p50 / p99, at 1.5 links an account.

| | Rounds | Messages a change |
|---|--:|--:|
| Smallest label; a cut resets the subtree | 79 / 97 | 14 / 486 |
| Repair locally, asking neighbours for their ranks | 138 / 192 | 9 / 250 |
| Repair locally, with ranks noted on links | 72 / 93 | 10 / 67 |
| Labels are handles, rooted at hubs | 71 / 92 | 8 / 9 |
| The same, and small lost pieces are solved in one place | 21 / 21 | 9 / 9 |

The last was the only one with few rounds, but each of its 21 was a barrier, and
[a barrier with data costs 15 to 22 ms](pacing.md) on 64 machines. It also sent awkward pieces to one central solver,
and took 113 to 269 bytes a link.

## What we kept, and what we changed

We kept handles, ranks and gathering. The rest follows from one aim: **everything before the close must be safe in any
order,** so that it needs no barrier and can be done as batches arrive.

- **Accounts only move one way** within that stage, from held to lost to adrift. Nothing is ever taken back.
- **Pieces unite with each other,** by union-find over messages in a random order, so there is no central solver.
- **Small rings stay gathered.** Nearly all of `identity`'s 80M rings are small. For them there are no trees, ranks or
  floods.
- **What is too large to gather spills,** and is flooded. That is the only fallback, and it is what bounds memory.

## Counting hops

Real machines were scarce, so we counted. `cargo run --release --example hops` runs the real engine with its nodes
taking turns, and counts the turns from close to completion. A wait is two. Every digest is checked. Unless we say
otherwise an epoch's changes all arrive with the close, which is the worst case. Cells are p50 / p99.

| Step | Commit | `identity` 0.1, hops | `payments` 0.005, hops |
|---|---|--:|--:|
| As first written | `1c2cab3` | 72 / 104 | 25 / 37 |
| Gather light rings that merge; wide losses start new pieces; shortcuts on chains | `6646171` | 54 / 79 | 25 / 31 |
| [Ranks noted on links](ranks.md); [fewer stages](rings-waiting.md) | `a3156d8` | 30 / 42 | 13 / 20 |

`identity` ran for 100 or 200 epochs on 16 nodes, and `payments` for 4,000 on 8. We made the changes in each row
together, so we cannot say what each gave alone.

- **Our first guess at the width of a loss was too timid.** It multiplies the degrees along the way, and above a limit
  it set accounts adrift. Three modest hubs in a row were enough, so most `identity` epochs had a flood of 11 to 38 hops
  for a few thousand accounts. Now a wide loss only starts a new piece, and pieces spill by their real size.
- **A flood has to wait for the close, and gathering does not.** So when a ring of up to about 130,000 meets a heavier
  one, it is dissolved and gathered at once. We chose that limit by estimate and not by measurement: solving so many
  accounts on one worker should take about as long as the two stages and 25 hops that it saves.
- **A chain that hangs from a large ring** was lost a hop at a time, up to 39. Now the solver leaves shortcuts along it.

## The bug that the tests found

An account that is placed tells its neighbours its rank at the start of the next epoch. That greeting could cross a link
made in that same epoch, to an account in another ring, which could then take it as a parent. The churn test gave a
wrong digest at seed 559. **Its 400 default seeds had passed.** We added the ring to the greeting, and wrote an audit of
the invariants themselves, since a broken one shows in the answers only if a later change happens to lean on it.

Then we planted seven bugs by hand. Five were caught at once. **The two that needed one message to overtake another
passed every test,** because a shuffled network seldom reorders the messages between two workers. The audit now shuffles
all the messages of a stage, and catches both. With that, 20,000 seeds of the audit and of the churn test pass.

## What it gained

At scale 0.01 the worst of 30 epochs fell from 3.6–4.2 s to 11–15 ms for `payments`, and from 97–155 ms to 16–20 for
`identity`. The median hardly moved for `payments`. [The benchmarks](runs.md#on-one-machine) have every
run.

## What we did not build

- **Turning a tree round** when a cut near the anchor loses much of a ring without hubs. Such epochs are slow.
- **Merging large rings by aliasing their handles,** and moving the members later. It would take the flood out of large
  merges, but not out of large splits.
