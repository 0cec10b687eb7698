# A leader remembers on disk which term it led

**Durability and recovery.** Store the last term led, so that a resumed leader is exposed even after a restart.

A leader that is resumed from a snapshot of its memory, and then restarted, could lose a committed entry all by itself.
Its disk now records the term that it led, so that it can still be exposed.

## The problem

[A resumed leader](old-disks.md) fills places in the log a second time. We had listed it as a limit that one which is
restarted before it is exposed keeps those false entries, and had written that a loss then "needs a majority out of
action at once". We had not tested that sentence, and it was wrong.

On three nodes, the leader L and a keeper K commit a batch that a laggard lacks, and the power fails. L is put back,
writes an entry alone, and is restarted. All three are now up and connected, and only L has failed. K refuses L's log,
but the laggard elects it, since it is no shorter. K is then stopped for having the *true* entry. The test that tells
this story failed at once. With two false entries its log is the best, and the rule that protects against old disks
works for the wrong side.

## Options

When two logs differ at one place in one term, that term's leader wrote both. So the two cannot tell which entry is
false, but the author knows that it is the one that went back. It kept that knowledge only in memory.

| Cure | Why, or why not |
|---|---|
| A starting node that differs from a peer counts itself as a lost disk | After a power cut both do, and a sound majority is stalled. |
| One voter's objection stops a candidate | A follower with false entries could then stop the keeper. |
| Drop the uncommitted end of the log at each start | It may have committed, with this disk among the majority. |
| **Store the last term led, with that term's first entry** | Chosen. It adds 16 bytes to one write in each term, and the existing check then works after a restart. |

The check ran only when a connection was made. Above 128 nodes a roll call goes through relays, so its answers now carry
the hash at the end of the log too.

That left L out of K's reach, while the laggard hears both. A second test lost the batch that way. So a request for a
vote, and a loan, now say whether the sender wrote its last entries. If it did, and they contradict the end of any log
that the voter has heard of, the voter refuses. Only the author is refused, so the keeper can still win.

## What is left

Peers that were frozen ever since the snapshot, and make a majority with the leader, still commit a false entry. They
are out of action at the moment that it fails, so that is a majority failed. We found this by argument, as we did the
claim above, and nothing here has run on real virtual machines: the tests are stories on the ledger's simulated network.

## What it taught us

A limit that says "this needs a majority" is a claim, and deserves a test that tries it with a minority.
