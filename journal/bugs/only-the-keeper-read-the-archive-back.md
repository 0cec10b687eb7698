# A lost file went unnoticed while the keeper could not use the store

**Fixed.**

**How it showed.** It was a known issue, with no test. `status` went on calling an epoch archived after the store had
lost its input.

**Cause.** The other nodes stood in for the keeper's writing, but not for its reading back.

**Fix.** For ten minutes after any node reports trouble, the next two nodes in line read the archive back too. A keeper
that cannot use the store reports that every few seconds.

**The second fix.** All three could lack the store. Three more now read too, and give way to the next three every ten
minutes, so every node has its turn. Shorter turns would start again before they had reached the older files.

**Cost.** Six times the reads meanwhile. If all six lack the store, a loss goes unnoticed until the turn of a node that
has it. `status` warns of them.

**Tests.** `test_a_file_that_the_store_loses_is_noticed_while_the_keeper_cannot_use_the_store` and
`test_a_file_that_the_store_loses_is_noticed_while_only_the_last_node_can_use_the_store`.
