# After a salvage, a fragment of the lost cluster was read as wrong bytes

**Fixed.**

**How it showed,** in the ledger's simulated world. Five nodes were salvaged into seven, and one of those started on its
old folder, of which only the log was lost. It became whole, and reads of acknowledged batches then gave other bytes,
with no error. That was so for five of nine pairs of sizes. A second `salvage` that was given such a folder was open to
the same.

**The cause.** A salvage keeps each blob's id and digest, and codes it for another number of nodes. A fragment's
checksum covers the id, the digest and the shard's number, but not the coding. So an old fragment passed if its length
and its number happened to fit, though it held other parity.

**The fix.** If the coding changes, the salvage mixes the new one into the digest. Old fragments then fail their
checksums, and are rebuilt. Where it does not change they are the same bytes, and still count.

**The tests** are `a_fragment_of_the_lost_cluster_never_passes_for_one_of_the_new` and
`in_a_second_salvage_such_fragments_count_only_if_they_are_coded_alike`, in the ledger's `salvage.rs`.

**The cost.** None, and no format changes. A cluster that was salvaged before this is exposed until its first
checkpoint has replaced what was salvaged.
