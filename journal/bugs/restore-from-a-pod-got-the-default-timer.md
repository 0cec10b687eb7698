# A restore from a pod got the default timer

**Fixed.**

An independent test of operations restored a manual cluster by the steps for Kubernetes. `form` did not stop, and a
timer closed the epochs that were yet to be resent.

**Cause.** A file beside `cluster.toml` said that nobody had chosen the timer, and the pod had no copy of it.

**Fix.** A comment in `cluster.toml` says so. A new key would stop earlier releases, which a salvaged cluster may have
to run. A file that says the opposite would leave a pod no way to choose one second.

**Tests.** `test_the_configuration_alone_says_that_nobody_chose_its_timer`.
