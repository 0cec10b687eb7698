# One node that could not use the store stopped backups

**Fixed.**

An independent test of upgrades brought node 0 back with a read-only store. No periodic backup followed the change of
build, so no later epoch could be restored. `backup` also failed if it happened to ask such a node.

**Cause.** Only the keeper began periodic backups, and only the node that was asked began any other.

**Fix.** While a periodic backup is due, one more node tries it each second. Each writes a file first, so one that can
only read takes no turn. None stands in unless there is an archive or a report of trouble, or else nodes with different
settings would begin and end archives in turn. The command asks up to two other nodes.

**Cost.** `backup` takes three tries to report a store that no node can use. A program that calls `POST /v1/backups`
must ask another node itself. Only the keeper reads the archive back, so while it cannot, a lost file goes unnoticed
until the next backup replaces it. `status` warns of the keeper's trouble meanwhile.

**Tests.** `test_periodic_backups_go_on_while_the_keeper_cannot_use_the_store`,
`test_a_backup_goes_through_another_node_if_the_node_that_is_asked_cannot_use_the_store`.
