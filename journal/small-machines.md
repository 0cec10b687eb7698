# Runs on hundreds of small machines

**Measuring and testing.** Find what limits a cluster of 250 machines that have one core each.

## The first question

At edfac79 an epoch took 3.6 s on 250 machines of one core, and most of each core went on packets. Increments, spares
and pacing by cost have landed since. Which messages now fill those cores, how much does the size of a replica matter,
and what does the bare network allow? Processes on one machine do not pay for packets as these machines do. The ledger
changes to a grid above 128 nodes, and every machine votes, so the run needs all 250.

### The bare network

These are medians over plain TCP with no computation, on the same 250 machines.

| Pattern | Time |
|---|--:|
| One hop | 1.6 ms |
| A barrier, with 16 children for each parent | 13.6 ms |
| A barrier, with 7 | 17.3 ms |
| All-to-all over a grid of 10 by 25, which is 33 messages each way for a machine | 21 ms |

So one message sent and one received cost a slow machine about 600 µs of its core. We had assumed 170 µs, from machines
of four cores. The tunnel between machines runs on that same core, and it carries TCP's acknowledgements as packets too.

### The first runs, at 25cb7745

Both were at scale 0.25, and neither kept up. They took 67 core-hours. Their few answers were not checked.

- **The default layout,** which was two replicas of 1,000 workers, loaded `identity-skewed` in 87 s. An epoch then took
  4.4 s, of which solving was 0.55 s, and no checkpoint was sealed. The median machine sent 620 messages of the dataflow
  and 330 of control each second. The node's threads used a fifth of the core, and the machine was 70 to 80% busy. One
  replica failed on the solver's assertion that only a probe is withdrawn.
- **Four replicas of 128 workers** had not loaded `payments` after 200 s. The machines sent each other 150 GB of
  fragments for 4.3 GB of batches. Admission refused input six times, though no machine used over 0.8 GiB.
- In both, the leader restarted every replica 10 to 19 s into the load, to rebalance the workers.

## The second question

Replicas are now sized by their workers, writers share relays, pings are rationed, and the solver takes four hops. Do
250 machines now keep up, and what is left on the critical path?

### The second run

It ran `identity-skewed` at scale 0.25 on two replicas of 64 members, with the code of
[the fifth run on 128 machines](traced-runs.md#the-runs). All 55 epochs were checked and right. It took 54 core-hours.

- **It did not keep up.** The load took 114 s. The first epochs took 1.1 to 1.3 s, and the average was 2.5 s, since
  input was refused while checkpoints were late. Epoch 40 was 63 s behind. There was no election.
- **With 124 frozen, the leader among them, the delay grew by another 57 s.** The restore started again after 5 s,
  because a busy node seemed unable to reach the others.
- **Packets are still the cost.** A member's workers used 0.08 of its core, and it sent about 1,300 messages of the
  dataflow and 270 of control for each epoch. Solving fell from 550 ms to about 260.
- **Saving costs more than the job.** An epoch took 0.95 s with no save under way, and 2.2 s with one. A member that
  saves sent 9 MB of checkpoint for each epoch, and 2 MB of records.

Later changes give links longer to answer, let acknowledgements ride on records, and relay checkpoints through idle
nodes. They have not run on these machines. Nor have smaller replicas, such as `--workers 288` gives.

## The third question

The default for 200 machines or more is now two replicas of 36 quick members. The guard, given the spread of speeds
that the second run showed, foresees 282 ms, and 18 s after a freeze. Do 250 real machines agree?

They did not. [The choice of members](quick-machines.md#on-real-machines) has those two runs.

## The fourth question

Checkpoints now travel in larger packets, input waits for a saver that lags, and a bare majority no longer hurries a
save. None of that has met real machines. Do 250 now keep up, and get over losing 124 within 30 s?

### The fourth run

It ran af8bdd3e with the default layout, on `identity-skewed` at scale 0.25, and took 46 core-hours. Every digest was
right.

- **It does not keep up.** The first 18 epochs took 266 to 693 ms. Input was then refused for about 6 s in every 15 to
  20 epochs, to let the saver catch up, and epoch 100 was 32 s late. That is three quarters of the rate, as we foresaw.
- **Freezing 124 added 30.3 s,** where the third run's 84 s came mostly from a long replay. The survivors then took
  3.6 s an epoch.
- The larger packets did not let the saver keep up. We did not measure what they gain alone.

We did not try 1,000 machines, or `--replicas 1 --workers 1000`, since both would only repeat this miss at greater cost.
