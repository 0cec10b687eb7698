# A member that joins late halts the job with a digest of zero

**Fixed.** The job stopped with "two runs gave different digests", though every run was right. No wrong answer was
given.

**Cause.** A member adds each epoch's change to the digest that the ledger has for its base. With several replicas,
another generation can seal a checkpoint before a lagging member has joined its own. The ledger then keeps the old
base's chunks, but ages announcements from the new checkpoint. If the two were further apart than the retention, the
member found no digest, and started from zero.

**Fix.** Such a member reports that it is overtaken, so its replica starts again from the new checkpoint.

**Test.** `a_member_that_joins_after_its_bases_digest_has_aged_out_does_not_halt_the_job` runs seed 920004, which found
it. Like any seed, it follows that path only while the protocol's timing stays much the same.
