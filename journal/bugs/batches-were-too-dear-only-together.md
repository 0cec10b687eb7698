# Batches that were too dear only together were all acknowledged

**Fixed.**

**How it showed.** Each batch was priced alone, and batches on their way were allowed for only by their bytes. A hundred
small batches, each of which took a hundredth of the devices across their hub limit, were all taken at once. On nodes of
512 MiB, which may plan to use 384, the survivors of a failure peaked at 441 MiB with 14,000 devices, and at 465 with
16,000. Two runs with 16,000 and 18,000 reached 491. No run passed the budget, since the links of 19,000 devices were
refused before and after the fix. So the crash loop itself is argued, and was not seen.

**Fix.** A batch is also priced beside the worst that could commit before it. Its room then holds only as many other
bytes as were found to fit, and the ledger refuses it if more have come. This needs no new format.

**Cost.** In that run 2 of the 100 batches were acknowledged, and the peak was 229 MiB. The rest got `429`, and can be
sent again one after another.

Ordinary input pays too. Sixteen senders each offered three such nodes 1,000 rows twice a second, all at the same
moment, and never sent a batch again. These are the batches taken of 960, in one run each on busy cores.

| Input | Release 63785029 | With the fix |
|---|--:|--:|
| Skewed links | 925 | 882 |
| Half of them sightings, with a hub limit and flags | 605 | 492 |

The refusals of plain links began 5 s sooner. With the fix, every refusal came from the ledger as the batch committed,
and none from its own price. So a node could price such a batch again, instead of answering `429`. That was not tried.

**What is left.** A batch for the open epoch is not held to the batches for later epochs that commit just before it.
Those have at most an eighth of the room. This is from reading the code, and has no test.

**Tests.** `batches_that_are_too_dear_only_together_are_not_taken_at_once`, and on real nodes
[a script](../../reproductions/fixed/batches_are_too_dear_together.py).
