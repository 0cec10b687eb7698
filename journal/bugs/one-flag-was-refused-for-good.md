# One flag was refused for good at 28% of memory

**Fixed.**

**Found by** an independent test under load.

**Cause.** A flag may be in any ring, so the first one priced every account of a large ring for an alert of its own, in
case all sightings lapsed. Pricing a flag by its own ring would not do, since one link can bring it into any other.

**Fix.** The parts that a giant ring sheds have nearly all the same alert, so a keeper now holds each different share
once, and a holder keeps a byte for each watched ring. Only 64 accounts of a flagged ring are priced for an alert of
their own, and every other parted account takes 100 bytes more once there are flags.

These are the bytes by which one node's peak grew for each of 600,000 accounts that a star shed, in one run each:

| | No flag | Flagged |
|---|--:|--:|
| Before | 342 | 552 |
| After | 303 | 405 |
| Price now | 400 | 500 |

A second measurement let 600,000 sightings lapse in flagged stars of 100, 1,000 and 600,000. The flags added 300 to 330
bytes for each account before, and 90 to 150 after. That can be over the 100 that are priced, but the whole lapse took
at most 468 against a price of 580.

Three nodes of 512 MiB that were filled with sightings until they refused more took the flags. After a node died, the
lapse of the flagged ring of 455,616 took them to 325 MiB.

**Tests.** `a_flag_adds_little_to_the_lapse_of_a_giant_ring_whether_or_not_it_is_in_that_ring`, and
[a script](../../reproductions/fixed/a_flag_is_refused_at_a_quarter_of_memory.py). The test of removals from a flagged
ring asked that a flagged star double the price. It now asks that of small flagged stars, and a fifth more of the giant.
