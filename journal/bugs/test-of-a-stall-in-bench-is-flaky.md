# The test of how `bench` times a stall could stop the node too late

**Fixed.**

**How it showed.** `a_stall_counts_against_every_epoch_that_was_due_during_it` failed once, at a load average of 85.

**Cause.** The test was wrong. It polled `status` until epoch 0 was announced, and then had 3 s to stop a node before
the benchmark ended. Nothing made it do so in time. With 5 s of delay put before the signal, it fails. We did not keep
enough of the first failure to prove that this was it.

**Fix.** The benchmark's requests pass through a relay, which stops the node before it lets through any request to close
epoch 1. So no later epoch can be announced before the stall. The workload and the checks are unchanged, and the stall
still ends 3 s after the last epoch is due. With the same delay, the new test passes. With a `bench` that times each
epoch from when it begins to send it, it fails.

**Cost.** None.
