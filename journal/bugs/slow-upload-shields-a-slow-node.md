# One slow upload keeps the workers on a slow node

**Fixed.**

**How it showed.** An independent test of the guards delayed one follower's links by 200 ms, while a client sent it
look-ups at 36 KB/s. The node kept its workers, eight closed epochs waited, and other producers were refused.

**Cause.** A node withholds its round trips while late uploads may fill its link. After 64 KiB in all, any byte every
3 s counted as that, for ever.

**Fix.** The excuse lasts 8 s, and a second more for each 256 KiB. Quicker uploads that are late and never pause still
excuse a node, since they may really fill its link.

**Test.** `a_slow_client_does_not_shield_the_straggler_that_it_sends_to`

**What failed.** To limit only the withholding of round trips passed that story, but not the real case: a delayed link
also counts as backed up, and so as flooded. With a second for each mebibyte, uploads that did fill a link of 6 Mbit/s
caused a generation in eight runs of eight.

**A slow producer did the same,** since two small batches that the slow node was slow to store counted as a flood. So
each node now remembers how much input it last took in 3 s with no long queue, and with no batch late. Up to twice that
is no excuse, if it is also under 256 KiB a second. The test is
`nor_does_a_little_input_that_the_straggler_is_slow_to_store`. Heavier input still excuses every node, until an epoch is
overdue and [checkups](../checkups.md) begin.

[An earlier patch](../../experiments/flood-needs-input.patch) had the leader believe in a flood only if the waiting
epochs had much input. It cut the wait from about 25 s to 12 in one run, but passed neither the script nor the story.

At first, uploads that had yet to end counted as taken. They can fill a link of 2 Mbit/s without any long queue, and
`links_that_all_slow_down_at_once_cause_no_election` then had an election in two runs of eight.

**Cost.** If a sound node's own link becomes too thin for the trickle that it takes, it can lose its workers.
