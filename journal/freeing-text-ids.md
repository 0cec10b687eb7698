# Text ids are released in the epoch that leaves them unused

**The rings job.** A code is released by the input alone, and its text is dropped later, when no read can name it.

Text ids were never freed, so a cluster that ran for years on sightings grew with every id that it had ever seen.

The difficulty is collisions. A code has 60 bits of a public hash. One core found a colliding pair in two minutes, and
400M ids have one by chance about one time in 15. Whether the second id gets the first choice depends on whether the
first still has it, and the digest depends on that. But the rings forget an account, and history expires, at moments
that differ between replicas.

| Option | Verdict, by argument |
|---|---|
| Free an id when the directory and the history have both forgotten it | The digest would differ between replicas after a collision. |
| The same, but ask the rings about the holder whenever two ids collide | It needs a loop from the rings back to the registrars, which would almost never run, and so would hardly be tested. |
| Count each id's references | A row cannot tell whether it makes a sum zero. |
| Check a fixed share of all ids in each epoch | It needs an index by code, and costs as much on a quiet day as on a busy one. |
| **Check the ids that the epoch has touched** | Chosen. The blocks' logs already name them, and most checks end in that same block. |

A released id keeps its entry, with the epoch of its release, so an id that comes and goes takes one entry. Each epoch
sweeps one part in 128 of the entries, and drops those that are older than every alert. A list of each epoch's releases
would have been simpler, but would take 8 bytes for each release for an hour.

The price is that a job with text ids runs its epochs singly, since a row must not take a code that the epoch before
then releases. An id that comes back is new again.
