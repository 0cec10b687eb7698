# Two whole disks of five could not be salvaged

**Partly fixed.** The salvage may give only the state of the node that stopped first, or fail as before.

An independent follow-up of suspected losses killed one node of five, and lost three other disks ten seconds later. The
checkpoint could not be decoded.

**Cause.** Chunks that are saved before a crash is noticed need two fragments, and only one of the two survivors has
any. The salvage knew only the best log.

**Fix.** It falls back on the next best log, and reports how far the old cluster had come. That works while the other
survivors still have their fragments of the earlier checkpoint. A whole fix must code such chunks again after the crash.

**Tests.** None yet. The fallback worked in one run on real processes. The finder's race has not been run again.
