# Ignoring a busy account took quadratic time

**Fixed.** Release 0.6 had it. An independent test of the rings job's algorithm found it.

**How it showed.** The epoch that ignored an account with 760,000 links on one worker took 53 to 64 s, and one with five
million on four workers 103 s. No later epoch was announced meanwhile.

**Cause.** A long list of neighbours is a hash table, and the links were read and removed in its order. Those that were
left all lay at one end. When the table was halved they became one run, which every search and removal walked.

**Fix.** `Graph::ends` gives a long list in the order of its slots. Everything that reads links in order to remove or
move them uses it, so that also covers new hubs, trees that move and seams. The same epoch now takes 1.5 s. Another hash
for each size of table would have done too, but saved tables depend on the hash.

Reads of links go on by slot as well, and not by hash. Otherwise a user who removed the rows of an export in their order
would have brought the same run back.

**Test.** `to_cut_all_links_of_an_account_costs_no_more_than_their_number` counts the places that are read, for one star
and for another ten times as large.
