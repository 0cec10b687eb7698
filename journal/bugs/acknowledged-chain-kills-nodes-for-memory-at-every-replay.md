# A graph that is loaded until refused, in an epoch after 0, kills the nodes for memory at every replay

**Fixed.**

One chain, sent in batches of 10,000 rows, took 3.2 to 3.9 times its growth at the close, where the forecast allows
1.75.

**Cause.** Compaction moves a new account many times after the close. Each move was written to three logs, and kept for
look-ups of earlier epochs, in which that account did not exist. Epoch 0 keeps no logs, and so survived.

**Fix.** A new account's changes and moves are not logged. It arrives once, in the block where it is settled, and until
then a look-up of an earlier epoch passes over it. A slot has at most two entries in an epoch's undo log.

Loading every shape found three more ways past the forecast:

- **Too little was compacted before solving,** which takes about 1 kB for each segment. A later epoch stopped early, and
  did not begin below 262,144 new accounts on a worker. With 48 workers, a path took 2,742 MiB of 1,536. It now begins
  at a 64th of a worker's vertices and goes on as in epoch 0, and the same load takes 838.
- **A few links that join many rings cause moves for 50 epochs,** with no input left to refuse. 291,000 rows took a node
  from 950 to 2,013 MiB of 2,048. The job is now told when its node is at the limit, and then moves only the lightest
  segments: 1,449 MiB.
- **`remove-node` did not consult the forecast.** It now does, unless the nodes are down.

**Test.** `the_history_of_a_load_does_not_grow_with_how_often_its_accounts_are_moved` allows 20 bytes for each account;
it was 262. `accounts_that_come_in_bulk_and_are_forgotten_and_come_again_have_the_right_past` checks every account's
ring, members and links, and the feeds, against the oracle, across restores. `scripts/load_until_refused.py` loads every
shape on real processes. The three others have tests in `audit.rs` and in the stories' `memory.rs`. The audit of
invariants now waits for the next epoch's compaction if that has begun, which the new schedule showed it did not.

All 37 shapes, in epoch 0 and in epoch 1, were right and within 768 MiB on two nodes of three. These are millions of
rows taken, and the peak in MiB, with the first fix alone:

| Shape | Epoch 0, before | After | Epoch 1, before | After |
|---|--:|--:|--:|--:|
| `payments` | 1.98, 338 | 2.02, 326 | 1.37, 380 | 1.93, 346 |
| `identity` | 1.57, 350 | 1.56, 359 | 1.13, 357 | 1.43, 324 |
| `path` | 1.41, 333 | 1.47, 334 | 1.06, 355 | 1.54, 428 |
| `caterpillar` | 2.27, 343 | 2.22, 338 | 1.63, 658 | 2.14, 524 |
| `late-graph` | 1.71, 335 | 1.81, 364 | 1.12, 344 | 1.86, 434 |
| `star` | 1.44, 303 | 1.47, 270 | 1.75, 625 | 1.84, 373 |

The forecast is still no bound. The nearest miss left is to join millions of old pairs in one epoch, since those cannot
be compacted before they are solved: 2,492 MiB of 3,072. Sent as one batch, they
[passed the budget](large-batches-kill-the-nodes-at-every-replay.md), which is fixed.

**Cost.** An epoch with a bulk load takes more rounds, and more epochs count as one. Settling a new segment walks it
once. A block takes a byte for each slot while its epoch runs. The saved form of the logs is unchanged.
