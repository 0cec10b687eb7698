# A node cannot know that its own disk is old

So it calls the roll, stays out of Raft while the others record its start, and presumes itself sound only when there is no other way on.

## The problem

Raft is safe only if nodes remember. In an early trial, one wiped node voting as its former self erased every committed entry.
An empty folder is at least obvious. An old copy of a folder looks perfect from inside.

The simple rule, "never vote until you have caught up with a leader", is safe and cannot restart a cluster: after a power cut there
is no leader, and nobody may elect one. And we promise to restart on any bare majority.

## Options

We reasoned through these; only the last was built.

| Idea | Why not |
|---|---|
| Abstain from voting, but take entries | The node may have voted in term 6 and forgotten. Its confirmations would let the deposed leader of term 5 commit. |
| First learn the term from a majority | Its forgotten vote may still be in flight to a candidate that none of them has heard of yet. |
| Count starts on disk, and compare with the ledger | A rolled-back disk in a crash loop counts its way past the record. |
| Remove the node and add it again | Needs an operator, for the commonest repair there is. |
| **Record each start in the ledger, committed without the starter** | Chosen. |

## What we chose

Each start draws a nonce and syncs it before saying a word. The node then asks everyone for their term, the end of their log, and
its own latest recorded start. If that record is newer than its disk knows and has a nonce that the disk has never held, the disk is
old. That verdict is stored, or a crash half way through catching up would make the disk look sound.

The node takes no entries until its start has committed. That commit needed a majority of the others, so any election that its
forgotten vote could still have won is now lost. It votes once it has applied the record.

Only if nothing is known against its disk may it go ahead without that commit: at once if everyone has answered, or 2 s after a
majority has. For 8 s it then elects only a node whose log is as good as the best it has heard of. That covers a disk that went
back within one run, which no record of starts can show, as long as a better log is there to answer.

A founder that has not yet heard of the founding also has an empty log. It tells itself from a wiped node by a token that it
synced before the cluster formed, and that the founding lists.

Two nodes are the exception: both hold every entry, so a lost disk may vote for the other, and could never recover otherwise.

## What it costs, and what it cannot do

A restart on a bare majority takes 2 s longer, and up to 8 s if the best log's owner answers and then dies.

If a disk goes back within one run, and every node that knows better is unreachable, the survivors are indistinguishable from a sound
majority that we have promised to carry on with. That is a majority failed, and `docs/durability.md` says so.

Two things in the `raft` crate had to be worked round. A leader never lowers its idea of what a follower has, and would ignore a
wiped one for ever, so we reset it on a contradicting rejection. And a follower believes the commit index in a heartbeat, so ours
carry none that Raft sees.

Our first roll call called everyone again whenever it heard from someone new. That is fine for five nodes, and swamped the network
when hundreds started at once; it now calls back only the caller.
