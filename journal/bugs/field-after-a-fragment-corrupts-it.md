# A field after the fragment corrupted every fragment that was sent to a peer

**Fixed,** before any release.

**How it showed.** On real processes, `add-node` waited for ever for the new set to read its copies back.

**The cause.** A host sends a fragment uncopied, as the end of its message's encoding. A new field had been put after
it, so each holder stored shifted bytes. The ledger's stories encode whole messages, and so could not see that.

**The fix.** The fragment is last again.

**The tests.** `a_leaked_key_is_replaced_in_a_cluster_that_has_grown_and_shrunk` failed by it. The ledger's stories now
also check every message that has a fragment.
