# The console ends a slow download

**Fixed.**

An independent test of the console downloaded 15 MB over a slow link. It failed after 10 s, and its button went.

**Cause.** The timeout covered the whole reply.

**Fix.** Only silence times out, and the button stays.

**Test.** `test_a_slow_download_ends_and_a_failed_one_can_be_tried_again`.
