# Each flagged giant that lost an account cost a pass over its shard

**Fixed.** Release 0.6 had it. An independent test of the rings job's algorithm found it.

**How it showed.** 8,000 flagged rings of 300 accounts each lost a leaf, and the epoch took 12 to 23 s. With no flags it
took 0.05 s.

**Cause.** To list the accounts that had stayed in a giant, `Parts::members` read every port of the shard. The search
for a ring's other parts read all of the epoch's parts. Both were done once for each giant.

**Fix.** The first giant that needs it has the open trees of all changed giants listed by part, and the parts by ring.
The same epoch takes 0.44 s. So an epoch still makes one pass over a shard's ports if a flagged giant has changed and
has no cached list.

**Test.** `the_smallest_accounts_of_many_changed_giants_cost_no_more_than_their_number`.
