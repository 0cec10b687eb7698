# A second level of middles

**The rings job.** More middles, a second level of them, and giants that keep their aliases leave the busiest thread
above the shards a third to a half of its work on most `ordinary` seeds. Seed 1 gains little, and the price is three
narrow hops.

[The job's page](../crates/rings/README.md) has the terms. Counts are thousands an epoch at scale 1. Unless we say
otherwise they come from single runs at scale 0.02 with 72 workers, over epochs 21 to 30, each of which came whole.

## The problem

On 128 machines, seeds 58611 and 26833 fell behind from about epoch 10. A middle took 270 to 530 ms an epoch, and the
top 130 to 490.

**Nothing happens at epoch 10.** The load puts the ends of each link on one shard. As those links expire, their
successors cross shards, and more trees are open when the next one comes. With 124 workers at scale 0.05:

| Seed 58611 | Epochs 1–3 | 7–9 | 13–15 | 19–21 |
|---|--:|--:|--:|--:|
| Reports to the middles | 1,070 | 1,290 | 1,940 | 2,210 |
| Reports to the top | 70 | 230 | 670 | 990 |
| Verdicts to the shards | 670 | 960 | 1,660 | 2,240 |

We did not count messages by stream. These causes follow from each seed's streams and from counts by kind.

| Seed | What makes the messages |
|--:|---|
| 58611 | 541 new links among strangers, mostly in small rings. A link between two open trees crosses middles five times in six. |
| 26833 | 522 new links in knots of new accounts, which are born on several shards |
| 1 | A dense giant. The load's large trees fall apart, and each piece reports all its edges again. |

## What each change gained

| Change | By itself |
|---|---|
| 12 middles for 6 | Each has half the work. The top gets only 5 to 10% more. |
| A second level of 4 | The top's reports fell from 904 to 403 on seed 58611, from 302 to 90 on 26833, and from 1,835 to 137 on seed 1. |
| Slots only for a middle's own labels and live ghosts | Six slots in seven were another middle's, so more middles would have multiplied the memory. Time fell by a third in one noisy pair of runs. |
| A large tree keeps its number, and stays in one piece | On 58611 the giant changed alias in 7 epochs of 16, at 1,100 verdicts each. It did so in none of 20. |
| A label keeps its alias while its tree awaits a verdict | With the first half of the row above, verdicts on seed 1 fell from 385 to 176. |
| A forest that is far behind repairs less often | The top took 4.8 s for 7.2 on `join`, and 0.9 for 1.0 on `deep-tree`. |
| A move has a chance of `(4 / n)²` in 7 epochs, and not `6 / n` in 10 | 20 to 47% fewer accounts move, and the top gets 3 to 15% more. |
| Reports go before verdicts, and verdicts wait after the close | Not measured apart. By argument it takes two hops off the first barrier. |

Keeping the number was not enough. A lost giant was flooded from two small neighbours at once and ended as two halves,
or passed through a third tree and lost the vote. It happened only when some middles lagged, so a run with spare cores
hid it.

## All together

A quiet machine ran the old build and the new alternately, three times each, at scale 0.1 over epochs 16 to 30. Every
digest was right. Cells are the busiest thread above the shards in ms an epoch at scale 1, as the median and the worst
run. The new build also has cheaper forests, which alone took about a quarter off a middle.

| Seed | 124 workers, whole epochs | 72 workers, in good time | With 72: ms after the close, median |
|--:|--:|--:|--:|
| 58611 | 417 (491) → 137 (143) | 390 (478) → 160 (169) | 46 → 41 |
| 26833 | 252 (254) → 115 (115) | 250 (274) → 131 (133) | 57 → 53 |
| 17432 | 164 (174) → 53 (57) | 145 (155) → 94 (97) | 63 → 60 |
| 40710 | 335 (375) → 134 (136) | 354 (411) → 204 (205) | 87 → 70 |
| 1 | **537 (573) → 414 (470)** | **535 (562) → 510 (533)** | **59 → 68** |
| 7731 | 186 (220) → 80 (80) | 216 (251) → 153 (204) | 50 → 52 |
| 52990 | 132 (135) → 50 (53) | 136 (142) → 82 (83) | 34 → 33 |
| 90412 | 69 (74) → 25 (27) | 83 (85) → 48 (49) | 28 → 28 |

**The aim of a third on the worst seed is missed.** On seed 1 the mean middle takes about 200 ms with 124 workers, and
one takes twice that. We did not find why: on another machine the busiest was a fifth above the mean.

On 128 machines with 96 workers, and with that day's other changes, seed 58611 ran 90 epochs with a median of 129 ms and
a worst of 241.

On awkward shapes a level spares the top little, since labels last and their edges do not. These are single runs at
scale 0.005 on a very busy machine, before the rule for a forest that is behind, in seconds of the busiest thread above
the shards. They win back only part of [what was lost](cost-of-the-top.md#awkward-shapes).

| `ladder-storm` | `shuffle` | `path-storm` | `join` | `stairs` | `deep-tree` | `clusters` |
|--:|--:|--:|--:|--:|--:|--:|
| 22 → 14 | 15 → 11 | 5.8 → 3.1 | 5.3 → 5.1 | 3.8 → 2.2 | 2.3 → 2.3 | 2.1 → 1.4 |

## What we dropped

| Option | Result |
|---|---|
| A second level from 60 workers, and not 75 | On 16 simulated machines that are busy with packets, the median epoch took 380 ms against 353. The runs above with 72 workers had one. |
| Ten middles among 64 workers, and not eight | On the same machines, input waited 42 s for a full save, against 39. |
| A third level | It leaves the top a quarter again, but the second level is then the busiest. It costs three more hops. |
| A sweep in 3 epochs, or 25, for 10 | The first halves the top's time on 58611, but moves 80% more accounts. The second saves 5 to 14% of all CPU, and gives the top 40 to 60% more. |
| No sweep | The top gets a quarter more by epoch 30. |
| Heavy from 2 or 4 shared accounts | The top gets 36 to 50% more on seed 1. |
| Trees above the shards merge at once only up to 32 vertices | The same messages |
| A ghost asks its home which middle to choose | Not built. We estimate a third fewer messages for the next level, for two more hops. |

## Wrong guesses

- **We expected more middles to flood the top.** With six, five edges in six could cross already.
- **We took the verdicts for a steady cost.** Nearly half of those on 58611 came from the giant changing its alias.
