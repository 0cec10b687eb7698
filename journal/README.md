# The journal

Why Tidewater is as it is. Each entry is one decision: the problem and how we knew, the options with their numbers, what
we chose, and what we got wrong. Where a choice was argued and not measured, the entry says so. An entry describes its
own moment; for how things work now, see [the manual](../README.md#the-manual).

[The bugs](bugs/README.md) have an index of their own. `cargo xtask wrap` writes both indexes from the entries. After
its title, a decision opens with its topic in bold and a one-line summary, and a bug with its state in bold.

## Where to start

1. [pacing](pacing.md): what a hop, a packet and a wait cost on real machines. Most other choices rest on these figures.
2. [tree-of-sums](tree-of-sums.md): how an epoch is known to be complete.
3. [ledger](ledger.md): what "any majority" costs.
4. [generations](generations.md): one cure for every failure.
5. [first-version](first-version.md), then [fast-rings](fast-rings.md): the obvious algorithm for rings, and what
   replaced it.
6. [bugs-found-by-the-simulator](bugs-found-by-the-simulator.md): what broke when we tried.
7. [redesign](redesign.md): what became simpler, what did not, and the words that older entries use.

<!-- `cargo xtask wrap` writes the rest of this page. -->

## Progress and the engine

| Entry | In short |
|---|---|
| [collections](collections.md) | Sum every epoch's changes in place, in keyed state, and let only aggregates wait for a frontier. |
| [columns](columns.md) | Keep one bit and one old value for each element that changes, and save only the words that differ, in byte planes. |
| [cost-of-workers-and-bytes](cost-of-workers-and-bytes.md) | Gather small deliveries until the close, let frames share a header, and pack edges, labels, ids and probes. |
| [early-cut-off](early-cut-off.md) | End the early part of an epoch's input before the close, so that most of its solving is done by then. |
| [engine-modules](engine-modules.md) | Fail on any import cycle between modules, and keep digests and epoch 0 out of the engine's core. |
| [exchange-flow-control](exchange-flow-control.md) | Pace records by a window, pause long work while queues are full, and never refuse what has arrived. |
| [forecasting-the-close](forecasting-the-close.md) | The leader tells the members how an epoch will close while its last batches are still being stored. |
| [from-scratch](from-scratch.md) | Keep each change with its iteration, limit loops, and test every epoch against a run from scratch. |
| [heavy-roles](heavy-roles.md) | The root of a large replica gets 8 children, and is neither the leader nor a taker of input. |
| [own-jobs](own-jobs.md) | Give a job's author operators that cannot depend on order, and a kit that names the mistake. |
| [own-runtime](own-runtime.md) | Write our own runtime, and keep timely as an oracle and a yardstick. Its exchange within one machine is still faster. |
| [pacing-by-cost](pacing-by-cost.md) | Rest ten times as long as a packet is measured to take to send. Waiting for each peer's acknowledgement was slower on real machines. |
| [pacing](pacing.md) | Gather records by machine, relay them only when that saves packets, and rest after a burst. |
| [redesign](redesign.md) | Give the crates real modules and the field's words, and pace every sender. It left more lines, not fewer. |
| [saving-state](saving-state.md) | Cut a checkpoint by changing one number, and copy a key only when it is about to change. |
| [stable-placement](stable-placement.md) | Place a key by a hash of its encoding, and check its owner when it is added and restored. |
| [starting-early](starting-early.md) | A large cluster computes on batches and closes as soon as they are logged, and checks later. |
| [times-and-scopes](times-and-scopes.md) | One type of time, and nothing but keyed state passes from one epoch to the next. |
| [tree-of-sums](tree-of-sums.md) | Sum progress up a tree and send only frontiers down, instead of telling every worker. |
| [workers-and-threads](workers-and-threads.md) | A worker is a shard that any thread may run, not a thread. |

## Durability and recovery

| Entry | In short |
|---|---|
| [a-bare-majority-under-load](a-bare-majority-under-load.md) | With 65 nodes of 128 left, every byte still goes to all of them at half its size. No cheaper way keeps promise 5, so such a cluster takes only part of the full load. |
| [announcing-at-the-commit](announcing-at-the-commit.md) | A node passes on an announcement as soon as its entry has committed. The entry is still applied only once it is final. |
| [background-budget](background-budget.md) | Start only the checkpoint bytes that will be finished before the next close, by measured speed. |
| [backups](backups.md) | Pin blobs in the ledger, have every node copy a share, and archive the log itself. |
| [block-operations](block-operations.md) | Each block logs logical operations on its vertices, so an epoch saves about 1% of the state, and redoing it costs a fifth of a replay. |
| [builds](builds.md) | Let one build run at a time, named by its file's hash, and hand over behind a fence past which nothing was announced. |
| [bulk-loads](bulk-loads.md) | Mark a bulk load in the ledger as it closes, so that no restart can cost it its checkpoint. |
| [catching-up](catching-up.md) | Cut within a backlog, write only the images that a restore needs, and compress with zstd. |
| [chain](chain.md) | Hash each announcement onto the last, and have clients hand it back, since only they can tell a restored cluster from a restarted one. |
| [chains-of-increments](chains-of-increments.md) | Save what has changed every few epochs, with a rotating slice of the state. |
| [checkpoint-age](checkpoint-age.md) | Let a node that is behind with a checkpoint stop yielding to epochs, since the slowest node sets the length of the next recovery. |
| [checkpoints](checkpoints.md) | Save the whole state after every 1.5 s of work, in the quiet part of each second. |
| [checkups](checkups.md) | A minority that fails one small test loses its workers, whatever the load. |
| [cluster-modules](cluster-modules.md) | Sort the cluster crate by responsibility, and keep three kinds of relay. |
| [coded-numbers](coded-numbers.md) | Write each field of a column or a journal as distances from a guess, with zstd for the tokens alone, which leaves a sixth fewer bytes for about the same CPU. |
| [early-elections](early-elections.md) | Followers that measure their leader's gaps replace it in 0.4 s, and nodes tell clients when they may have been cut off. That is a patch, and not yet in the product, since one story fails with it. |
| [fewer-images](fewer-images.md) | Cut at most every sixth cheap epoch, count a filling history as state and not as changes, and let a late member pack several workers at once. |
| [finding-damage](finding-damage.md) | Keep a copy of the log's latest write, watch the files' fingerprints, and doubt every fragment at the first sign of damage. |
| [flow-control](flow-control.md) | Pace senders by what receivers have finished, probe behind the data, and give up only what has stalled. |
| [forming](forming.md) | Form a cluster only on command. Lifting the limit on growth then uncovered two forks that it had hidden. |
| [generations](generations.md) | Cure every failure by restoring a checkpoint and replaying, after 2.5 s of silence. |
| [increments-on-tight-disks](increments-on-tight-disks.md) | Keep room for an increment where that is less, and save only increments where no full save fits. |
| [job-failures](job-failures.md) | Catch a job's panic, try again one epoch at a time, and then halt just before the epoch that fails. |
| [large-checkpoint-of-a-small-graph](large-checkpoint-of-a-small-graph.md) | It was 300 epochs of history, and no leak. |
| [last-stalls](last-stalls.md) | Count only news as a leader's sign of life, move the workers off a node that cannot save, and take no steady input for a bulk load. |
| [lean-chain](lean-chain.md) | Keep the chain of increments, and leave out of it whatever a restore can write again. |
| [ledger-layout](ledger-layout.md) | Make rejoining one state machine, and keep each of its rules, since taking any out loses data or stalls. |
| [ledger-rounds](ledger-rounds.md) | Hurry the entry that closes, gather for each spread, count the quorum once, and push batches. |
| [ledger](ledger.md) | Every node votes in one Raft group, and holds a fragment of every payload. |
| [losing-replicas](losing-replicas.md) | A replica that is late in three epochs, and behind another, leaves its slow machines at once. Three or more replicas take only the machines that their workers need. |
| [membership](membership.md) | Copy every blob for a new set of nodes before that set has any say. |
| [mending-one-replica-first](mending-one-replica-first.md) | When every replica has lost members, mend the chain's owner first, give each of its members at most one lost worker, and fetch those while the failure timeout runs. |
| [old-disks](old-disks.md) | Record each start and each confirmation in the ledger, so that an empty or old disk cannot vote as its former self. |
| [one-handshake](one-handshake.md) | Let the ledger decide when a connection opens, on the proof of a ping and not of a sleep, so that a resumed machine can be simulated. |
| [one-way-to-plan](one-way-to-plan.md) | We built a single ledger command that plans any checkpoint, and have not merged it. |
| [overlay](overlay.md) | Above 128 nodes, bundle all control traffic over one grid, and go round a relay that gives no receipt. |
| [pacing-input](pacing-input.md) | Keep some room below the limit for each second that a save still needs, and give input that room evenly, at a pace that the leader sets. Input stops only at the limit. |
| [path-to-a-close](path-to-a-close.md) | Linger for company, relay, and send the close along with the last batch. |
| [pushing-large-batches](pushing-large-batches.md) | A taker sends a batch of up to 4 MiB straight to the members that will feed it. |
| [quarantine](quarantine.md) | A log that is given up is kept with its fragments, and raises an alarm. |
| [quicker-increments](quicker-increments.md) | An increment must outrun the changes on its slowest member, within the idle part of each epoch. |
| [quicker-recovery](quicker-recovery.md) | Have every survivor fetch, save more often, and stop waiting for the dead. |
| [readiness](readiness.md) | A node is ready only when its disk is whole, and data that cannot be read is listed in the ledger. |
| [replicas](replicas.md) | Two replicas hide a lost machine, at twice the state. They are the default from 16 hosts up. |
| [restarted-leader](restarted-leader.md) | Store the last term led, so that a resumed leader is exposed even after a restart. |
| [retention](retention.md) | Let an epoch age only by the epochs that close after its announcement, and have the engine tell jobs what to forget. |
| [returning-nodes](returning-nodes.md) | Send what was missed once, hold a batch in place of refusing it, and rebuild nothing that is not counted on. |
| [rolling-back](rolling-back.md) | Keep an undo log of keyed state, so that a new generation fetches only the workers that were lost, and a planned change fetches those ahead. |
| [rolling-upgrades](rolling-upgrades.md) | Try a new build as a shadow of the old one, and raise one format for disk and wire only when every node has it. |
| [running-ahead](running-ahead.md) | Beginning an epoch at its first commit gains 10 ms. It is built, and not yet in the product. |
| [salvage](salvage.md) | When most disks are lost, say so, and make a new cluster offline from what can be decoded. |
| [saving-in-step](saving-in-step.md) | Let a save take more of each epoch as unsaved work grows, keep the chain with an owner that lags, and make input wait early only after a failure. |
| [saving-on-small-machines](saving-on-small-machines.md) | Keep the chain with a replica that saving has slowed, and give slow increments fewer images and larger blobs. |
| [shared-relays](shared-relays.md) | Share relays among writers, gather replies by the quorum, and pace entries and probes. |
| [slow-disks](slow-disks.md) | Give an election no deadline, and back off every other wait for the disks. |
| [slow-recoveries](slow-recoveries.md) | Seal a checkpoint before announcing a bulk load, keep queues short, and let catching up come first. |
| [smaller-checkpoints](smaller-checkpoints.md) | Let the job pack its own tables, and go on saving them whole. |
| [spares](spares.md) | Keep workers where they are, and give none to a large replica's most burdened nodes. |
| [stored-formats](stored-formats.md) | A build reads every earlier format, and a command in the log raises the format once the build has passed its trial. |
| [straggler-rule](straggler-rule.md) | Relieve a node once the lateness that it has caused exceeds the cost of moving, and charge nobody under shared load. |
| [stragglers](stragglers.md) | Relieve a slow machine by measures that a hot key cannot fake. The next entry replaced its rules. |
| [the-last-member-of-a-save](the-last-member-of-a-save.md) | Let the chain's owner swap a slow member once a spare has fetched its workers, and have other nodes code the chunks of a member that is late. |
| [tracking-changes](tracking-changes.md) | Append each change to a list, and turn the list into bits at the cut, so that an increment costs what has changed and a change costs no extra cache miss. |
| [zones](zones.md) | Each zone gets a replica of its own, and no write waits for a zone. No quorum takes notice of zones. |

## The real machine

| Entry | In short |
|---|---|
| [a-change-wins](a-change-wins.md) | Versions rise along each partition, so no position or time of a database can lose a row. Repeats are left out by the connector, which then checks that they were repeats. |
| [admission](admission.md) | Size a node's window by how long batches take, share it fairly, and have producers halve theirs on `429`. |
| [bounding-a-lapse](bounding-a-lapse.md) | While memory is nearly full, the ledger holds the time of a close to a limit that the job names. |
| [checkpoint-reserve](checkpoint-reserve.md) | Have each disk keep as much room free as the ledger holds, so that the checkpoint that frees it fits. |
| [cold-state](cold-state.md) | Texts of ids, alerts and the stages' history leave memory for a file that is only a cache of the checkpoint. |
| [crowded-machines](crowded-machines.md) | Copy a late batch to a second node, and keep checkpoints out of queues and caches. Keeping cores awake was much slower. |
| [debezium-versions](debezium-versions.md) | A row's version is its place in the database's log, so the cluster ignores a repeat without anybody recognizing it. That was release 0.6. It lost rows, and [was replaced](a-change-wins.md). |
| [decoding-work](decoding-work.md) | Charge a body for the bytes that it points at, and stop decoding when its request is dropped. |
| [disk](disk.md) | Fragments go in plain append-only files, apart from the log. |
| [kafka-client](kafka-client.md) | Use librdkafka for TLS, SASL and transactions, and keep the exactly-once rules on top of it. |
| [kafka-order](kafka-order.md) | Hold a record for one more poll and merge by timestamp, so that every batch ends at a state that the topic was in. |
| [kafka](kafka.md) | Write down a batch's offsets before sending it, to apply each record exactly once. |
| [links-and-unlinks-in-one-batch](links-and-unlinks-in-one-batch.md) | One connector merges the partitions of all related topics, and sends their rows as one batch. |
| [log-file](log-file.md) | The log goes in one checksummed file with two slots, in place of an LSM tree and what watched over it. |
| [many-producers](many-producers.md) | Forward small batches to the leader, so that any number of producers make 40 blobs a second. |
| [memory-budget](memory-budget.md) | Refuse input by a forecast of what the fewest nodes would need, made from the size of the process. |
| [memory-over-an-hour](memory-over-an-hour.md) | Memory levelled off in both runs, and neither had a lasting refusal. |
| [moving-a-connector-to-keys](moving-a-connector-to-keys.md) | A connector that has sent signed rows switches to keyed rows in place, and epochs say `loading` until the operator has taken a snapshot and cleared the old sums. |
| [node-memory](node-memory.md) | Stop the allocator rounding up and hoarding, and give memory back only when it is needed. |
| [one-formula-for-memory](one-formula-for-memory.md) | The job prices what an epoch can reach with one formula, a floor is priced when it is offered, and each batch says whether it adds, lapses, reworks or frees. |
| [overflow-checks](overflow-checks.md) | A release checks the arithmetic of all our own crates. The cost is too small for the scorecard to show. |
| [producer-names](producer-names.md) | Ration names that are kept for good, and let a session's name carry its age so that it can be dropped. |
| [quick-machines](quick-machines.md) | Among hundreds of small machines, give the workers to the 72 with the shortest round trips. |
| [replica-size](replica-size.md) | Size a large cluster's replicas by their workers, leave the other nodes idle, and send less where packets are costly. |
| [reserving-for-a-lapse](reserving-for-a-lapse.md) | Count exactly what time alone can make the job do, add that up over all workers, and refuse sightings before any other input. |
| [reserving-for-the-stages](reserving-for-the-stages.md) | The job says what work it has yet to begin, and the forecast adds that. |
| [scorecard-sizes](scorecard-sizes.md) | The scorecard has the sizes at which the aims for speed are stated, a short form, and a baseline for each. It counts bytes by their use. |
| [scorecard](scorecard.md) | Simulate the time that other tenants steal, and count the job's barriers, hops and bytes. Both now foretell that ordinary graphs fall behind on 128 machines. |
| [security](security.md) | TLS between hosts by default, since it costs 1 to 4% of the CPU. |
| [slow-clients](slow-clients.md) | When connections or buffers run out, evict a client that keeps the node waiting, but never from the older half. |
| [slow-machines](slow-machines.md) | Move each role that an epoch waits for away from a machine that is short of CPU. |
| [tables-that-only-grow](tables-that-only-grow.md) | Keep the sources, their bounds and stray removals for good, since later answers depend on each. |
| [the-memory-guard](the-memory-guard.md) | At 95% of its budget a node takes no step and restores no chunk. If the process then stops shrinking, the cluster does without that node, or else halts the job. |
| [the-scorecard-after-0.6](the-scorecard-after-0.6.md) | A change takes a sixth to a third less CPU than in 0.6, and checkpoints send a third to a half as many bytes. Latency and memory are about the same. |
| [threads](threads.md) | Threads that pass messages on ask for short time slices. |
| [transport](transport.md) | One connection for each pair, with four lanes, given up after two seconds of silence. |
| [unknown-parameters](unknown-parameters.md) | Check every query against the API's description, so that a misspelt parameter is never ignored. |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The fixes cost about 5% of CPU for a change, and about 2% of the median latency. We keep them, and have not found which fix costs what. |
| [windows-of-slow-machines](windows-of-slow-machines.md) | A node's connections share a least window that follows what its link has carried. |

## The rings job

| Entry | In short |
|---|---|
| [a-top-that-waits](a-top-that-waits.md) | Such a top waits for the close, and then plants all its trees anew. `join` and `chords` become quicker than in 0.5, and `shuffle` remains the slowest shape. |
| [alerts](alerts.md) | A stage after solving stores each epoch's alerts, which costs 20 to 35 ms an epoch with 100,000 flags. |
| [beside-peers](beside-peers.md) | Time every contender with one script, on one file and the same cores, and compare every digest. |
| [changes-beside-compaction](changes-beside-compaction.md) | An epoch's changes no longer wait for its moves, and moves cost less. They are no fewer, because no rule that we tried made fewer moves pay. |
| [collapsing-shards](collapsing-shards.md) | A shard whose epoch removes a sixteenth of its links repairs only once, and its ghosts withdraw before that. The removal in `late-graph` takes 77 ms for 1,335. |
| [converting-segments](converting-segments.md) | A frozen crate decodes the released blocks, and the job sends their links to the shards before the next epoch opens. |
| [cost-of-a-change](cost-of-a-change.md) | Keep the huge pages, handle an open epoch's messages in instalments, and prefetch in bursts. |
| [cost-of-a-teams-row](cost-of-a-teams-row.md) | New text ids enter the register as they arrive, and a look-up asks fewer questions. That saves a few percent, and every aim is still missed. At the target's own mix, look-ups cost far more than rows do. |
| [cost-of-the-forest](cost-of-the-forest.md) | A large tree that loses its root now takes another, which removes the longest repairs. Fetching in bursts makes a middle about 15% cheaper and leaves the top as it was, so the aim of half is missed. No build profile gains anything. |
| [cost-of-the-top](cost-of-the-top.md) | The top's thread costs about half of what the first port did, by many small steps. That misses the aim of 0.1 s an epoch by a factor of three or more, so one thread is not enough. |
| [deputies](deputies.md) | Have 64 workers hold back one account's flood of changes, so that its owner handles only the first few. |
| [fast-rings](fast-rings.md) | Keep small rings whole in one place, and large ones as ranked trees under a handle. |
| [fewer-cache-misses](fewer-cache-misses.md) | Tables that are searched in one cache line, and true prefetches, took 28% off the job's CPU for `payments` and 12% for `identity`. |
| [fewer-hops](fewer-hops.md) | Judge a set as soon as its boundary is zero, and send short cuts round the distributed union-find. An ordinary epoch takes 4 to 7 hops and one wait, where it took up to 21 and two, but real machines show no gain yet. |
| [first-version](first-version.md) | Start with the smallest id as the label. Renaming the giant ring took seconds. |
| [flags-by-ring](flags-by-ring.md) | Each holder caches its flagged accounts under their rings, so an epoch reads only the flags that it touches. |
| [freeing-text-ids](freeing-text-ids.md) | A code is released by the input alone, and its text is dropped later, when no read can name it. |
| [fresh-rings](fresh-rings.md) | A design from a blank page does an ordinary change with a sixth of the CPU and a quarter of the bytes. Bounded trees remove its stalls on most awkward shapes, but its top is still one thread. |
| [history-of-ghosts](history-of-ghosts.md) | Each epoch notes what it overwrites, and reads take a copy of the present back through those notes. Look-ups are as quick as with segments or quicker, but history costs twice the time and the bytes that we aimed at. |
| [hot-account](hot-account.md) | Keep a hot anchor's links on its neighbours' workers. |
| [joining-light-pieces](joining-light-pieces.md) | A load cut deep graphs into pieces of 20 to 160 accounts. A second search joins those, which makes `ladder-storm` six times as quick. |
| [keyed-rows](keyed-rows.md) | A key's greatest version wins, so repeats are harmless, for about 240 bytes more a link. |
| [labels](labels.md) | Send one worker six bytes for each probed edge, so that an ordinary epoch is solved in four hops. |
| [large-pieces](large-pieces.md) | Let the larger piece stay put, drop a remembered branch in one hop, and talk to a solver in lists. |
| [loading-by-sorting](loading-by-sorting.md) | Collect a load's ends at their owners, cut it into segments by sending addresses, and move each vertex once. |
| [no-added-rounds](no-added-rounds.md) | The labeller finds the components that samples have left open, and deputies route a flood without spreading it. |
| [opening-an-epoch](opening-an-epoch.md) | Seal the last journal in short steps whose cache misses overlap, and do a third of that while waiting for verdicts. It holds up a cluster that is behind for under half as long, but rows still wait for it. |
| [outliers](outliers.md) | Let labels show which segments would have to search, and have those probe all their links at once. |
| [overheads-of-a-teams-row](overheads-of-a-teams-row.md) | Four overheads are cut, which saves 3 to 7%. The aim of 12 µs is missed, since no part of the rest is large. |
| [placing-a-load](placing-a-load.md) | A load holds its rows back, chooses every new account's home by a search among the owners, and then sends the rows on their usual way. |
| [probing-ahead](probing-ahead.md) | Send probes while changes are applied, drop the compaction at the cut-off, and keep the coordinator's input small. |
| [ranks](ranks.md) | Note neighbours' ranks on links, give hubs slack, and lower a rank only for an orphan. |
| [reads-and-history](reads-and-history.md) | Reads undo only what has changed since their epoch, and each worker keeps the history that fits in its share of the bytes. |
| [reads-beside-epochs](reads-beside-epochs.md) | Look-ups are gathered by worker, and long work on a block is done on a copy, with no lock held. |
| [rings-state](rings-state.md) | Pack the state, page the hubs, and fetch for many messages at once. |
| [rings-tail](rings-tail.md) | Dissolve a ring in three hops, send a loss straight to one piece, and hurry deep losses after the close. |
| [rings-waiting](rings-waiting.md) | Run free, work before the close, and wait twice. |
| [rounds-of-look-ups](rounds-of-look-ups.md) | Each node gets one message for a round of a look-up's questions, no control thread is on their way, and look-ups that arrive together share their rounds. That takes a third of the CPU at 200 a second, which misses the aim, and a sixth at saturation, which meets it. |
| [second-level](second-level.md) | More middles, a second level of them, and giants that keep their aliases leave the busiest thread above the shards a third to a half of its work on most `ordinary` seeds. Seed 1 gains little, and the price is three narrow hops. |
| [segments](segments.md) | Solve a small graph of connected groups, so that an epoch's cost follows its changes. It replaced the ranked trees, though ordinary days are slower. |
| [shards-at-the-peak](shards-at-the-peak.md) | Rows no longer wait until every worker has sealed its journal, and a new tree asks where its neighbour lies. A replica that is behind gains about 15%, and the top gets a quarter less. That is not enough for 10M changes a second. |
| [shipping-ghosts](shipping-ghosts.md) | Ghosts were built as a new crate and swapped in whole. Shards are cheap, but the top's one thread could not keep up, so a few middle forests now take most of its work. |
| [stages-around-the-rings](stages-around-the-rings.md) | Changes go straight to the rings, and an optional stage corrects the sums of the pairs that are sighted or may not connect. |
| [stages-on-ghosts](stages-on-ghosts.md) | The stages read only the accounts whose ring has changed, and look for the rest of a ring when an alert needs it. A load now reserves for its close, and a high cost for each byte holds only for the input that showed it. |
| [wide-labels](wide-labels.md) | A label that does not fit in 32 bits is stored apart, so format 19 opens as it is, and nothing wraps. |
| [winning-back-large-reads](winning-back-large-reads.md) | One scan serves many pages of members, and an export reads each page of texts once for many ids. Members are quicker than in 0.5 again. An export and the largest rings have more than halved, and still take more CPU. |
| [working-ahead](working-ahead.md) | The stages guess what only the close can tell, and put it right afterwards. |

## Clients and operators

| Entry | In short |
|---|---|
| [bookmarks](bookmarks.md) | Record a fingerprint of the input in the ledger before sending it. |
| [checkout](checkout.md) | A look-up can assume links. Its answer is exactly the one that the epoch would have had with them, also when one puts an account over its limit. |
| [events](events.md) | One mapping in Rust turns events into sightings, in `load` and in the nodes. Columns, and not row groups, share the reading of Parquet. |
| [job-gauges](job-gauges.md) | The leader takes a census that reads vertices and no links, and only while it is scraped. |
| [keeping-the-clusters-own-time](keeping-the-clusters-own-time.md) | While the clocks are in doubt, epochs close by what a majority expects from its monotonic clocks. A leap is believed only when an operator confirms it. |
| [load](load.md) | Name batches by the file's rows, and send each producer's in order. |
| [meaning](meaning.md) | One function judges each cell by itself, for every reader, and the user can vouch for a word or a column. |
| [named-tokens](named-tokens.md) | A node takes a named token only within 5 s of hearing from a majority. |
| [old-programs](old-programs.md) | Why a rolling upgrade from format 16 is refused, and how upgrades from the last release are tested. |
| [order-of-rows](order-of-rows.md) | On a timer, a batch that could lose to an acknowledged row is held until that row's epoch has closed. |
| [posting-alerts](posting-alerts.md) | A command posts alerts one at a time, and keeps its progress in a file. Whatever it leaves out, it names. |
| [setting-the-time-back](setting-the-time-back.md) | Sightings lapse by the clocks, but those that a leap lapses are kept until the running time would have lapsed them. An operator can then set the time back. |
| [splitting-json](splitting-json.md) | One short scanner finds an object's members for `load`, HTTP and the connector, and leaves whatever is unusual to the library. That wins back what the new checks cost. |
| [time-of-a-close](time-of-a-close.md) | The leader begins each entry with the latest time that a majority's clocks have reached. |
| [typed-cells](typed-cells.md) | A comparison is made by value or refused, and a running feed skips a bad id where a load refuses it. |
| [views-language](views-language.md) | The parser, binder and evaluator of views exist as a patch, and equal PostgreSQL. No table is stored yet, and nothing is within a user's reach. |
| [what-load-remembers](what-load-remembers.md) | Where the same bytes can be old rows or new ones, `load` refuses them and names the word that lets it go on. |

## Measuring and testing

| Entry | In short |
|---|---|
| [awkward-shapes-at-size](awkward-shapes-at-size.md) | Estimate `hub-loss`, `twins`, `tree` and bursts on 128 machines, and compare all 35 shapes with the last release. |
| [awkward-shapes-on-virtual-cores](awkward-shapes-on-virtual-cores.md) | One core can give the latency of 32, if each worker has a clock that its own CPU time advances. All 35 shapes are timed so, beside release 0.5. |
| [awkward-shapes](awkward-shapes.md) | Make 35 hostile graphs from sliding windows, so that they run at any scale, in parts, and are checked. |
| [black-box-checker](black-box-checker.md) | Check the promises from the documents alone, by recording first and judging later. |
| [bugs-found-by-review](bugs-found-by-review.md) | Read what the simulator does not run. Two of the bugs found there lost acknowledged data. |
| [bugs-found-by-the-simulator](bugs-found-by-the-simulator.md) | Every bug that the cluster simulator found. Most needed a machine that was half there. |
| [cheaper-replicas-on-machines](cheaper-replicas-on-machines.md) | What `ordinary` graphs cost on 16 real machines and more, as the job and its checkpoints became cheaper. |
| [check-of-increments-and-reads](check-of-increments-and-reads.md) | Attempts to break the seventeen fixes from outside found five bugs, which are now fixed. Thirteen runs of the audit, with 128 faults, found no loss and no wrong answer. The last two ran on ad53ca42. The check used only the documents and the programs, without the source. |
| [checker-runs](checker-runs.md) | Not a decision: every run of that checker, with its commit, its seed and its faults. |
| [checking-progress](checking-progress.md) | Hold every frontier against the truth, and plant bugs to test the test. |
| [checks-of-the-fixes](checks-of-the-fixes.md) | Not a decision: each independent check of the promises since cef0337, with its violations. |
| [cost-after-the-lean-job](cost-after-the-lean-job.md) | On two fresh `ordinary` seeds a change takes a sixth less CPU, and its checkpoints a quarter fewer bytes. A patch that has not shipped gains as much again, or more. The aims are missed either way. |
| [cost-of-ghosts](cost-of-ghosts.md) | On five fresh `ordinary` seeds a change takes 31 to 59% less CPU than with segments, and the job and its checkpoints send about a third of the bytes. A link takes more memory, and 76% more on `payments`. The aims for CPU and bytes are still missed. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Add up what the fixes for lost data and stalls cost in latency, disk and formats. |
| [costs-beside-a-larger-graph](costs-beside-a-larger-graph.md) | One test times every input and read of the main job beside two graphs, by its thread's CPU. |
| [earlier-figures](earlier-figures.md) | The performance page now has only figures of the current build. These are the older ones that no other entry holds. |
| [epoch-trace](epoch-trace.md) | Every node always records what it does, and one command finds an epoch's critical path. |
| [finite-resources](finite-resources.md) | Give the simulator links, disks and processors that run out, and check that they are busy with work that is needed. |
| [late-epochs](late-epochs.md) | Take the ledger's snapshots just after an announcement, and send each vote with its last batch. Leave the close and the announcement as they are. |
| [latency-guard](latency-guard.md) | The real nodes run the real job on a small graph in virtual time, with each record charged as many. |
| [measuring-latency](measuring-latency.md) | Fix every due instant in advance, and let skew count against us. |
| [outside-check-of-0.6](outside-check-of-0.6.md) | In 59 runs with 380 faults on one machine, an independent test found no lost batch and no wrong answer. Input was once refused for 122 s, for no known cause. The last twelve runs were on the code of 52e20baa. |
| [outside-check-of-ghosts](outside-check-of-ghosts.md) | In 28 runs with 197 faults on one machine, an independent test found no lost batch and no wrong answer. It found a load that took nodes past their memory, which is now refused in time. The last six runs were on the code of f13974cd. |
| [outside-check-of-jobs-and-files](outside-check-of-jobs-and-files.md) | In 71 runs with 404 faults on one machine, and one run on 16, no acknowledged batch was lost and no answer was wrong. Promise 5 was broken twice on the 16 machines. The check used only the documents and programs. |
| [outside-check-of-rollbacks-and-alerts](outside-check-of-rollbacks-and-alerts.md) | In 33 runs with 398 faults, no acknowledged batch was lost, and no digest or ring was wrong. The check found three bugs, which are now fixed. One of them lost alerts on their way to Kafka. The check used only the documents and the program, without the source. Its last runs were on dd19842b. |
| [outside-check-of-upgrades-and-tokens](outside-check-of-upgrades-and-tokens.md) | In 43 runs with about 250 faults, no acknowledged batch was lost, no answer was wrong, no secret leaked and no job failed. The last 14 runs were on 99a5f20d. The check used only the documents and the program. |
| [outside-check-of-working-ahead](outside-check-of-working-ahead.md) | In 30 runs with 314 faults on one machine, an independent test found no lost batch and no wrong answer. The last six runs were on 07e7d74d, with two fresh seeds. Its model follows the documents alone. |
| [outside-check-on-machines](outside-check-on-machines.md) | Check the promises from outside while real machines lose power and their clocks jump. |
| [promises](promises.md) | Not a decision: every promise, the checks of it, and their latest results. |
| [quick-gains-on-128-machines](quick-gains-on-128-machines.md) | Measure on the target's cluster what the changes to the pause, the roles, the solve and the checkpoints have gained. |
| [runs](runs.md) | Not a decision: every measurement of the whole system, with its commit and its command. |
| [settling-the-manual](settling-the-manual.md) | Where the text was wrong we mended it, and where the product is, we listed a known issue. |
| [shapes-from-the-seed](shapes-from-the-seed.md) | The shapes `ordinary` and `team` draw their structure from the seed, so a figure is the worst of several graphs that nobody has seen. |
| [simulating-the-cluster](simulating-the-cluster.md) | Run the shipping node through storms of faults, heal only a bare majority, and judge by what clients were told. |
| [size-of-the-code](size-of-the-code.md) | From 0.5 to 0.6 the crates grew by 16%, in lines and in named constants. None shrank, though each redesign was meant to remove the rules that it replaced. |
| [small-machines](small-machines.md) | Find what limits a cluster of 250 machines that have one core each. |
| [suspicions](suspicions.md) | Not a decision: what was only suspected, or seen once, at cef0337, and what came of it. |
| [test-time](test-time.md) | Compile the product once for all the tests. A cold run on two cores still takes 21 minutes. |
| [the-scorecard-after-pacing](the-scorecard-after-pacing.md) | Pacing input and the new admission cost under 5% of CPU, bytes and memory. |
| [timing-0.6](timing-0.6.md) | On five fresh `ordinary` seeds a change takes 8 to 15 µs, against an aim of 6. Seven awkward shapes and three large reads are slower than in 0.5, and `team` is far from its aims. |
| [traced-runs](traced-runs.md) | Find which machines, queues and waits make an epoch late on the target's cluster. |
| [unseen-workloads](unseen-workloads.md) | Try 31 workloads that the job was not tuned on. Chains were fixed; a lost anchor is still slow. |
| [weakened-tests](weakened-tests.md) | A second reader checks each test that a change has altered, and restores any that has become weaker. |
| [what-a-cluster-needs](what-a-cluster-needs.md) | Sweep the stories of slow disks and poor links, and state where promise 5 stops holding. |
| [where-the-time-goes](where-the-time-goes.md) | One table for each run at full size: the time beside its limit, the long tail, and the waits. |
| [workload](workload.md) | Make every epoch a pure function of the seed, and check it by halving time. |
| [worst-recovery](worst-recovery.md) | Time two faults at their worst moments. |
