# `write.token` owned no producers

**Fixed.** Every token owns the producers that it is the first to send as.

**Cause.** Only named tokens claimed producers, so that a program could move from `write.token` to a named one. Any
sender to the input could therefore use up the batch ids of a program that had not moved, and its batches were refused
or passed for applied.

**Fix.** From format 19 on, `write.token` and administrators' tokens claim too, and may still send as any producer. To
move a program, an administrator runs `token hand-over`. Claiming only in new clusters would have left every existing
one open.

**Test.** `test_a_token_from_init_owns_its_producers_until_one_is_handed_over`.
