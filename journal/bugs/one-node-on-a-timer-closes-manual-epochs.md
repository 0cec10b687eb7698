# One node on a timer closes a manual cluster's epochs

**Fixed.**

One node's `cluster.toml` had another `epoch_every`. Nothing showed until it won an election, and then it closed an
epoch that had one vote of two.

**Cause.** The leader runs the timer by its own file, and the setting was never compared.

**Fix.** Nodes compare it when they connect, and `form` does too. A leader is elected by the nodes that it is connected
to, so its setting is a majority's. It is not in the fingerprint that data folders record, so the setting can still be
changed, in every node's file.

**Test.** `a_node_with_another_epoch_timer_is_kept_out_until_a_majority_has_that_timer`.

**Cost.** A node with another setting counts as down until its file is put right, and its log says why. Changing the
setting node by node leaves the cluster with a bare majority, and for a moment with none.
