# One slow upload keeps the workers on a slow node

**Partly fixed.** A slow reader now excuses a node for only about 8 s. A slow producer still does for longer.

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

**What is left.** Two small batches that the slow node is slow to store also count as a flood:
[script](../../reproductions/open/one_slow_producer_keeps_workers_on_a_slow_node.py).
[A patch](../../experiments/flood-needs-input.patch) has the leader believe in a flood only if the waiting epochs have
much input. It cut the wait from about 25 s to 12 in one run, but passed neither that script nor its own story.
