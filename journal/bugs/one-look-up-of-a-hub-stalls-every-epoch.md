# One look-up of an account's links stops every announcement, if the ids of its far ends were chosen

**Fixed.**

With 325,000 far ends whose ids collide, one look-up held a worker's lock for about a minute.

**Cause.** The rings job's `Map` has a public hash, and is meant for keys that the job chooses. Five were keyed by
accounts: the sums of a look-up, the samples and the held-back ends of hot accounts, the probes that a worker has sent,
and its report's groups by ring.

**Fix.** Those are now `BTreeMap`s, which need no secret and keep runs repeatable. `Map` takes only a key that is marked
as the job's own, so the mistake no longer compiles. That found the fifth map, which reading had missed. Elsewhere,
keyed state and a block's index hash with the cluster's secret, `ledger` and `cluster` have only ordered maps, and the
server, the client and the examples use the standard library's random keys.

**Test.** `far_accounts_that_were_chosen_to_collide_take_no_longer_to_read_than_others`.

**Cost.** A search of a small tree in place of a hash, for each probe and each sampled end. It was not measured.
