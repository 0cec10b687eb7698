# Rust's `follow` resumes on another history

**Fixed.**

An independent test of the clients resumed from a saved position after a restore, and got no error.

**Cause.** The client kept only its newest position, so it dropped an older one without comparing it.

**Fix.** Every position that a caller gives is kept until a node has compared it.

**Test.** `a_saved_position_is_compared_though_a_later_epoch_has_been_heard`.
