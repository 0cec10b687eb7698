# The stalls between the fixes

**Durability and recovery.** Count only news as a leader's sign of life, move the workers off a node that cannot save,
and take no steady input for a bulk load.

Readiness, builds, bulk loads, salvage and slow disks were built side by side. Each passed its own tests, and the
simulator still stalled in about one seed in a thousand where two of them met. Every fix below has a test that failed
first.

## A dead leader kept being heard

A follower took any message from its leader as a sign of life. The simulated network repeats packets up to 10 s late,
and each copy put the election off by a whole timeout, and made the follower refuse its vote. That had only ever cost
part of the 30 s. It showed once a node had to stay ready through the loss of its leader, for which it allows 5 s.

| Option (argued, not measured) | Verdict |
|---|---|
| Allow more than 5 s | Hides it, and a node that is cut off would say so later. |
| Stamp each heartbeat with the time | Clocks differ, and jump. |
| Count only heartbeats | A heartbeat can be lost at a relay while entries still arrive. |
| **Count only news: a higher heartbeat serial, or a later entry** | Chosen. It costs 8 bytes a heartbeat. |

We then asked what else makes an election slow, and gave the simulator one more act: the leader of a whole cluster dies
while syncs take 0.6 to 6 s. Other nodes became unready in 54 of the 70 runs that reached it. The allowance now grows by
four times [the back-off](slow-disks.md), and none did in the next 319.

## A seat that cannot save

A seat can reach its own replica and the leader, and still too few disks with room to store a chunk. Its epochs were on
time, so it pinged nobody and nothing moved it. A job change then retried its checkpoint for ever. We had thought that
ordinary checkpoints coped, but they did not: the ledger was simply never trimmed, which no run was long enough to mind.

| Option (argued, not measured) | Verdict |
|---|---|
| Have the operator stop the node | What we first did, in the runbook and the simulator. Nothing told the operator which node. |
| Ping everyone, and treat it as broken links | The planner mends those by dropping nodes without a seat, which leaves this seat where it is. |
| Pass the chunks to another node to store | A second way of writing, for a rare fault. |
| **The seat reports it, and the planner moves its workers** | Chosen. It is one more reason for a generation, with the same probation as a slow node. |

The seat waits 20 s, plus back-off, without storing anything. A shorter wait would risk unseating nodes that are only
congested, [which has hurt before](slow-recoveries.md). If the other nodes are no majority, the fault is the cluster's
and nobody is moved.

## Steady input passed for a bulk load

An epoch was [a bulk load](bulk-loads.md) if it was large beside the state. With a small state, so is every epoch of
heavy steady input, and each would wait for a checkpoint. In a test with 34 MB an epoch, every epoch with any input did.

| Option (argued, not measured) | Verdict |
|---|---|
| Only epoch 0 | A load that follows one empty epoch would be missed. |
| More than all the input there has ever been | After ten minutes at scale 1, a second full load would be missed. |
| **Also over twice the largest epoch so far, which fades by half in 710 epochs** | Chosen. It is one number in the ledger. |

Two things remain. The first heavy epoch of a job with a small state waits once, since nothing tells it from a load. And
of a load that comes in several like epochs, only the first waits.

## What making bulk loads common found

We built the simulator once with nearly every epoch a bulk load, and ran 3,000 seeds with `--releases`. Six stalled, for
four reasons. One was the seat above, and these are the others.

- **Seed 3933: a checkpoint was planned for a generation that had been stopped.** The request was on its way when a job
  change stopped every generation. No seat would save it and no other could be planned. This needs no bulk load, and the
  ordinary build failed on this seed too. The ledger now refuses such a plan.
- **Seeds 2962 and 4039: an upgrade was refused for ever, while no node served.** Every node had restarted with the job
  stuck, and we first blamed that. But the commands got through, and were told that there would be no digest to compare,
  because a bulk load would trim them all. That load lay behind the fence, and would never be computed.
- **Seed 4081: a job change waited a minute for a replica that had finished.** The news had been missed, and behind a
  fence no later epoch repeats it. That checkpoint no longer waits for other replicas.

That no node serves after such a restart is right, since any of them may have announced the stuck epoch. A test on real
processes now shows that `status` gives the advice, and that `resume` and `change-job --give-up --force` work.

## Salvage

We read each part of the ledger's state against `salvage`. The build, its handover, the chain's inputs, batch ids,
sessions and the clock are carried, and `--without-checkpoint` keeps only the clock, which fragments' names depend on.
One thing was wrong: the new nodes counted as never having restarted, so a poll could "prove" that the old cluster had
not announced an epoch. Giving up such an epoch now needs `--force`.

## What it taught us

When a simulated operator needs a new trick to get a run to finish, a real one has been given a new duty, and usually
the system should have it. And a fixed allowance in one module is a claim about every timeout in another.
