# Mending one replica first

**Durability and recovery.** When every replica has lost members, mend the chain's owner first, give each of its members
at most one lost worker, and fetch those while the failure timeout runs.

## The problem

On 128 real machines with four replicas of 23 members, pausing 16 stopped announcements for 13 s. The aim is 5. The
simulator gave 13 to 15 s for the same fault, and showed where they went:

| Part | Took, s | Why |
|---|--:|---|
| Noticing | 2.5 | The failure timeout |
| Starting the generations | 0.3 | One commit for each replica, in the order of their numbers |
| Restoring | 9 to 10 | Replica 0 went first, and the others waited for it. It seldom owns the chain, so it fetched all 92 workers. |
| Replaying | 1.6 to 3.2 | 7 to 11 epochs since the sealed cut |

The owner could have rolled back all but a few workers. But even then each spare took all four workers of the member
that it replaced, which is as much as any member fetches in a whole restore.

The simulator charges nothing for loading state, so we timed that on three local nodes, with workers of the full size
(`ordinary` at scale 0.033, a chain of 132 MB for each). Loading one took 0.8 s and 1.5 core-seconds, of which a sixth
was the kernel's clearing of pages, and no function of ours had over 6%. The first replayed epoch took about 0.45 s more
than the others, to rebuild the indexes that are not saved. A survivor pays that too.

## What changed

1. **The owner goes first.** Of several broken replicas, the planner restarts the oldest whose state descends from the
   sealed checkpoint. The others already wait for an older one to restore. This holds at any size.
2. **A generation that lacks a member covers for nobody.** The new generation used to wait for the broken ones, or to
   read gently behind them, until they too had been replaced.
3. **The lost workers are spread.** If every replica of a cluster with spares is broken, the first keeps all its
   survivors and their workers, however burdened they are. Each member takes at most a quarter more than an even share,
   so as a rule one more worker. That needs memory for twice its share. A replica of under 24 members is evened out by
   its next swap, which is prepared, and comes a minute later at the soonest.
4. **They are fetched ahead.** The ledger stops counting on a silent node after 1 s. If every replica then lacks a
   member, the leader works out the generation that it would start, and names its moves in its news, as for a planned
   change. Nothing new is stored or sent, and no timeout is shorter.

## What each gains

`sim latency --machines 128 --replicas 4 --noisy --shape ordinary --weight 1024 --epochs 20 --checkpoint-every 120
--await-saves --freeze --frozen 16 --spare-leader`, with each change added in turn. Every digest was right.

| The stall, s | Seed 11 | 12 | 13 | 14 |
|---|--:|--:|--:|--:|
| Before | 15.2 | 13.4 | 15.3 | 14.5 |
| The owner goes first | 10.3 | 10.4 | 12.8 | 11.6 |
| Broken generations cover for nobody | 9.7 | 10.0 | 12.7 | 11.8 |
| The lost workers are spread | 7.7 | 6.2 | 8.5 | 7.8 |
| They are fetched ahead | 5.7 | 5.2 | 7.3 | 6.6 |

With two replicas of 184 workers, seed 11 went from 10.4 s to 5.2.

The second change is within the noise. We kept it because the third and fourth rely on the same test.

### One worker on several cores

Each member now fetches one worker, and a worker's increments are loaded one after another, with a chunk or two in each.
So a large chunk is loaded in up to four parts, by segments. One node restored one worker of the full size, from the
same chain of 143 MB, on four cores of a busy machine. Its threads had real-time priority, and the runs alternated.

| | Loading, s | Its CPU, s |
|---|--:|--:|
| Whole chunks | 0.66, 0.78, 0.86, 0.78 | 1.38, 1.45, 1.44, 1.40 |
| Parts | 0.60, 0.63, 0.67, 0.63 | 1.49, 1.55, 1.62, 1.56 |

We had expected nearly four busy cores, and got 2.4. The parts wait mostly for the locks of the same few columns, and
then for the one that decompresses the chunk.

### On real nodes

36 nodes shared four cores, with three replicas of eight, at scale 0.006. Pausing a member of each stopped announcements
for 3.1 s, and every digest was right. That shows only that it works, since the state was small.

## What failed

**The first fetch ahead fed on itself.** It kept a restore's usual queue of 750 ms, and the leader feared every node
that the ledger did not hear. On noisy machines of half the speed, the fetchers themselves fell silent for a second. The
leader then dealt again, nine times in 4 s, and each deal threw away what had been fetched. The stall was 23 s, where it
had been 25. Now the queue is half a heartbeat's interval, and a node that has been heard since the standstill began is
left to the failure timeout. That run then took 12 s, of which 7 were its replay.

## Not built

| Idea | Why not |
|---|---|
| Put one replica together from the survivors of all four | Replicas have different inner states, such as their labels, so workers of two do not fit together. |
| Start the generation after 1 s, and blame nobody | It would gain up to a second, since survivors could rebuild their indexes during the fetch. But a hiccup would cost a generation and a pending checkpoint. |
| Spares that follow the chain all the time | Every checkpoint's bytes would be read once more. An eighth of the spares is lost too, and one missing worker takes as long as sixteen. |
| Make the other replicas' members fetch too | One worker is the least that a node can fetch, and 23 members suffice for five lost ones. |

## What stands in the way

- **The replay is now the largest part:** 2 to 4 s in those runs, at 0.25 to 0.4 s an epoch. That is within twice what
  the replica's cores need. Only a younger checkpoint shortens it, and its age is set by the slowest member of a save.
- **The failure timeout is half of the aim.**
- Every worker rebuilds its indexes in the first replayed epoch, which the simulator leaves out.
- If the leader is among the lost, the fetch begins only after the election, about 0.9 s later.
- If the owner has lost over a quarter of its home, or replicas merge, another restores in full as before.
