# Keys: a stable hash, an owner that is checked, and a count before every run

**Progress and the engine.** Place a key by a hash of its encoding, and check its owner when it is added and restored.

## The problem

Reading the code found three ways in which a restore could change an answer without a sign. A test reproduced each.

1. An entry that encodes to no bytes vanished, since a restore read until the bytes ran out. `changes` on a stream of
   `()` has such an entry, so a yes/no question said yes twice and never took it back. Writing that test found a
   neighbour: borsh refuses a map whose keys take no room, so `Sums<()>` could not be saved at all.
2. A key's worker came from `std::hash::Hash`. Our hasher was stable, but what `Hash` feeds it is not promised: a new
   compiler, or a changed implementation, would leave saved keys where no record looks for them. Digests had the same
   flaw.
3. A restore put any key on any worker.

## What we chose

**Each run of entries follows a byte that counts them.** The engine writes it, so a job's own packing cannot make the
mistake either. It costs a byte for 16 entries, and one for each entry that changes while it is being saved.

**Placement hashes the key's borsh encoding,** which checkpoints already depend on. The formulas are in `hash.rs`, and
the test's values were computed from them by a separate program. We weighed a trait of our own, which every key type
would need to derive, and XXH3, which needs the encoding in a buffer. We timed neither. Instead we read the machine
code: placing a `u64` takes three multiplications and no branch, the same arithmetic as before, and integer keys are on
the workers that they were on.

**A keyed state says who owns its keys:** by the whole key, by a function, or `local` to each worker. The whole key is
the default, since a check that must be asked for protects only the careful. We first meant to check only in a restore.
But a job with a misplaced key would then run well for weeks, and be unable to recover from its first crash. So a key is
also checked when it is added, for one more hash.

## What it taught us

We guessed that the rings job's accounts were placed by key, and the check showed within seconds that they are not:
every worker has an entry for a hub that is spread. Its tables are `local`, apart from the small rings, so for them only
the stable hash protects a restore.
