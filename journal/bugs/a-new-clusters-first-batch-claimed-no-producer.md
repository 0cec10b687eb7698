# A new cluster's first batch can claim no producer

**Open.** The test that met it now waits until the nodes are ready.

**Found by** continuous integration.

**How it showed.** `test_a_token_from_init_owns_its_producers_until_one_is_handed_over` sent a batch about 50 ms after
its cluster was formed. Another token was later allowed to use that producer. On a busy machine 4 runs of 70 failed, and
none did with the wait.

**Cause,** by reading and by that result. A token from `init` claims producers only once the cluster has taken up the
format that can store such claims. A new cluster does that when its first build has passed its trial, and it takes
batches before then. The token's next batch claims the producer.

**A fix to try.** Have such a batch wait for the format in a new cluster, but not in an upgrade. The test without its
wait would show it.
