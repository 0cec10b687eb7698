# Small batches that were read ahead kept large blobs in memory

**Fixed.**

A producer sent small batches ahead for a later epoch, each in one blob with a large batch of the open one. While the
first epoch was being computed, a node with a budget of 256 MiB kept 300 MiB of those blobs in memory. It took a story
to show it.

**Cause.** A batch that has been read keeps its whole blob in memory. The feeder's limit of 64 MiB counted only the
batches, so the only real one was that of 256 steps.

**Fix.** It counts each blob that has a batch in its queue, once and in full.

**Test.** `small_batches_that_are_read_ahead_keep_only_so_many_large_blobs_in_memory`.

**Cost.** Fewer such batches are read ahead.

**What it does not cover.** The 64 MiB do not shrink with a node's budget.
