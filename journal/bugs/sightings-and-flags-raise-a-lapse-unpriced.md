# A large epoch of sightings, or one flag, makes a later lapse kill the nodes

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** A node of 512 MiB took 695,000 sightings in one epoch, where it took 290,000 in small ones. It was
killed at every replay of their lapse. One flag in their ring did the same.

**Cause.** A lapse was priced by the state at the epoch's start, so a row raised that price only after its
acknowledgement.

**Fix.** An awaited sighting counts as lapsing with the most, and as bringing two accounts. While a flag is awaited,
every ring that may be large counts as flagged.

**Cost.** An epoch holds fewer sightings. A cluster that is nearly full of sightings in large rings refuses a flag.

**Test.** `sightings_and_flags_reserve_when_offered_for_what_they_add_to_a_lapse`.

**A sibling** showed in our script that fills small nodes. Lifting a limit took one to 514 of 512 MiB, since the
released accounts were in no flagged ring until then. Accounts that join a ring now count as watched if there may be any
flag: `a_release_reserves_more_if_its_accounts_may_join_a_flagged_ring`.
