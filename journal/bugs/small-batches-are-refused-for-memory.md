# Small batches got all input refused for memory

**Fixed.** The ledger's memory is no longer taken for the job's state.

**How it showed.** Three nodes of 512 MiB were sent 4,000 batches of one row a second. After about 226,000 batches they
refused all input, with 195 MiB in use and a state of one link.

**Cause.** The ledger keeps about 750 bytes for each batch, on every node. The forecast divided the whole process among
its workers, and multiplied that by the workers that failures could add. Growth within an open epoch was multiplied
again for its close, however little input that epoch had.

**Fix.** The forecast estimates the ledger's part from the numbers of batches, and counts it once. So it does, for two
seconds, with sudden growth of up to that size, which is what a snapshot of the ledger takes. An open epoch's
growth beyond 64 times its input is not multiplied for the close. The 750 bytes remain, so a high enough rate of batches
still fills a node until a checkpoint trims them.

**Test.** The story `the_ledgers_records_of_small_batches_are_not_taken_for_state`.
