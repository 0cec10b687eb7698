# An `add-node` that was refused left a key which the cluster believed

**Fixed.**

**How it showed.** By reading, and then in a test. The ledger believes an id that it has yet to see added, and
`add-node` wrote its keys before it asked. A refusal thus left a working key of no node, which no `remove-node` could
take back. It also overwrote the key of a node that another copy of the file had added.

**The fix.** The keys are made in memory first, so that a missing `ca.key` still stops the command in time, and are
written once the cluster has given out their ids. A command that dies between the two makes them again when it is
repeated.

**The test** is `an_addition_that_is_refused_leaves_no_key_for_its_id`, in `operations/security.rs`.

**What we did not change.** The ledger still believes such an id. A node that was away cannot tell it from one that was
added meanwhile, which may be the leader, or the only witness against its disk. Whoever has `ca.key` can make such a
key, and any member's too. If an earlier build left one behind and it may have leaked, use `replace-keys`.
