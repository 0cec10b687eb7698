# A few removals killed a full node at every replay

**Fixed.** Release 0.6 had it. An independent test of the limits of memory found it.

**How it showed.** A node of 1 GiB held a tree of 4.5M links in 586 MiB, and one flag. One acknowledged batch removed
the 12,000 oldest links. The close took the node to 1,079 to 1,278 MiB, and so did every replay.

**Cause.** Those rows give every account another tree. The find blamed the repair, but a profile of page faults gave
that and its journal only 110 MiB. The rest was lists of the same accounts, which all shards held at once.

| For each account that changes tree, bytes | Before | Now |
|---|--:|--:|
| The journal | 24 | 24 |
| The changed slots, while parts are made and again while the journal is sealed | 40 | 12 |
| The parts | 18 to 28, also during the sealing | 12, freed before it |
| The newcomers that a replay finds ahead | 40 | None, past 131,072 |
| The feed, before it is packed | 16 | 12 |
| The remains of a flagged ring, before they are trimmed | 16 | None, past 16,000 |

**Fix.** As in the table. No price was added to the forecast.

| A node of 1 GiB, filled until it refuses | Peak before, MiB | Now, with a replay |
|---|--:|--:|
| The tree | 1,079 to 1,278 | 832 to 862 |
| The same, with 4,096 accounts ignored | 1,102 | 842 |
| The same, with 12,000 sightings that lapse | 1,035 | 812 |
| The tree on one worker | | 980 |
| A chain, cut 12,000 times | 1,046 | 1,004 |

**What is not bounded.** The memory is still in proportion to the accounts and trees that change ring, and the forecast
does not know it. The chain has little room to spare: it lies in very many small trees, and its lists are of those.

**Test.** `cutting_a_full_nodes_ring_into_thousands.py`, whose options give those rows.
