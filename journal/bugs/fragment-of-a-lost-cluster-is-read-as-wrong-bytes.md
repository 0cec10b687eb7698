# After a salvage, a fragment of the lost cluster was read as wrong bytes

**Fixed.**

**How it showed,** in the ledger's simulated world. Five nodes were salvaged into seven, and one of those started on its
old folder, of which only the log was lost. It became whole, and reads of acknowledged batches then gave other bytes,
with no error. That was so for five of nine pairs of sizes. A second `salvage` that was given such a folder was open to
the same. On real processes the folder must have lost its `owner` file too. Five nodes salvaged into seven then halted
with "two runs gave different digests".

**The cause.** A salvage keeps each blob's id and digest, and codes it for another number of nodes. A fragment's
checksum covers the id, the digest and the shard's number, but not the coding. So an old fragment passed if its length
and its number happened to fit, though it held other parity.

**The fix.** The salvage takes a hash of the old coding's shape out of the digest, and mixes in one of the new. Old
fragments then fail their checksums, and are rebuilt. Where they are the same bytes they still count: when the shape is
as it was before any number of salvages, or both are whole copies. A copy that a resize made always gets another digest,
since the shape that was first stored under its name is forgotten.

**What failed.** At first the digest changed only if the shape differed from that of the copy that was read. A chunk
keeps its digest through a resize, so five nodes that grew to seven, and were salvaged into seven, still read a fragment
from before the growth as wrong bytes. And a second salvage no longer took fragments that were right, as after three
nodes were salvaged into one, or five into seven and back.

**The tests** are `a_fragment_of_the_lost_cluster_never_passes_for_one_of_the_new` and the three after it, in the
ledger's `salvage.rs`.

**The cost.** No format changes. A second salvage no longer takes the plain shards of another shape, nor fragments from
before a resize, even where they happen to be right. A cluster that was salvaged before this is exposed until its first
checkpoint has replaced what was salvaged.
