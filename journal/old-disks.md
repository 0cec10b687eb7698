# A node cannot know that its own disk is old

**Durability and recovery.** Record each start and each confirmation in the ledger, so that an empty or old disk cannot
vote as its former self.

**Partly replaced:** the defences that this page puts in the transport are now [one handshake](one-handshake.md) in the
ledger, and the rest is [one state machine](ledger-layout.md).

A node calls the roll, stays out of Raft while the others record its start, and presumes itself sound only when there is
no other way on.

This entry keeps the words and file names of its time. A *roll call* is now a round of probes, a *witness* a peer ahead,
a *loan* a fetched log and a *lineage* a log's hash.

## The problem

Raft is safe only if nodes remember. In an early trial, one wiped node voting as its former self erased every committed
entry. An empty folder is at least obvious. An old copy of a folder looks perfect from inside.

The simple rule, "never vote until you have caught up with a leader", is safe and cannot restart a cluster: after a
power cut there is no leader, and nobody may elect one. And we promise to restart on any bare majority.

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

Each start draws a nonce and syncs it before saying a word. The node then asks everyone for their term, the end of their
log, and its own latest recorded start. If that record is newer than its disk knows and has a nonce that the disk has
never held, the disk is old. That verdict is stored, or a crash half way through catching up would make the disk look
sound.

The node takes no entries until its start has committed. That commit needed a majority of the others, so any election
that its forgotten vote could still have won is now lost. It votes once it has applied the record.

Only if nothing is known against its disk may it go ahead without that commit: at once if everyone has answered, or 2 s
after a majority has. It then elects only a node whose log is as good as
[those it has heard of](#a-commit-that-no-disk-knows-of). That covers commits of which no news was stored before a power
cut.

A founder that has not yet heard of the founding also has an empty log. It tells itself from a wiped node by a token
that it synced before the cluster formed, and that the founding lists.

Two nodes are the exception: both hold every entry, so a lost disk may vote for the other, and could never recover
otherwise.

## A disk that goes back within one run

No record of starts can show that, and we first wrote it off as undetectable. That was wrong, or rather true of far less
than we let it cover. Take a snapshot of B on Monday and restore it on Friday, while A is down and C lacks the last
second. C has spent four days beside B, and yet we let B elect it, because only the leader ever heard B confirm
anything.

The simulator had not found this, because it kept all troubled nodes to a minority while any disk was rolled back. With
a fault that does not, 6 of 3,000 seeds (437 of which had the fault) broke a promise. Three real processes elected the
laggard too.

| Idea | Why not |
|---|---|
| Never presume a disk sound until every node has answered | Breaks promise 5. |
| The leader remembers, and says so in the roll call | It is the one that is down. |
| Each node counts its writes, and stamps its messages with the count | Followers talk only to the leader, and would forget at a power cut. |
| Each node records a new start every few seconds | A request from every node, for ever, and seconds of blindness. |
| Put each node's last confirmed index in the log | 8 bytes a node in an entry that goes to every node. A log's last index can also shrink honestly. |
| **Put one committed position in each entry, and the set of nodes that have synced it** | Chosen. |

Nobody ever gives up a committed entry, so a log that ends before its node's record is old beyond doubt. The record
costs 21 bytes and a bit for each node, in entries that were leaving anyway: no message, sync or wait is added. It names
only the quickest majority, so each tick adds one for the commit of a second before, which names the rest.

Writing the tests showed three more holes:

- **The 8 s ran out on certain knowledge.** If A answered and then died, B voted for C in the end, though A had known
  its entry to be committed. Refusing a log that lacks a *commit* can never block a sound majority, so every node now
  does that, without a time limit.
- **A machine restored with its memory** makes no start at all. It numbered its next request as it had once before, and
  took the old outcome for the new: a close of epoch 1 was answered "done" by the close of epoch 0. A node now checks
  each request in its name against the one that it made, and the records of its confirmations against its memory, and
  stops if they differ.
- **A node that outlived a lost majority** said nothing. The `raft` crate confirms any entry below its commit index
  without looking. It now stops.

With the first of those in place, the ledger's fault test no longer caught the planted bug of a wiped node that votes,
in any of its 300 seeds: the other nodes would not go along with it. That bug now switches off both defences, and so is
the same bug as before.

A review of that work found that such a machine could still lose acknowledged data, all by itself, in the moments before
it notices. It counts its blobs over again:

- **It deleted a batch.** It gave a new write an old batch's id, heard no confirmation, gave up, and told every holder
  to discard those fragments. Having holders refuse would not do, since one that lags does not know of the commit. So
  writers no longer ask: a failed attempt's fragments wait a minute for the sweep, like a dead writer's.
- **It acknowledged a batch that nobody had.** Holders still had an uncommitted blob of that id, and confirmed it again.
  A digest in the checksum had made that unreadable instead of wrong. Now a hash of the contents is part of the id.

A second review noticed that all those tests restore a follower. **A restored leader was still not safe.** It fills a
place in the log a second time in the same term, and Raft matches entries by term and index alone. On three nodes it
answered "done" to a close that neither of the others had, lacked five acknowledged batches, and never stopped. Cut off
for 5 s first, it did stop, but kept its false entry through a restart, and then had four batches in the wrong epoch and
one missing.

| Cure | Why, or why not |
|---|---|
| Match entries by a running hash of their contents | It finds the fork only after it is made, and changes every entry and append. |
| Watch the wall clock, or the hypervisor's generation id | A pause looks the same to the first, and few machines have the second. |
| Count messages, and compare counts on reconnecting | The restored process writes into its dead connections until its count has caught up. |
| **Stamp writes with the time, and have each peer recall the last stamp on reconnecting** | A restored machine's TCP state is stale, so it must reconnect before anyone can hear it. It is exposed before its first message. |

We built the last (`recall.rs`). It costs 29 bytes on a write with a control
message, and one more exchange for each connection. The exposed process gives up its log, so that a supervisor's restart
cannot bring the false entries back. It is tested over real sockets, by giving a new transport an old copy of another's
memory. The simulator, which has no connections, does not cover it. [The checker](black-box-checker.md) has since put
back real virtual machines.

## The first peer may be the one that cannot tell

A third review found a gap: the resumed leader may reach a peer that never heard the forgotten writes before it reaches
one that did. On three nodes those two are a majority, and would acknowledge a false entry with a witness one
millisecond away.

| Cure | Why, or why not |
|---|---|
| Send nothing until every former peer has answered, or for longer than a leader lasts | Our first plan. But a peer that has restarted answers and recalls nothing, a starved leader outlasts any timer, and what it queued meanwhile would still leave. |
| Only the running hash that we had turned down | The laggard has nothing to compare the false entry with, so the two still commit it. |
| Leave office at every new connection | An election whenever a follower restarts. |
| **Open a new connection only when an older one is seen to work. If none does, leave office first, and drop the queue** | Chosen (`continuity.rs`). It needs no peer to remember anything. |

A follower is held too, until all have answered or for the 2 s that a starting node waits, lest it vote for the laggard
first. A reconnection now takes 20 ms and up to a heartbeat longer. A node that was wholly cut off takes 2 s longer to
return if some other machine is silent. A failover uses connections that are already open, and is untouched.

Working that through showed two ways round *any* cure in the transport. The leader's false entry stays in its own log if
it is restarted before it is exposed. And a peer that was frozen all that time still has a good connection. So we built
the running hash after all (`lineage.rs`). We had overrated its cost: it is
8 bytes in a message, and nothing in an entry, since each node works it out for itself. The node that has a false entry
stops, and does not just drop it: true entries that it has confirmed may lie before it in the same term, so it is a lost
disk.

One more: a whole site loses power, one machine is resumed and the rest boot. Nobody recalls anything, so the resumed
follower is not accused, and it may elect a laggard that cannot reach the witness. So the start of each connection now
also carries the latest commit that each end knows of (`testimony.rs`). Sent
as a message, it would race the request for a vote. At first we did not also insist on the best *log*, as the roll call
does, lest a dying leader's last entries hold up a failover for 8 s.

With the hash made constant, both new stories of the ledger fail. With the hold taken out, the two tests over sockets
that rest on it fail.

## A commit that no disk knows of

That was a mistake. A and B commit a batch, the power fails before either stores the news, and B is resumed from before
it. A names no such commit, so B elects C. We had listed this as a limit, but only one node has failed. The fear was
wrong too: a log's end is named only when a connection is made, and a failover makes none.

Writing it as a test (`peers_ahead.rs`) showed four more ways to lose such
an entry. All five tests failed before the change.

- **The 8 s ran out on a witness that was still answering,** if a partition kept it from winning.
- **They ran out on all witnesses together.** Of five nodes, the best log's owner answered and died. The rest refused
  the second best for 8 s, and then took anyone.
- **A resumed leader filled the forgotten place again,** so that its log looked the best. The witness voted for it, and
  was then stopped for having the true entry.
- **So did a frozen follower that took those false entries,** on five nodes, where the two of them are a minority.

| Cure | Why, or why not |
|---|---|
| Name what the resumed node is known to have confirmed | That record trails the commit, so it says no more. |
| Sync the commit before acknowledging | A second sync in every commit, and on a majority, or the leader's death undoes it. |
| Insist on the best log for 8 s, as the roll call did | Leaves the four above. |
| Insist on it for ever | Its owner may die with an entry that never left it. Breaks promise 5. |
| Copy the witness's entries, and then stand | It alone would also carry on through the partition. But it is a second way to replicate, with snapshots, and false entries could spread by it. [We came back to it.](#waiting-broke-promise-5) |
| **Insist on each witness's log for as long as it answers** | Chosen (`peers_ahead.rs`), for starts and connections alike. |

A leader also compares the hash at the end of each peer's log with its own, and gives up its disk if the entry is of its
own term and it does not have it. A request for a vote carries the hashes of the last two entries, which is as far as a
leader gets alone, and a node that has others in those places refuses. It says so, and the candidate then counts as no
witness, or those who wait for it would wait for ever.

It costs 28 bytes for each connection, 52 for each request for a vote, and nothing in a commit. A failover takes the
same time, to the nanosecond in the test. It takes 8 s longer if a node connects, names an entry that nobody else has,
and dies. Beyond 128 nodes a candidate makes connections, and may learn that it should leave the election to a better
log.

We found no cure for frozen peers that make a majority with the resumed leader. They are in just the state that they
once really had, and an ordinary commit does not wait for the rest.

## Waiting broke promise 5

A witness that reached a needed voter, but no majority, now stalled the cluster for as long as that partition lasted. We
wrote that down as a trade-off, and 500 seeds of the simulator passed. Then
`cargo xtask sim cluster --starved --seed 133` failed: four sound nodes of seven elected nobody for 30 s, with no disk
gone back at all. **It was a bug and no trade-off,** since any majority must do.

| Cure | Verdict |
|---|---|
| Give up on a witness 8 s after a majority without it has answered | Keeps promise 5. But it loses an acknowledged entry that a live node still has and can send, so a test would have had to go. |
| **Borrow the witness's log** (`loan.rs`) | Keeps both, and no test changed. |

A loan is an ordinary append or snapshot, taken only if it leaves the log better, and confirmed to nobody. It comes
after 4 s without a leader, by when a false log has usually been disputed, and is not lent.

Our first version lent only from a node that might vote. But a witness that reaches too few has not finished its roll
call either, which is the very case. A new story and `--straggler --seed 369` both found that. After it, 3,000 seeds in
each of seven modes of the simulator passed.

A review then had nodes borrow at every chance. That made 7,600 loans in 2,500 seeds, and lost nothing. It found one
more stall: a link that worked for one second in four kept a witness from being given up, and missed every request for
its log. After 8 s a node now asks at every call, and the lender holds back copies of a large loan.

## What it costs, and what it cannot do

A restart on a bare majority takes 2 s longer, and about 8 s if the best log's owner answers and then dies.

If a disk goes back, and every node that knows of anything it forgot is unreachable, the survivors are indistinguishable
from a sound majority that we have promised to carry on with. That is a majority failed;
[the documents](../crates/ledger/README.md#what-cannot-be-detected) have the argument.

Two things in the `raft` crate had to be worked round. A leader never lowers its idea of what a follower has, and would
ignore a wiped one for ever, so we reset it on a contradicting rejection. And a follower believes the commit index in a
heartbeat, so ours carry none that Raft sees.

Our first roll call called everyone again whenever it heard from someone new. That is fine for five nodes, and swamped
the network when hundreds started at once; it now calls back only the caller.

## Two histories: the rules in full

If a majority fails at once, as when [a disk goes back unseen](../crates/ledger/README.md#what-cannot-be-detected), two
histories can commit, even in one term. The node that caused that is usually a lost disk by then, so the two sides may
be no majority without each other. One side therefore *yields*, in
[`raft/yielding.rs`](../crates/ledger/src/raft/yielding.rs): its nodes stop, keep a copy of their logs in quarantine,
and start again with empty logs, but with their votes. They never again elect a log that ends before the commit that
they yielded to, so nothing that the histories share can be lost.

A node yields to a later leader that lacks its commits, or to a history that has committed further than its own. What
only its history had is then only in the copy, and `status` warns of that. If two logs differ only in entries that
neither knows to have committed, either may be the true one, and neither yields, but for a node that only fetched its
own, once it and the candidates that have a rival entry are a majority without its author. An entry that a client has
heard of is [final](../crates/ledger/README.md#the-rule), so each node that made it so, and has not gone back, can show
its commit. Unless the other nodes can elect a leader without one of them, they say so, and wait for an operator to
[salvage](../docs/runbook.md#a-majority-of-the-disks-is-lost) the cluster.
