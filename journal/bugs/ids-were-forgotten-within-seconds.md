# A batch's id could be forgotten within seconds

**Partly fixed.** It remains above about 170 batches a second.

**Found by** [a trial of a checkout](../checkout.md).

**How it showed.** With an epoch for each payment, the 300 epochs of an id lasted 9 s. A later retry got `410`, and its
fate stayed unknown.

**Cause.** Ids aged only by epochs.

**Fix.** From format 20, an id also lasts 300 ticks of the ledger's clock after its epoch is announced. Ticks are
seconds, and depend on no time of day, so this holds in a replay too. A shorter `keep` shortens it.

**Not chosen.** [An earlier patch](../../experiments/ids-last-for-a-time.patch) kept ids for all of `keep`, by closing
times. That is an hour of ids in every snapshot, and no help in a replay.

**What failed.** At first any number of ids lasted for that time. With epochs of 100 ms and batches of one row, they
filled a node of 384 MiB, and `restore_of_many_small_batches_outgrows_the_memory.py` got 367,000 batches taken in 420 s,
where it had got 500,000 in about 100. The machine was also very busy, so that run alone does not prove the cause. Now
only the latest 50,000 are kept for their time: `only_a_twentieth_of_the_most_ids_outlast_their_epochs`.

**Cost.** Those take up to 10 MB, which can still tip a node that is at its limit. On four cores that script passed five
runs of five, in 89 to 98 s. On 32 cores, where an empty node is larger, it ran out of time in both runs. In the one
that we watched, it took nothing for the last 170 s. It passed there before this change, and with `--keep 0s`. To try:
forget those ids while memory refuses input. About twenty tests that close epochs until an id is forgotten now set
`keep = "0s"`.

**Test.** `an_id_lasts_a_second_for_each_retained_epoch_however_quickly_they_close`.
