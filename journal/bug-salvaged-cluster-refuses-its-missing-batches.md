# A salvaged cluster refuses its missing batches after five minutes

**Partly fixed.**

After 300 epochs a batch that the report listed as missing got `410`, just as the kept ones did.

**Cause.** The new cluster forgot the producer's later ids, which put the missing one below its highest forgotten
sequence.

**Fix.** A salvaged cluster keeps for good every id that it inherits, marked as applied or as missing. Exempting the
missing ones alone would not do: a batch that was overtaken, and acknowledged after the log ends, is in no list, and
would be shut out in the same way.

**Test.** `there_is_no_deadline_for_sending_batches_again`.

**Cost.** 24 bytes in the ledger's snapshot for each inherited id, for good: at most 24 MB for a salvage. The mark is in
the top bits of the id's epoch, so older folders read as before.

**What remains.** If the last checkpoint is so old that the lost cluster had forgotten a missing batch's id, the report
lists the batch with no sequence, and it needs a new id. Its old one gets `410`. The cure is to keep each id with its
batch until that is trimmed, which changes the stored state.
`known_bug_a_missing_batch_whose_id_the_old_cluster_had_forgotten_is_refused` shows it.
