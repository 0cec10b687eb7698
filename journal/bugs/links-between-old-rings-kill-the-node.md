# Links that join small, old rings kill the nodes at every replay

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** A node of 1 GiB had 1.2M pairs, and an epoch linked each to an earlier one. All was acknowledged at a
forecast of 720 MiB, and the close took 1,390.

**Cause.** Each old ring that gains a link out is solved as a segment after the close. Only
[new accounts](new-accounts-of-old-rings-outgrow-the-forecast.md) were reserved for so.

**Fix.** As a worker applies changes, it counts all that they leave to the close: new accounts, old rings that open, and
[link ends that go](removals-from-a-flagged-ring-kill-the-node.md). An opened ring reserves 750 bytes.

**Argued only.** To assume that every row opens two rings needs no count. But rows that repeat old links would then be
refused after a third as many.

**Cost.** That epoch now takes 440,000 of those links, and peaks at 702 MiB. The rest wait for a close. Applying a link
end adds to two counters.

**Test.** `links_reserve_for_the_old_rings_that_they_join_but_not_for_those_that_they_repeat`.
