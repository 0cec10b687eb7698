# The rings solver could search for ever

**Fixed.** No release had it.

**How it showed.** With tiny limits, one seed of the audit's churn test never finished an epoch. A set held a hooked
segment's proxy but not that segment's totals. Each search found a link to the segment, and its probe ended at the
proxy.

**Cause.** Only the proxy's probe along the hook is sure to unite the two. A segment of higher rank dropped that probe
if it believed that it had probed all its own links out, and it judged that by counting its probes. But a link that a
search found is remembered, and is still probed after a merge has put both its ends in one segment. So the count could
match though a link out had no probe.

**Evidence.** The first failing program passed when patched to drop no such probe. It already probed each far end once.
The labeller hid the bug, since only heavy segments now outrank a proxy: 4,000 fresh seeds passed with no fix. With
limits chosen for it, six seeds of 177 failed. None of 1,200 failed with the fix. None of 600 failed when we instead
skipped remembered links within a segment.

**Harm.** The epoch stalled. A dropped probe cannot give a wrong answer, because only a boundary of zero proves a ring,
and remembered links are live. By our reading, remembered links are too few to cause the stall under the default limits.
A heavy segment that keeps its plan while it gains a link outside its sample might also miscount. We did not reproduce
that.

**Fix.** A proxy's probe is never dropped on the strength of that count, which covers both cases. The count itself was
[mended later](a-plan-miscounted-its-probes.md).

**Test.** `solving_ends_though_a_hook_leads_to_a_segment_that_probes_only_links_within_itself`.
