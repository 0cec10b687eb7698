# `reachable` halted the job at its first checkpoint

**Fixed.**

**How it showed.** An independent test of custom jobs had a node that was reached at over 128 iterations. The next
checkpoint failed.

**Cause.** Such a key is split into pages, whose directory held a `Vec<()>`. Borsh refuses that.

**Fix.** The directory writes the length and the items itself. The bytes for other types are unchanged. A first try,
which wrote a `Vec` of references, failed in the same way.

**Test.** `a_node_that_is_reached_at_hundreds_of_iterations_is_saved_and_restored`.
