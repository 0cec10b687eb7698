# A folder's second local client stops the cluster of its first

**Fixed.**

An independent test of the clients called `local` twice.

**Cause.** Only the latest client kept it running.

**Fix.** Both do.

**Test.** `test_a_folders_first_client_keeps_its_cluster_when_a_second_has_come_and_gone`.

**Cost.** None.
