# A salvaged cluster refuses its missing batches after five minutes

**Fixed.**

After 300 epochs a batch that the report listed as missing got `410`, just as the kept ones did. If the last checkpoint
was over 300 epochs old, it got that at once.

**Cause.** The new cluster forgot the producer's later ids, which put the missing one below its highest forgotten
sequence.

**Fix.** A salvaged cluster keeps for good every id that it inherits, marked as applied or as missing. Exempting the
missing ones alone would not do: a batch that was overtaken, and acknowledged after the log ends, is in no list, and
would be shut out in the same way. An epoch's record now holds its batches' ids until it is trimmed, so a salvage knows
them however old they are.

**Test.** `there_is_no_deadline_for_sending_batches_again`, and
`a_missing_batch_is_taken_though_the_old_cluster_had_forgotten_its_id`.

**Cost.** In the ledger's snapshot, 25 bytes for each inherited id, for good, and up to 41 for each batch that is not
trimmed. The stored state changed: a node refuses an older folder with one line, and so does `salvage`.

An id that the surviving logs never saw has the usual term. It must be sent again within 300 epochs of any later batch
of its producer's.

**A session that the logs never saw** was still shut out, as soon as any session of the new cluster had ended.
That is [fixed too](salvaged-cluster-shuts-out-a-late-session.md).
