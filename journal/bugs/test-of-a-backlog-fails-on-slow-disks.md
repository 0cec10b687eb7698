# The test of look-ups in a backlog fails on slow disks

**Fixed.**

The test was wrong. It paused a node and closed 60 epochs, one after another, and needed all that to take less than the
time after which the node's workers move. With syncs of 60 ms it never did, and the test gave up after five tries.

Its cluster now has a `failure_timeout` of 60 s. It has one try, asserts that all 60 epochs were held back, and makes
the same checks as before. The product is unchanged.
