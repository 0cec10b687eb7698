# The test of a tiny node failed one run in twelve

**Fixed.** It was a bug of the test.

**How it showed.** On a busy machine, `a_tiny_node_closes_and_replays_several_large_batches_well_within_its_budget` gave
up "waiting until input is taken".

**Cause.** Its batches have 850,000 bytes, and it sent them again after any refusal. The largest batch that a node takes
follows from the size of the empty process, which varies by a few MiB from start to start. In the build for tests that
limit was as low as 821,000 bytes, so the node rightly answered `413` for good.

**Fix.** After a `413` the test sends 2,000 fewer rows in a batch, and fails below 40,000. It sends the same 150,000
rows, and its bound on memory is unchanged.

**Cost.** None; the product is unchanged.
