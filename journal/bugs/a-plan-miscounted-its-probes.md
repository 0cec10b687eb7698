# A segment could believe that it had probed all its links out

**Fixed.** A reading of the journal found it left over from [a search that never ended](a-search-never-ended.md).

**How it showed.** Only as a needless search, since such a segment drops probes that come the other way. So the tests
now audit each plan as solving starts: its totals are the segment's, each probe follows a link out, and it claims to
probe all just when it has a direct probe for each.

**Causes.** There were two.

- A remembered link was probed and counted after a merge had put both its ends in one segment.
- A heavy segment kept its plan while its sample stayed the same, though it had gained a link outside the sample.

**Fix.** Remembered links within a segment are skipped. A plan is kept only while its count says the same as before. Two
links with one far end still count as one probe, which errs towards keeping the probes that come back.

**Cost.** One more look-up in the block for each remembered link, and a count of a heavy segment's probes whenever it is
touched. Neither was timed.

**Tests.** `every_plan_stays_true_while_changes_to_hubs_trickle_in` fails at its third seed without the first fix. Two
tests beside it use heavy segments and the default limits. Without the second fix, 1,500 random seeds passed, so
`a_heavy_segment_knows_whether_it_probes_all_its_links_though_some_miss_its_sample` makes that case directly.
`RINGS_FIRST_SEED` and `RINGS_SEEDS` choose other seeds.
