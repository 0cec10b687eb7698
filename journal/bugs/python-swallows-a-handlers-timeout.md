# Python swallows a signal handler's `TimeoutError`

**Fixed.**

An independent test of the clients lost 24 of 399.

**Cause.** urllib3 takes it for its socket's.

**Fix.** It is raised again if its traceback has an installed handler.

**Test.** `test_a_handlers_timeout_is_not_taken_for_the_networks`.

**Cost.** None.
