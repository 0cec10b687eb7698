# The promises, and the evidence for them

**Measuring and testing.** Not a decision: every promise, the checks of it, and their latest results.

Three things test the promises. The [black-box checker](../checker) was written from these documents alone. It records
what real clients send to real processes while nodes fail, and checks the record. `cargo xtask sim cluster` runs the
shipping node logic under simulated networks and disks. `cargo xtask sim progress` does the same for
[progress tracking](../crates/progress/README.md). The checker is a step of `cargo xtask test`.

The checks named after the first table are functions in [`checker/blackbox/verify`](../checker/blackbox/verify). Their
figures are from [the longer run on 16 machines](checker-runs.md#on-16-machines), **which was made before the
redesign and with the earlier algorithm for rings.** See also [what has been run](#what-has-been-run), and
[what is known to be broken](#known-to-be-broken).

## Every promise, and its latest result

This list was made from the documents at commit cef0337, by somebody who had not read the code, and is never shortened.
They check it with every node as its own process, under load and faults, by recording what clients send and get back.
"Held" means only that this found nothing. Each case of **broken** is among the
[known issues](../docs/known-issues.md), whether that check or a test of our own shows it.
A fork breaks many promises at once: P11 to P14, P16 to P18, P23, P25, P28 and P29 held only outside the forks of P1.
[The journal](checks-of-the-fixes.md) has each check, with its failing runs.

P52 and later were added in the same way. [The latest check](check-of-increments-and-reads.md) says which
code it ran on, and what it left out.

| | Promise | Result |
|---|---|---|
| P1 | An acknowledged batch is never lost, whatever crashes or restarts. | **Broken** by machines that go back in time unseen, which is outside [the assumption](../docs/concepts.md#the-one-assumption). |
| P2 | An epoch is announced only after its close, with all its acknowledged input in the output. | **Broken** where those fork the cluster. |
| P3 | An announcement is never retracted or contradicted, on any node, after any recovery. | **Broken** likewise. |
| P4 | Each epoch's output equals one failure-free run over the acknowledged input. | **Broken** likewise. |
| P5 | Announcements come in epoch order, without gaps or repeats, also across a resume on another node. | Held. |
| P6 | Refused input is never applied, and no batch is half applied or doubled. | Held. |
| P7 | Once faults stop and any majority can reach each other, stalled epochs complete within 30 s, with no operator. | **Broken** by work that a recovery repeats, by tight disks, by some patterns of poor links, by a thin link, by frozen workers, and by a fork during a growth. |
| P8 | A node that comes back with an old or empty disk catches up before it votes or answers. No node names a "latest epoch" older than one a client had before it started. | **Broken** by restores without a trace. |
| P9 | *Target:* 99% of epochs are announced within 300 ms of closing, at 2M changes a second among 400M accounts on 128 machines, with hot accounts and slow workers. | Not exercised by this check. [The benchmark meets it](traced-runs.md#what-the-seventh-says), with no worker slowed on purpose. |
| P10 | *Target:* works on up to 1,000 machines, without progress traffic growing as workers squared. | Not exercised. [Shown only in the simulator](earlier-figures.md#simulated-clusters). |
| P11 | Sending an id again, to any node, gives the same reply and applies nothing twice. Sequences may skip and come in any order. | Held. |
| P12 | The same id with other rows gets `409 batch-conflict`; only one version is applied. | Held. |
| P13 | A pinned batch joins its epoch or none. Up to 20 ahead is taken; further gets `epoch-ahead`. | Held. |
| P14 | Every failed `PUT` says `refused` or `unknown`. Resending settles an unknown, and `epoch-closed` is final. | Held. |
| P15 | CSV and Arrow (any integer width or strings, any column order, up to 32 MiB) mean the same. One bad row, a wrong type or too large a body refuses the whole batch. | Held. |
| P16 | Ids are remembered for 300 epochs (up to a million). A forgotten id gets `410` and is never applied again. | Held. |
| P17 | Sessions are not rationed, and last 300 epochs after their last batch. An ended one gets `410`; one beyond the open epoch `409`. Names in use never wait. | **Broken** in a salvaged cluster, for [sessions that lack its id](bugs/salvaged-cluster-shuts-out-a-late-session.md). Held otherwise. |
| P18 | A close fixes the epoch for good and opens the next. Closing again is harmless, and closing ahead gets `409`. | Held. |
| P19 | With `part`, an epoch closes only when all K have voted. With `after`, a vote counts only when the epoch has N batches of that producer. | Held. |
| P20 | A minority acknowledges nothing. | **Broken** as P1 is. |
| P21 | Errors are `problem+json` with the documented status and `code`; `429` and `503` have `Retry-After`; an unknown parameter gets `400`; there is no `500`. | Held. |
| P22 | The cluster id never changes, is on every reply, and a request that names another gets `409`. | Held. |
| P23 | A resume with the right `chain` is accepted on any node; a wrong one gets `409 history-changed`. | Held. |
| P24 | The feed of epoch E, renames first, turns the output of E-1 into that of E. | Held. |
| P25 | An account's ring and size are right as of the epoch named, which is an announced one. An epoch that is not closed gets `404`. | Held in these runs. |
| P26 | Pages of members are right, ascending and complete. | Held. |
| P27 | Pages of links, with their sums, are right, ascending and complete. | Held. |
| P28 | An announced epoch can be read on any node: announcements and changes for 300 epochs, look-ups for 20, at least, counted in epochs closed after its announcement. Older ones get `410`, never a wrong answer, as do look-ups and a job's own feed from before a change of build. | Held in these runs. **Broken** for a node that has [no sound detour](bugs/node-with-no-sound-detour-serves-nothing.md) to the leader. |
| P29 | A node answers status `200` only when it can vouch for it: its epochs and chain are true, and a node that is cut off says `503` and ends its streams. | Held. |
| P30 | No fault needs an operator: no node exits by itself (but for the documented stops), and every node that comes back serves and becomes ready. | **Broken** by disks that are outgrown, by a stack overflow, by frozen workers, and by a fork during a growth. |
| P31 | A wiped, old or corrupt disk is rebuilt. `/readyz` `200` means whole, so disks can be replaced in turn going by it alone. | Held in these runs. **Broken** where the state has outgrown the disks, and no other majority is whole, and under a load that repair cannot keep up with. |
| P32 | Damage under a running node is found: files within half a second, rot in 5 minutes. A node whose log is harmed stops, and needs only a restart. | Held. Rot in a log was last timed at cd2874f. **Broken** by a write at the very moment of one of the node's own. |
| P33 | Nothing that may be a last copy is deleted: a log that is given up is quarantined, and status warns. | Held. |
| P34 | Restarting is always safe: SIGTERM exits with 0 after 3 s; SIGHUP, SIGUSR1 and SIGUSR2 are ignored; rolling and full restarts lose nothing. | Held. |
| P35 | Nodes are added and removed, dead or alive, under load. The change survives interruptions and lost nodes, can be repeated or called off, and removed nodes stop. | Held in these runs. |
| P36 | A disk from before the cluster grew cannot fork it. | **Broken** by a restore without a trace. |
| P37 | A cluster forms only by `form`, once. `form` is safe to repeat, race or crash. Empty nodes never form one. | Was broken by a forced `form`, or edited addresses. Since fixed, and tested in `operations/forming.rs`. |
| P38 | Replicas change no answer. With two, one node's loss does not stall announcements, but for about 1 s if it leads. | Answers held. **Broken** soon after a node was dropped for being slow or badly connected, or most nodes have each failed several times. Losing the leader has left gaps of 1.4 to 2.6 s on a busy machine. |
| P39 | A folder of another node or cluster, a folder in use, a bad configuration or another build stops the node with one line. | Held. |
| P40 | With a majority of disks lost, the rest refuse for ever and invent no history. `salvage` only reads, makes a new id and reports what is missing. Unreadable data is reported, and input refused. | Held. |
| P41 | If every disk is restored from a copy, clients that follow announcements stop at the other history. | Held. |
| P42 | A full, slow or hung disk, or too little memory, network or CPU, slows or refuses input and nothing worse. It clears by itself. | **Broken** by tight disks, by quotas, by slow reads of `/proc`, and by slow or congested links. |
| P43 | A machine resumed from a memory snapshot is exposed, stops, and harms no other. | Held, with no true snapshots. **Broken** by a resumed leader. |
| P44 | `change-job`, `upgrade` and `resume` lose nothing, contradict no announcement and survive crashes. A job's failure leaves the nodes up. Differing digests stop announcements. | Held, with job failures and differing builds of `hops` alone. **Broken** by a stack overflow, which stops the nodes that meet it. |
| P45 | Under steady load, memory and disk level off. Idle and slow clients make way for others. | Held for ten minutes. A run of 25 minutes last held at d53f762, and idle clients at cd2874f. |
| P46 | With credentials, only `/`, the three probes and `/openapi.json` need no token. A read token cannot write, and a write token cannot administer. | Held. |
| P47 | With credentials, nodes speak only TLS 1.3, and accept only peers with a certificate for the id that they claim. Without them, a node will not listen beyond loopback. | Held. |
| P48 | Tokens and certificates can be replaced with no loss of data. | Held. |
| P49 | The Kafka connector applies each record exactly once, through crashes and with two copies running. | Held. |
| P50 | The Python and Rust clients and the commands retry safely, move between nodes, and stop at another cluster or history. | Held. |
| P51 | P1 to P7 hold for any job that keeps the contract, nested loops included. | Held for the examples, but **broken** wherever those are. |
| P52 | A later page (`after`) with no `epoch` gets `400`, so pages never mix epochs. | Held |
| P53 | One `init` makes one cluster, whatever its addresses, and however its folder or ticket is copied. `ticket` and `form --ticket` are safe to repeat. *Exception claimed:* a permit that is put back without a trace. | **Broken** once by copying a backup over the folder. Fixed. |
| P54 | A folder's vote goes to one whole copy, and only after `release`. A backup is refused. Each step is safe to repeat, and the original may be deleted once `vouch` has succeeded. | **Broken** once: a copy without its fragments was accepted, and a batch lost. Fixed. |
| P55 | `add-node` refuses a lone node, and refuses while the members that are down, and one more, are a majority. *Exception claimed:* a member that fails just before or during the growth. | Held, but for the exception, which does fork |
| P56 | After `upgrade` or `change-job`, the new build answers no look-up or rings feed of an earlier epoch. This narrows P28, which excepted only `change-job`. A build with other digests is refused, and the old one runs again. | Held |
| P57 | A job change whose digests differ begins a new history: old chains and its first feed get `409`, earlier feeds `410`, and later digests are a fresh cluster's. No batch is lost. If they match, readers notice nothing. | Held |
| P58 | A cluster of edfac79 upgrades, running or stopped, with nothing lost. Until the trial has passed, the old program can open the folders. Afterwards it refuses them. Those of cef0337 migrate. | Held. Migration not exercised |
| P59 | `grow` moves all that a lone node has to a new cluster, survives interruption, and retires the old folder. | **Broken** once: `vouch` refused its folders, and those of `salvage`. Fixed. |
| P60 | `replay`, run again, applies nothing twice, and sends nothing if earlier rows or the flags differ. It closes no epoch of input that may be cut off, and checks a file first. | Held |
| P61 | The Python client is safe after `fork`, pickling and interruption. An interrupting exception keeps its type, and has the `batch_id`. A large table is checked whole, then split. | No row was lost or doubled. The type was not always kept. Large tables not exercised |
| P62 | An epoch that holds a Kafka record holds all that were acknowledged before it was produced. `offsets` is exact. Every kept announcement is published, and a gap is recorded. `--nothing-lost-before` covers one election. | Held |
| P63 | The connector reads the listed encodings, and stops at one that it recognizes but cannot read. | **Broken** once: ten common encodings were set aside. Fixed. |
| P64 | All that is written in a data folder is private, and so are keys, tokens and logs. | Held |
| P65 | A node does not start on a VMClock device that it cannot read. One that wakes from a pause connects afresh. | Held. The default device and the unit not exercised |
| P66 | A bookmark is kept as safely as a batch. Each version has one value, a repeat is harmless, and a list has every change that was acknowledged before. | Held. The limits not exercised |
| P67 | `load`, run again after any failure, applies each row once, under any name or format, and returns when all are announced. It checks files first, and refuses cut-off pipes and changed files. | **Broken** once: a cut-off pipe doubled rows. Fixed. |
| P68 | An epoch that closes during an unfinished load has `"loading": true`. | Held |
| P69 | CSV as people save it gives the clean file's result, or a refusal that names the cause. | Held: 54 cases |
| P70 | A checkpoint that is a chain of increments restores the same state, wherever in the chain nodes fail. | Held: 36 kills in chains, on checkpoints of up to 70 MiB |
| P71 | `closed_at` is the same in every announcement and read, and never decreases. No minority's clocks advance it. `close?at=` sets it. | **Broken** at edceead9: a new cluster's first epochs could have none. Fixed. Skewed clocks only in `acceptance/test_clocks.py` |
| P72 | A bulk look-up is of one epoch, in the order asked, for up to 10,000 ids. A read token is enough. | Held: 286 replies. The token not exercised |
| P73 | Pages of rings are right and complete, largest first, and equals in ascending order. | Held: 373 pages |
| P74 | An export is one epoch's whole output, negative sums included. Its file appears only when complete. It holds its epoch, and `load` reads it back. | Held. Holding not exercised |
| P75 | Hubs and a ring's links are exact. A path is a shortest one, and a search that gives up gets `422`, never null. | Held. The `422` not exercised |
| P76 | History is kept for `--keep`, as far as `--keep-bytes` allows, and `oldest_epoch` is true. | Not exercised beyond P28 |
| P77 | `follow` gives a snapshot and then every feed, and a new snapshot after a gap. | Not exercised |
| P78 | Survivors of a failure roll back in memory, and only lost workers are fetched. No answer changes, however often that happens. | Answers held. What was fetched was not measured. |
| P79 | Workers are fetched ahead of a node's return or a resize. A failure meanwhile changes no answer. | Answers held. The pause was not measured. |
| P80 | A leader that gets SIGTERM hands over and exits with 0. Nothing is lost if it is killed or frozen meanwhile. | Held. |
| P81 | Checkpoints on nearly full disks restore the same state, and input goes on. | Answers held. **Broken** at a bare majority, where input stopped, which is a [known issue](../docs/known-issues.md). |
| P82 | Rings are exact for any shape of graph, including bulk loads, hubs, floods of changes to one account, long chains and splits of a giant ring. | Held. |
| P83 | Nodes without workers give the same answers. Above 48 nodes, work on a close that never becomes final leaves no trace. | Held on 50 nodes. Whether such work was begun cannot be seen from outside. |
| P84 | A sighted pair keeps its greatest `until`, and is linked in exactly the epochs that close before it. An unlink forgets a pair before the epoch's other rows. | Held. |
| P85 | An account that is ignored or over its limit connects nothing from that very epoch, and its links come back afterwards. Within an epoch, `true` and the greatest limit win. | Held. |
| P86 | Flags change no ring or digest. Every `flagged` count, list of flagged rings and path to the nearest flagged account is exact. | Held. |
| P87 | Each epoch has exactly the alerts that the rules give, with or without `max_size`. They are final, in order, and can be resumed or paged on any node. | Held. |
| P88 | Evidence has one ring's members, flags and links at one epoch, with that epoch's time and chain. Over 100,000 members get `422`. | Held. |
| P89 | Two different text ids are never one account, even if their codes collide. Rings' names, `kinds` and the digest follow the codes. | Held. |
| P90 | A backup holds an announced epoch, no older than the latest when it began, even if nodes fail meanwhile. No acknowledgement or announcement waits for the store. | Held. |
| P91 | `form --from` gives a cluster with a new id, on any number of nodes, with the epoch's state, digest, chain and batch ids, and no later input. It can be killed and run again. | Held. |
| P92 | `--at` restores the last epoch that closed by that time, as far back as `--archive-keep`. A damaged or missing file stops the restore. | Held. |
| P93 | The Kafka connector applies each committed record once, and none of an aborted transaction. After a restore, it and `load` find their places. | Held, with one broker. |
| P94 | A `read_committed` reader of the alerts topic gets each alert once, in the order of the epochs. | Held through faults, with one broker. **Broken** at edceead9 after a restore. Fixed. |
| P95 | The connector supports TLS, SASL and Avro, feeds any input, and commits offsets for lag monitors. Passwords and the store's credentials are never printed. | Not exercised by this check. |
| P96 | A named token has exactly its rights, on every node, once `add` returns. A token with no rights learns no account's name. | Held. |
| P97 | Once `revoke` returns, no node takes the token, and its streams and uploads carry nothing more. A node that is cut off for 5 s takes no named token. No token revokes itself. *Exception claimed:* a token from `init`, on a node that has not heard. | Held. |
| P98 | Named tokens are gone after a restore, `salvage`, `grow` or `replace-keys`. | Held. `salvage` and `grow` not exercised |
| P99 | The ledger keeps the last 1,000 actions of administrators, unless the node dies just then. Refusals are logged up to a limit. No secret or query is logged or stored. | Held. The 1,000 not exercised |
| P100 | `tidewater.local()` starts a cluster, which stops at `stop()`, when nothing refers to its client, or when Python ends or is killed. Its data is then deleted, unless it has a folder. | **Broken** at cb717658 and 99a5f20d: a second call on a folder stopped the first cluster. It restarts it, which the manual now says. |
| P101 | An epoch that leaves a text id unused releases its code, and the id is new if it returns. Past epochs, feeds and alerts still name it rightly. It leaves memory within 128 epochs of their expiry. | Held. Memory not measured |
| P102 | Nodes share a restore's reading. If one is killed meanwhile, the command can be run again, and the new cluster has everything. | Held. |
| P103 | After a restore, the connector applies what the cluster lacks, and publishes from the last epoch that both histories share. | Held. |
| P104 | A rolling upgrade loses nothing and changes no answer, in any order and through faults. It can be taken back before the last node. Only the old build's look-ups and rings feed go. A build with other digests is refused. With two replicas, neither it nor a rolling restart delays an epoch. | Answers held. **Broken** from cb717658 to 67fa3172, where input stopped. The tests now refuse such a change to a message. The delay, and a build with other digests, not exercised |
| P105 | An archive that cannot keep up warns, has a gap, and begins again. Epochs on both sides can be restored, and a time within it is refused. | Held at cb717658. Three later runs filled their disks, and reached no restore. |
| P106 | Above 48 nodes, no client sees the result of a wrong guess. | Held. |
| P107 | Above 128 nodes, where traffic is relayed, P1 to P7 hold. | Answers held. Two recoveries took 46 s, far short of CPU. |
| P108 | The five promises hold when nodes lose power, all at once too, and when their clocks are wrong. | Promises 1 to 4 held on 16 machines at 419adbfb. **Promise 5 was broken** in two recoveries of nine: 32.7 and 35.4 s. |
| P109 | Promise 5 holds with syncs of 1.5 s (300 ms on nearly full disks), saves of 15 s, 25 Mbit/s, 8% of packets lost, and shared cores that do not suddenly become much slower. This narrows P7. | Only shared cores were exercised. |
| P110 | An administrator's action is confirmed only once its entry is saved. Entries are true, and have no query or secret. | Held. |
| P111 | A node that has heard from no majority for 5 s serves tokens from `init` only its metrics, past announcements and traces. This replaces the exception of P97. | Held, on seven routes. |
| P112 | A collection's output, its rows for one key and its feed are those of a run from scratch. Every `delta` is 1 or -1. Feeds survive an upgrade. | Held, also through upgrades from edfac79. |

[Another journal entry](outside-check-of-rollbacks-and-alerts.md) has the runs for P71, P74, P75 and P78 to P95, and
[a third](outside-check-of-upgrades-and-tokens.md) has those to P107. [A fourth](outside-check-of-jobs-and-files.md) has
the rest.

## The five promises

They are to hold while failed nodes are a minority. A node with a wiped, rolled-back or damaged disk counts as failed
until it has rebuilt it. Every case in which one does not is a bug, and among the
[known issues](../docs/known-issues.md).

| | Promise | Checks | Evidence |
|--:|---|---|---|
| 1 | An acknowledged batch is never lost. | `announcements_are_right`; `the_feed_leads_to_each_output`, which names a lost or doubled batch | All 39,662 of the checker's acknowledged batches were in their epoch's output exactly once, and the load's rows added up. |
| 2 | An epoch is announced only when it is complete, and is never taken back. | `announcements_are_right`, `announcements_follow_their_close`, `announcements_are_final`, `no_node_goes_back_in_time` | 58,732 announcements from all 16 nodes agreed, before and after each recovery. |
| 3 | Each output equals a run without faults. Announcements come in order. | `announcements_are_right`, `look_ups_match_the_output`, `announcements_come_in_order` | All 874 digests equalled a union-find's, as did 4,319 replies from the feed and 198,359 look-ups. |
| 4 | Input may be refused, but is never half applied. | `batches_have_one_fate`; `the_feed_leads_to_each_output`, which names a batch that was half applied, or refused and yet applied | None of 10,082 refused, malformed or cut-off batches left a trace. All 2,300 unknowns were settled. |
| 5 | With any majority, stalled epochs complete within 30 s of the last fault. | `stalls_end_within_30_seconds` | The longest of 22 was 11.9 s, for a fault during the bulk load, and the next 7.3 s. [Overloaded machines have taken longer](#known-to-be-broken). |

## What else the documents promise

| Promise | Where | Check |
|---|---|---|
| Sending an id again, to any node, gives the same reply and applies nothing twice. Other rows under it get `409`. | [api](../docs/api.md#send-a-batch) | `batches_have_one_fate`, with resends and one id raced on two nodes |
| A pinned batch joins its epoch or none, and `epoch-closed` is final. | api | `batches_have_one_fate` |
| Every failed `PUT` says `refused` or `unknown`, and every unknown can be settled. | api | `failures_say_what_became_of_the_batch`, `batches_have_one_fate` |
| Sequences may skip, and come in any order. Ids are kept for 300 epochs. | api | `failures_say_what_became_of_the_batch` |
| A close fixes the epoch for good. Closing again is harmless, and closing ahead is refused. | [api](../docs/api.md#close-an-epoch) | `closed_epochs_take_nothing_more` |
| An epoch waits for all `K` votes, and for the batches that `after` names. | api | `announcements_follow_their_close`, `batches_have_one_fate`. On one machine only. |
| A subscriber resumes on any node with no gap and no repeat. `Last-Event-ID` overrides `from`. | [api](../docs/api.md#follow-announcements) | `announcements_come_in_order` |
| An epoch has one `chain`, on every node and after every recovery, and no node lets a subscriber resume on another. | api | `announcements_are_final`, `chains_tell_histories_apart` |
| Every reply from the feed, renames first, leads from one output to the next. | [api](../docs/api.md#read-what-changed) | `the_feed_leads_to_each_output`, for every epoch |
| Look-ups and pages of members are as of an announced epoch. | [api](../docs/investigating.md) | `look_ups_match_the_output` |
| An announced epoch can be read on any node, for at least 300 epochs or 20. Once it is no longer kept it is `410`, never wrong. | [api](../docs/api.md#what-is-kept) | `announced_epochs_can_be_read_anywhere` |
| A restarted node does not answer about "the latest epoch" until it has caught up. | [recovery](../crates/cluster/README.md#a-node-that-comes-back) | `no_node_goes_back_in_time`. **Found broken; fixed.** |
| A minority acknowledges nothing. | [runbook](../docs/runbook.md#no-majority) | `a_minority_acknowledges_nothing` |
| The cluster id never changes. | api | `it_is_one_sound_cluster` |
| A read token cannot write. | [api](../docs/security.md#credentials) | `batches_have_one_fate` |
| No token, a false one, TLS 1.2 and a peer without a certificate are turned away. | [api](../docs/security.md#credentials) | The client `intruder` |
| A body of over 16 MiB is read. One of over 32, of another type or for another cluster is refused. | [api](../docs/api.md#errors) | The client `intruder` |
| A node with a wiped, old or corrupt disk rebuilds it by itself. | [durability](../crates/ledger/README.md#when-a-disk-goes-wrong) | The faults `wipe`, `roll-back` and `corrupt`, and then the loss of other nodes. **Found broken** for corrupt fragments, and for [one kind of corrupt log](black-box-checker.md#bugs-found); both fixed. |
| Disks can be replaced in turn, going by `/readyz` alone. A cluster that cannot read its data says so and refuses input. | [durability](readiness.md#when-a-node-is-ready) | `processes/readiness.rs`, and the simulator's last act. **Found broken**; fixed. |
| A node that may hold the last copy of something keeps it and raises an alarm. | [durability](quarantine.md#nothing-that-may-be-a-last-copy-is-deleted-the-rules-in-full) | `processes/quarantine.rs`. **Found broken**; fixed. |
| A node with a full disk carries on, and needs no restart. | [runbook](../docs/runbook.md#a-full-disk) | The fault `full-disk`. **Found broken**; fixed. |
| An old disk or a torn log is exposed by any one node that knows better. | [durability](../crates/ledger/README.md#what-cannot-be-detected) | The fault `roll-back-barely-seen`: those who forgot and those who never knew make a majority |
| Fragments harmed under a running node are counted before `/metrics` answers, and rebuilt. | [durability](finding-damage.md#finding-damage-the-rules-in-full) | The faults `damage-fragments` and `rot`: other disks are wiped the moment that it says it is whole |
| A node whose log is harmed while it runs stops, and needs only a restart. | [durability](../crates/ledger/README.md#when-a-disk-goes-wrong) | The fault `damage-log`. **Found broken** in two ways; fixed. |
| A cluster may grow until its initial nodes are a minority. Wiped and cut off, they form no second cluster. | [durability](forming.md#forming-only-once-the-rules-in-full) | The fault `outgrow-originals` |
| Removed nodes stop. Started again with empty folders, they form no second cluster. | [durability](forming.md#forming-only-once-the-rules-in-full) | `checker/run refound` |
| A machine resumed from a snapshot stops, harms no other, and needs only a restart. | [durability](one-handshake.md#a-machine-resumed-from-a-snapshot-the-rules-in-full) | The fault `resume-snapshot`, on QEMU machines |
| A crash of `form` or of any node while the cluster forms does no harm, nor do two `form`s at once. | [api](../docs/operating.md#start-a-cluster) | The start of every run with `--harder` |
| SIGTERM ends a node with 0, and a rolling restart is safe. | [runbook](../docs/upgrades.md) | The fault `rolling-restart` |
| The cluster settles with links left cut, with a flapping node, and after overload. | [recovery](../crates/cluster/README.md#how-a-failure-is-noticed) | The faults `partition-left`, `flap` and `starve` |
| Nodes are added and removed, dead or alive, with nothing lost or changed. | [runbook](../docs/operating.md#adding-and-removing-nodes) | The fault `resize`, and on 16 machines the replacement of an initial node and the removal of seven dead nodes |
| Replicas change no answer. | [recovery](../crates/cluster/README.md#replicas) | Every check, with `--replicas`. The fault `outage` makes them give way to one, and split again. |
| No fault needs an operator. | recovery | `every_surviving_node_serves_again`; a node that exits by itself fails a local run. [Still broken](../docs/known-issues.md) by faults that the checker does not make. |

Under load, the feed and look-ups are checked for the checker's own accounts, and digests and row counts for all.

## What the checker does not cover

| Promise | Evidence elsewhere |
|---|---|
| Kafka's records are applied exactly once, through crashes. | [`test_kafka.py`](../acceptance/test_kafka.py) |
| The Python client retries safely, sends Arrow tables, and refuses another cluster. | [`test_python_client.py`](../acceptance/test_python_client.py) |
| Input is refused while the state still fits on a majority, and room is kept for a checkpoint. | `memory.rs` in `crates/program/tests/operations`, and `memory.rs` and `space.rs` in `crates/cluster/tests/stories`. **Found broken**; fixed for memory, but [still broken](../docs/known-issues.md) on tight disks. |
| Every client stops when all disks are restored from a copy. | `cold_copy.rs` in `crates/program/tests/processes` and in the simulator, and the three files in `acceptance` |
| No build contradicts an announcement. A job's failure leaves the nodes up, and a job change cures it. | [`builds`](../crates/tidewater/tests/builds/main.rs) on real processes, and `cargo xtask sim cluster --releases`. [Still broken](../docs/known-issues.md) by a stack overflow. |
| Short of network, disk or CPU, the cluster is slower and nothing worse. | `cargo xtask sim cluster --overload`: [what it checks](finite-resources.md#the-checks). [Still broken](../docs/known-issues.md) on the slowest links. |
| The console says what is wrong, and nothing without a token. | [`test_console.py`](../acceptance/test_console.py) |
| Frontiers are exact, in any job. | [crates/progress/README.md](../crates/progress/README.md#how-it-is-tested). The checker runs only rings. |
| Latency, memory, relief of a slow node, and clusters of over 16 nodes | [performance.md](../docs/performance.md) |
| The README's commands print what it shows. | `cargo xtask test documents` |

Nor does it try a disk that hangs or fails a sync, the warning that no checkpoint fits, the alarm for digests that
differ, a change of tokens or certificates, a folder of another node or format, the limits on connections and producers,
the loss of a majority of the disks, Arrow batches under faults, or how soon a failure is noticed. It accepts `429` and
`503` at any time. It cannot see whether [a log was fetched](../crates/ledger/README.md#whom-it-may-vote-for);
`peers_ahead.rs` in `crates/ledger` tests that.

[The journal](black-box-checker.md) tells of the bugs that it found.

## What has been run

[The journal](checker-runs.md) has each run, with its commit, its seed and its faults. None gave a wrong
answer or lost a batch, though runs of the fault `resume-snapshot` have failed, by giving one stale status, and once by
missing the 30 s. [That status is fixed](bugs/paused-leader-vouches-for-stale-status.md), but the fault has
not been run since. All but the last were made before [the redesign](redesign.md), and all before
[the fixes since cef0337](checks-of-the-fixes.md).

| Where | What | Longest recovery |
|---|---|--:|
| [16 machines, at a tenth of the target's load](checker-runs.md#on-16-machines) | 22 faults, among them power loss, full and harmed disks, skewed clocks and resizing | 11.9 s |
| [The same, with a harsher plan](checker-runs.md#again-after-the-last-fix) | 20 faults, most of them during a checkpoint | 19.2 s |
| [One machine, with 3 to 9 nodes](checker-runs.md#on-one-machine) | The faults that need a hand on a node's files or memory. Two runs failed, through a wrong test and a wrong launch. | 12.4 s |
| [One machine, by two separate checks](checker-runs.md#after-the-fixes-for-lost-data) | 1,205 faults in 111 runs, and operators' mistakes | 13 s |
| [One machine, by another separate check](checker-runs.md#after-the-redesign) | 453 faults in 32 runs, on awkward graphs | 24.9 s |

## Known to be broken

The [known issues](../docs/known-issues.md) have every bug that a test shows. These misses of the 30 s were
seen with the earlier algorithm for rings, and have not been repeated since.

1. **With far too little CPU.** With 16 nodes on one machine whose load average was 100 to 600, six recoveries took 31
   to 44 s. They did settle, and no answer was wrong. Slow disks do the same:
   [with syncs of 4 s](slow-disks.md#slow-disks-the-rules-in-full), a restart of the leader takes about a minute.
2. **With far too little network.** With all 16 nodes' traffic sent through one proxy of about 190 MB/s, only one run in
   five passed, and one recovery took 61.5 s. [These runs](checker-runs.md#short-of-cpu-or-network) were made
   before senders became [paced by their receivers](flow-control.md#the-rules-in-full).
