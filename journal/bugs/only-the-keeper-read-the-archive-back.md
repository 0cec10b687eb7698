# A lost file went unnoticed while the keeper could not use the store

**Fixed.**

**How it showed.** It was a known issue, with no test. `status` went on calling an epoch archived after the store had
lost its input.

**Cause.** The other nodes stood in for the keeper's writing, but not for its reading back.

**Fix.** For ten minutes after any node reports trouble, the next two nodes in line read the archive back too. A keeper
that cannot use the store reports that every few seconds.

**Cost.** Three times the reads meanwhile. If all three lack the store, a loss still goes unnoticed, while `status`
warns of them.

**Test.** `test_a_file_that_the_store_loses_is_noticed_while_the_keeper_cannot_use_the_store`.
