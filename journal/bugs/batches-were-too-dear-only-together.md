# Batches that were too dear only together were all acknowledged

**Fixed.**

**How it showed.** Each batch was priced alone, and batches on their way were allowed for only by their bytes. A hundred
small batches, each of which took a hundredth of the devices across their hub limit, were all taken at once. On nodes of
512 MiB, which may plan to use 384, the survivors of a failure peaked at 441 MiB with 14,000 devices, and at 465 with
16,000. A larger graph is killed at every replay.

**Fix.** A batch is also priced beside the worst that could commit before it. Its room then holds only as many other
bytes as were found to fit, and the ledger refuses it if more have come. This needs no new format.

**Cost.** In that run 2 of the 100 batches were acknowledged, and the peak was 229 MiB. The rest got `429`, and can be
sent again one after another.

**Tests.** `batches_that_are_too_dear_only_together_are_not_taken_at_once`, and on real nodes
[a script](../../reproductions/fixed/batches_are_too_dear_together.py).
