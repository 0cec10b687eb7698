# Waiting replicas slowed the one that was catching up

**Partly fixed.** A run on 128 real machines [showed it](../where-the-time-goes.md#the-usual-rate-and-the-loss-of-16).

**How it showed.** After 16 machines were paused, in all four replicas, announcements were still 6.4 s behind 24 epochs
later. Release 0.6 had been on time after 18 epochs, on a lighter graph.

**Cause.** The machines' samples show two stages. The figures are of each replica's median member.

| After the fault, s | The first replica's epochs take | Its idle cores | The other three fetch, MB/s |
|--:|--:|--:|--:|
| 4 to 22 | 0.65 to 0.8 s | 0.7 to 2.5 | Nothing |
| 22 to 30 | About 1.15 s | 0.6 to 1.4 | 55 to 120 |

So the first replica was gaining, until the others' wait of 20 s ran out. All three then restored as though clients were
waiting for them, from fragments that its members had to serve too. They began from a checkpoint that was 30 epochs old,
so none could have overtaken it. Release 0.6 has the same rule, and its run had caught up just before.

**A wrong guess.** We suspected [the uneven shares](../mending-one-replica-first.md), which give some members five
workers. In `sim latency --machines 128 --replicas 4 --shape ordinary --weight 1024 --epochs 8 --checkpoint-every 120
--await-saves --slowdown 2 --freeze --frozen 16 --spare-leader --catch-up`, seeds 11 and 12 took 0.6 s an epoch with
them and without. With them the stall was 6 to 7 s shorter.

**Fix.** A replica waits for as long as an older one's backlog keeps reaching new lows, and for 20 s more. That must
end. If the older one is then still computing, it restores in the background. A replica that has waited also lets it
finish the save that is under way, and then starts again from that checkpoint, since it has fetched nothing yet.

**Tests.** `other_replicas_fetch_nothing_for_as_long_as_the_first_gains_on_its_backlog`, and
`replicas_that_have_waited_for_the_first_start_from_its_newest_checkpoint`.

**Cost.** One replica runs alone for longer, and each of the others may take one more generation.

**Still open.** The simulator shows no gain. There input waits for a save before the 20 s are over, and those waits
decide all that follows. Seed 11 was on time after 67 s before the fix, and after 86 s with a first form of it. Seed 13
was nine epochs behind at epoch 57 either way. At the real run's first pace, the cluster would have been on time after
about 40 s.
