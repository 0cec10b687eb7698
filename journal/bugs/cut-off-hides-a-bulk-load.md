# A bulk load that the early cut-off divides is not compacted before it is solved

**Fixed.**

A worker counted its new accounts from zero in each of an epoch's two phases of applying. So a load of up to twice the
threshold could pass as none, and a path of 20,000 accounts left 12,796 segments to solve in place of 40. That cost
memory and time, and no answer.

It showed when a change to solving altered the random schedule of an existing test. The count now runs for the whole
epoch. `a_bulk_load_is_compacted_though_the_cut_off_halves_it` places the cut-off itself.
