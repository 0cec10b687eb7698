# The same id with other, crafted rows is acknowledged

**Fixed.**

An id was sent again with one link changed, and got `200` where `409` was due. The new link was never applied.

**Cause.** Contents were compared by XXH3 with its public secret. An account equal to a word of that secret takes the
next word out of the hash.

**Fix.** A batch's contents are hashed with SipHash-2-4, keyed by the cluster's secret. A salvage keeps the secret, even
without the checkpoint. Folders that hold the old hashes are refused, by a node and by `salvage`, so no resend meets
one.

**Test.** `rows_that_are_crafted_to_hash_alike_are_still_other_rows`.

**Cost.** A slower hash of each batch, on the node that takes it and off the ledger's thread. It was not measured. Two
clusters that are given the same input now have different chains, though the same digests.

An unkeyed cryptographic hash would need more than 64 bits, since whoever chooses both batches can find a collision in
2^32 tries.

**Two more routes,** found in review, were by XXH3's 128-bit form. A node matched the leader's report to the batches
that it had forwarded by that hash, so it acknowledged two crafted batches of which one was applied. And two crafted
producer names shared their ids, so the second's batch was acknowledged and dropped. Both now use SHA-256, cut to 128
bits. That costs a hash of at most 16 KiB for each forwarded batch, and changed the stored state. The tests are
`forwarded_batches_that_are_crafted_…` and `producers_whose_names_are_crafted_…`.

The secret came from the same 64-bit seed as the public cluster id, which is
[fixed too](secret-follows-from-cluster-id.md).
