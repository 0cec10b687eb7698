# A leaked key cannot be replaced once a node has been added

**Fixed.**

**Cause.** The runbook said to run `init` again. That knows nothing of added or removed nodes, so its configuration
either lacked the new nodes, or was refused by every data folder.

**Fix.** `replace-keys` copies the current configuration and its notes to a new folder, with a new authority, keys and
tokens. It needs no old key, and makes none for a removed node. It writes `cluster.toml` last, and never changes the old
folder, so after a crash it can be run again into another.

**Test.** `a_leaked_key_is_replaced_in_a_cluster_that_has_grown_and_shrunk` follows the runbook. Nodes and clients then
refuse the old key, the old tokens get `401`, the data is kept, and the cluster can grow again.

**Cost.** One more command. As before, all the nodes must stop together.
