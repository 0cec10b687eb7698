# A batch's id could be forgotten within seconds

**Fixed.**

**Found by** [a trial of a checkout](../checkout.md).

**How it showed.** With an epoch for each payment, the 300 epochs of an id lasted 9 s. A later retry got `410`, and its
fate stayed unknown.

**Cause.** Ids aged only by epochs.

**Fix.** From format 20, an id also lasts 300 ticks of the ledger's clock after its epoch is announced. Ticks are
seconds, and depend on no time of day, so this holds in a replay too. A shorter `keep` shortens it.

**Not chosen.** [An earlier patch](../../experiments/ids-last-for-a-time.patch) kept ids for all of `keep`, by closing
times. That is an hour of ids in every snapshot, and no help in a replay.

**Cost.** A cluster with quick epochs has as many ids as it would on the default timer, and still a million at most.
About twenty tests that close epochs until an id is forgotten now set `keep = "0s"`.

**Test.** `an_id_lasts_a_second_for_each_retained_epoch_however_quickly_they_close`.
