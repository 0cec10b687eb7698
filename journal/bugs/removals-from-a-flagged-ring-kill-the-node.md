# Removals that break up a flagged ring kill the nodes at every replay

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** A node of 2 GiB had 3.6M customers on one device, and one flag. It acknowledged 3M rows of `links`
that removed them, and never announced that epoch.

**Cause.** Rows of `unlinks` and lapses reserved for the rings that they may split off. Rows of `links` did not, since
the job sees only how many of those have been acknowledged, and not their signs.

**Fix.** Each worker counts the link ends that go as it applies changes, and each reserves as a row of `unlinks` does.

**Cost.** That epoch takes 520,000 removals, and peaks at 740 MiB. A removal that splits nothing reserves as much.

**Test.** `removals_reserve_for_the_rings_that_they_may_split_and_more_if_those_are_flagged`.
