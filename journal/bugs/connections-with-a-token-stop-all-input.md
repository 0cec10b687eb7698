# Connections that once showed a token stop all input

**Fixed.**

An independent test of tokens and limits took a node to 633 MiB with 2,000 unfinished heads.

**Cause.** Only strangers' buffers were counted.

**Fix.** The growth of the others shares 1/32 of the budget, and a `401` closes them. The run now reaches 188 MiB.

**Test.** `test_connections_that_have_made_a_request_cannot_all_keep_long_heads`.

**Cost.** When that room is full, a sender of large batches must connect for each.
