# A floor that was pinned ahead halted the job

**Fixed.** It came with [pricing a floor when it is offered](../one-formula-for-memory.md), and was never released.

**Found by** an independent test of that change.

**How it showed.** An empty node of 512 MiB acknowledged a floor for epoch 20, and then 520,000 keyed links under it.
That epoch took 532 MiB.

**Cause.** The floor was priced once, by the keys of that moment. Workers hear it only when its epoch opens.

**Fix.** A floor waits for its epoch to open, however plentiful memory is.

**Test.** `such_a_batch_waits_for_its_epoch_to_open_even_while_memory_is_plentiful`.
