# A graph that is loaded until refused, in an epoch after 0, kills the nodes for memory at every replay

**Fixed.**

One chain, sent in batches of 10,000 rows, took 3.2 to 3.9 times its growth at the close, where the forecast allows
1.75.

**Cause.** Compaction moves a new account many times after the close. Each move was written to three logs, and kept for
look-ups of earlier epochs, in which that account did not exist. Epoch 0 keeps no logs, and so survived.

**Fix.** A new account's changes and moves are not logged. It arrives once, in the block where it is settled, and until
then a look-up of an earlier epoch passes over it. A slot has at most two entries in an epoch's undo log.

**Test.** `the_history_of_a_load_does_not_grow_with_how_often_its_accounts_are_moved` allows 20 bytes for each account;
it was 262. `accounts_that_come_in_bulk_and_are_forgotten_and_come_again_have_the_right_past` checks every account's
ring, members and links, and the feeds, against the oracle, across restores. `scripts/load_until_refused.py` loads every
shape on real processes.

**Cost.** Settling a new segment walks it once. A block takes a byte for each slot while its epoch runs. The saved form
of the logs is unchanged.
