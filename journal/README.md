# The journal

Why Tidewater is as it is. Each entry is one decision: the problem and how we knew, the options with their numbers, what
we chose, and what we got wrong. Where a choice was argued and not measured, the entry says so. An entry describes its
own moment; for how things work now, see [docs/](../docs/README.md).

## Where to start

1. [pacing](pacing.md): what a hop, a packet and a wait cost on real machines. Most other choices rest on these figures.
2. [tree-of-sums](tree-of-sums.md): how an epoch is known to be complete.
3. [ledger](ledger.md): what "any majority" costs.
4. [generations](generations.md): one cure for every failure.
5. [first-version](first-version.md), then [fast-rings](fast-rings.md): the obvious algorithm for rings, and what
   replaced it.
6. [bugs-found-by-the-simulator](bugs-found-by-the-simulator.md): what broke when we tried.
7. [redesign](redesign.md): what became simpler, what did not, and the words that older entries use.

## Progress and the engine

| Entry | Decision |
|---|---|
| [redesign](redesign.md) | Give the crates real modules and the field's words, and pace every sender. It left more lines, not fewer. |
| [own-runtime](own-runtime.md) | Write our own runtime, and keep timely as an oracle and a yardstick. Its exchange within one machine is still faster. |
| [times-and-scopes](times-and-scopes.md) | One type of time, and nothing but keyed state passes from one epoch to the next. |
| [tree-of-sums](tree-of-sums.md) | Sum progress up a tree and send only frontiers down, instead of telling every worker. |
| [workers-and-threads](workers-and-threads.md) | A worker is a shard that any thread may run, not a thread. |
| [saving-state](saving-state.md) | Cut a checkpoint by changing one number, and copy a key only when it is about to change. |
| [pacing](pacing.md) | Gather records by machine, relay them only when that saves packets, and rest after a burst. |
| [early-cut-off](early-cut-off.md) | End the early part of an epoch's input before the close, so that most of its solving is done by then. |
| [engine-modules](engine-modules.md) | Fail on any import cycle between modules, and keep digests and epoch 0 out of the engine's core. |
| [exchange-flow-control](exchange-flow-control.md) | Pace records by a window, pause long work while queues are full, and never refuse what has arrived. |
| [own-jobs](own-jobs.md) | Give a job's author operators that cannot depend on order, and a kit that names the mistake. |
| [from-scratch](from-scratch.md) | Keep each change with its iteration, limit loops, and test every epoch against a run from scratch. |
| [stable-placement](stable-placement.md) | Place a key by a hash of its encoding, and check its owner when it is added and restored. |

## Durability and recovery

| Entry | Decision |
|---|---|
| [ledger](ledger.md) | Every node votes in one Raft group, and holds a fragment of every payload. |
| [path-to-a-close](path-to-a-close.md) | Linger for company, relay, and send the close along with the last batch. |
| [overlay](overlay.md) | Above 128 nodes, bundle all control traffic over one grid, and go round a relay that gives no receipt. |
| [old-disks](old-disks.md) | Record each start and each confirmation in the ledger, so that an empty or old disk cannot vote as its former self. |
| [chain](chain.md) | Hash each announcement onto the last, and have clients hand it back, since only they can tell a restored cluster from a restarted one. |
| [one-handshake](one-handshake.md) | Let the ledger decide when a connection opens, on the proof of a ping and not of a sleep, so that a resumed machine can be simulated. |
| [ledger-layout](ledger-layout.md) | Make rejoining one state machine, and keep each of its rules, since taking any out loses data or stalls. |
| [restarted-leader](restarted-leader.md) | Store the last term led, so that a resumed leader is exposed even after a restart. |
| [finding-damage](finding-damage.md) | Keep a copy of the log's latest write, watch the files' fingerprints, and doubt every fragment at the first sign of damage. |
| [readiness](readiness.md) | A node is ready only when its disk is whole, and data that cannot be read is listed in the ledger. |
| [quarantine](quarantine.md) | A log that is given up is kept with its fragments, and raises an alarm. |
| [membership](membership.md) | Copy every blob for a new set of nodes before that set has any say. |
| [forming](forming.md) | Form a cluster only on command. Lifting the limit on growth then uncovered two forks that it had hidden. |
| [salvage](salvage.md) | When most disks are lost, say so, and make a new cluster offline from what can be decoded. |
| [generations](generations.md) | Cure every failure by restoring a checkpoint and replaying, after 2.5 s of silence. |
| [builds](builds.md) | Let one build run at a time, named by its file's hash, and hand over behind a fence past which nothing was announced. |
| [job-failures](job-failures.md) | Catch a job's panic, try again one epoch at a time, and then halt just before the epoch that fails. |
| [checkpoints](checkpoints.md) | Save the whole state after every 1.5 s of work, in the quiet part of each second. |
| [checkpoint-age](checkpoint-age.md) | Let a node that is behind with a checkpoint stop yielding to epochs, since the slowest node sets the length of the next recovery. |
| [smaller-checkpoints](smaller-checkpoints.md) | Let the job pack its own tables, and go on saving them whole. |
| [replicas](replicas.md) | Two replicas hide a lost machine, at twice the state. They are the default from 16 hosts up. |
| [slow-recoveries](slow-recoveries.md) | Seal a checkpoint before announcing a bulk load, keep queues short, and let catching up come first. |
| [bulk-loads](bulk-loads.md) | Mark a bulk load in the ledger as it closes, so that no restart can cost it its checkpoint. |
| [retention](retention.md) | Let an epoch age only by the epochs that close after its announcement, and have the engine tell jobs what to forget. |
| [last-stalls](last-stalls.md) | Count only news as a leader's sign of life, move the workers off a node that cannot save, and take no steady input for a bulk load. |
| [slow-disks](slow-disks.md) | Give an election no deadline, and back off every other wait for the disks. |
| [flow-control](flow-control.md) | Pace senders by what receivers have finished, probe behind the data, and give up only what has stalled. |
| [stragglers](stragglers.md) | Relieve a slow machine by measures that a hot key cannot fake. The next entry replaced its rules. |
| [straggler-rule](straggler-rule.md) | Relieve a node once the lateness that it has caused exceeds the cost of moving, and charge nobody under shared load. |
| [background-budget](background-budget.md) | Start only the checkpoint bytes that will be finished before the next close, by measured speed. |
| [cluster-modules](cluster-modules.md) | Sort the cluster crate by responsibility, and keep three kinds of relay. |

## The real machine

| Entry | Decision |
|---|---|
| [transport](transport.md) | One connection for each pair, with four lanes, given up after two seconds of silence. |
| [disk](disk.md) | Fragments go in plain append-only files, apart from the log. |
| [log-file](log-file.md) | The log goes in one checksummed file with two slots, in place of an LSM tree and what watched over it. |
| [threads](threads.md) | Threads that pass messages on ask for short time slices. |
| [crowded-machines](crowded-machines.md) | Copy a late batch to a second node, and keep checkpoints out of queues and caches. Keeping cores awake was much slower. |
| [node-memory](node-memory.md) | Stop the allocator rounding up and hoarding, and give memory back only when it is needed. |
| [memory-budget](memory-budget.md) | Refuse input by a forecast of what the fewest nodes would need, made from the size of the process. |
| [checkpoint-reserve](checkpoint-reserve.md) | Have each disk keep as much room free as the ledger holds, so that the checkpoint that frees it fits. |
| [security](security.md) | TLS between hosts by default, since it costs 1 to 4% of the CPU. |
| [unknown-parameters](unknown-parameters.md) | Check every query against the API's description, so that a misspelt parameter is never ignored. |
| [slow-clients](slow-clients.md) | When connections or buffers run out, evict a client that keeps the node waiting, but never from the older half. |
| [admission](admission.md) | Size a node's window by how long batches take, share it fairly, and have producers halve theirs on `429`. |
| [many-producers](many-producers.md) | Forward small batches to the leader, so that any number of producers make 40 blobs a second. |
| [decoding-work](decoding-work.md) | Charge a body for the bytes that it points at, and stop decoding when its request is dropped. |
| [producer-names](producer-names.md) | Ration names that are kept for good, and let a session's name carry its age so that it can be dropped. |
| [kafka](kafka.md) | Write down a batch's offsets before sending it, to apply each record exactly once. |

## The rings job

| Entry | Decision |
|---|---|
| [first-version](first-version.md) | Start with the smallest id as the label. Renaming the giant ring took seconds. |
| [fast-rings](fast-rings.md) | Keep small rings whole in one place, and large ones as ranked trees under a handle. |
| [ranks](ranks.md) | Note neighbours' ranks on links, give hubs slack, and lower a rank only for an orphan. |
| [rings-waiting](rings-waiting.md) | Run free, work before the close, and wait twice. |
| [rings-tail](rings-tail.md) | Dissolve a ring in three hops, send a loss straight to one piece, and hurry deep losses after the close. |
| [large-pieces](large-pieces.md) | Let the larger piece stay put, drop a remembered branch in one hop, and talk to a solver in lists. |
| [rings-state](rings-state.md) | Pack the state, page the hubs, and fetch for many messages at once. |
| [hot-account](hot-account.md) | Keep a hot anchor's links on its neighbours' workers. |
| [segments](segments.md) | Solve a small graph of connected groups, so that an epoch's cost follows its changes. It replaced the ranked trees, though ordinary days are slower. |

## Measuring and testing

| Entry | Decision |
|---|---|
| [runs](runs.md) | Not a decision: every measurement of the whole system, with its commit and its command. |
| [workload](workload.md) | Make every epoch a pure function of the seed, and check it by halving time. |
| [measuring-latency](measuring-latency.md) | Fix every due instant in advance, and let skew count against us. |
| [unseen-workloads](unseen-workloads.md) | Try 31 workloads that the job was not tuned on. Chains were fixed; a lost anchor is still slow. |
| [awkward-shapes](awkward-shapes.md) | Make 35 hostile graphs from sliding windows, so that they run at any scale, in parts, and are checked. |
| [checking-progress](checking-progress.md) | Hold every frontier against the truth, and plant bugs to test the test. |
| [simulating-the-cluster](simulating-the-cluster.md) | Run the shipping node through storms of faults, heal only a bare majority, and judge by what clients were told. |
| [bugs-found-by-the-simulator](bugs-found-by-the-simulator.md) | Every bug that the cluster simulator found. Most needed a machine that was half there. |
| [finite-resources](finite-resources.md) | Give the simulator links, disks and processors that run out, and check that they are busy with work that is needed. |
| [black-box-checker](black-box-checker.md) | Check the promises from the documents alone, by recording first and judging later. |
| [checker-runs](checker-runs.md) | Not a decision: every run of that checker, with its commit, its seed and its faults. |
| [checks-of-the-fixes](checks-of-the-fixes.md) | Not a decision: each independent check of the promises since cef0337, with its violations. |
| [suspicions](suspicions.md) | Not a decision: what was only suspected, or seen once, at cef0337, and what came of it. |
| [test-time](test-time.md) | Compile the product once for all the tests. A cold run on two cores still takes 21 minutes. |
| [bugs-found-by-review](bugs-found-by-review.md) | Read what the simulator does not run. Two of the bugs found there lost acknowledged data. |

## Bugs

One entry for each: how it showed, its cause, its fix, its test and what it cost.
[cost-of-the-fixes](cost-of-the-fixes.md) adds up the costs, and [worst-recovery](worst-recovery.md) times two faults at
their worst moments. What is not wholly fixed, unless it is only in a test, is among the README's
[known issues](../README.md#known-issues).

| Bug | State |
|---|---|
| [A failure during a bulk load repeats all of it](bug-failure-repeats-a-bulk-load.md) | Open |
| [Frozen workers, on a node that has under three, stall every epoch](bug-frozen-workers-stall-every-epoch.md) | Open |
| [A node with no sound detour to the leader serves nothing](bug-node-with-no-sound-detour-serves-nothing.md) | Partly fixed |
| [Links that are too slow for heartbeats cause elections and generations](bug-links-too-slow-for-heartbeats.md) | Open |
| [On slow and full disks, recovery is late if a producer has run ahead](bug-recovery-on-slow-and-full-disks-is-late.md) | Open |
| [Recovery from restarts in every checkpoint is late on a busy machine](bug-recovery-is-late-on-a-busy-machine.md) | Open |
| [A false upgrade that gives the same digests changes the answer to a look-up](bug-upgrade-changes-a-look-up.md) | Open |
| [Under a quota, input takes the room for a checkpoint, and is then refused for good](bug-quota-leaves-no-room-for-a-checkpoint.md) | Open |
| [A new cluster of two nodes had no majority, with no fault](bug-two-nodes-had-no-majority-without-a-fault.md) | Open |
| [A bare majority that has no room for a whole checkpoint takes no input](bug-bare-majority-has-no-room-for-a-checkpoint.md) | Partly fixed |
| [Only one replica runs, though every node is ready](bug-one-replica-runs-though-all-nodes-are-ready.md) | Partly fixed |
| [A load in several epochs is repeated by a much later failure](bug-failure-after-a-load-in-several-epochs.md) | Partly fixed |
| [`form` with a stale file made a second cluster, which acknowledged input](bug-form-with-a-stale-file-makes-a-second-cluster.md) | Partly fixed |
| [Congestion passes for a lossy node](bug-congestion-passes-for-a-lossy-node.md) | Partly fixed |
| [A greedy choice misses the sound majority, and leaves workers on lossy links](bug-greedy-choice-misses-the-sound-majority.md) | Partly fixed |
| [After a job change, an idle cluster answers no look-up of the latest epoch](bug-idle-cluster-answers-no-look-up-after-a-job-change.md) | Partly fixed |
| [A resize at a bare majority, on nearly full disks, holds up input](bug-resize-and-checkpoint-stall-on-full-disks.md) | Partly fixed |
| [Lossy links cost a needless election or generation](bug-lossy-links-cost-a-needless-election-or-generation.md) | Partly fixed |
| [A folder that was overwritten in place after a burst of writes lost batches](bug-folder-overwritten-after-a-burst-votes.md) | Fixed |
| [An old disk votes after 2 s, and an acknowledged batch is gone](bug-old-disk-votes-while-leader-is-paused.md) | Partly fixed |
| [An open epoch that takes half of the disks, with the last checkpoint, never completes](bug-open-epoch-outgrows-tight-disks.md) | Partly fixed |
| [`replay --part` hung if one part's rows ended early](bug-replay-hangs-when-one-part-ends-early.md) | Partly fixed |
| [One machine, restored with its old `cluster.toml`, forks the cluster](bug-restored-founder-forks-the-cluster.md) | Partly fixed |
| [A resumed leader and a thawed follower acknowledge two histories](bug-resumed-leader-acknowledges-two-histories.md) | Partly fixed |
| [A returning node has the leader quarantined, and nothing cures it](bug-returning-node-quarantines-the-leader-and-stalls.md) | Partly fixed |
| [A job that overflows its stack kills the nodes at every replay](bug-stack-overflow-kills-the-nodes-at-every-replay.md) | Partly fixed |
| [A state that grows faster than its input outgrows the disks, with no warning](bug-state-outgrows-the-disks-unannounced.md) | Partly fixed |
| [Three tests could pass without reaching their case](bug-tests-can-pass-without-testing.md) | Partly fixed |
| [Another program's write, during an append of fragments, passed for the node's own](bug-write-during-an-append-passes-for-our-own.md) | Partly fixed |
| [Input that goes on during a slow save piles up, and the next wait is for all of it](bug-slow-save-lets-input-pile-up.md) | Partly fixed |
| [With a long `election_timeout`, one node's crash makes a sound node unready](bug-sound-node-is-unready-with-a-long-election-timeout.md) | Partly fixed |
| [A node's repair never ended under load](bug-repair-never-ends-under-load.md) | Partly fixed |
| [Two resumed nodes got a false entry elected](bug-two-resumed-nodes-elect-a-false-entry.md) | Partly fixed |
| [A node that was cut off from the leader alone served nothing](bug-node-cut-off-from-the-leader-serves-nothing.md) | Partly fixed |
| [On the grid, recovery from a lossy minority of nearly half could take over 30 s](bug-lossy-minority-on-the-grid-recovers-late.md) | Fixed |
| [A lossy node that is being removed keeps its workers](bug-lossy-node-that-is-leaving-keeps-its-workers.md) | Fixed |
| [Workers keep going back to a lossy minority, and recovery misses its 30 s](bug-workers-return-to-a-lossy-minority.md) | Fixed |
| [A job change whose checkpoint does not fit restarts the workers without rest](bug-job-change-restarts-without-rest-on-full-disks.md) | Fixed |
| [Readers who hang up take a node past its memory budget](bug-abandoned-reads-exhaust-memory.md) | Fixed |
| [A graph that is loaded until refused, in an epoch after 0, kills the nodes for memory at every replay](bug-acknowledged-chain-kills-nodes-for-memory-at-every-replay.md) | Fixed |
| [Two `add-node`s at once dropped a node from `cluster.toml`](bug-add-node-drops-a-node-from-the-file.md) | Fixed |
| [After an addition was cut short and called off, every `add-node` was refused](bug-add-node-picks-an-id-that-is-used-up.md) | Fixed |
| [Adding nodes deleted the last readable copy](bug-adding-nodes-deletes-the-last-readable-copy.md) | Fixed |
| [On the grid, a bare majority refuses the end of a backfill for over 30 s](bug-backfill-on-the-grid-is-refused-for-long.md) | Fixed |
| [On the grid, a backfill sends more than its budget](bug-backfill-on-the-grid-sends-too-much.md) | Fixed |
| [A backlog's look-ups are gone one epoch early](bug-backlog-is-gone-one-epoch-early.md) | Fixed |
| [A caller with no token has the whole cluster refuse input](bug-callers-without-a-token-stop-all-input.md) | Fixed |
| [`check --json FILE \| head -1` succeeded on a wrong digest](bug-check-succeeds-on-a-wrong-digest-in-a-pipe.md) | Fixed |
| [On full disks, the checkpoint that input waits for is itself kept waiting](bug-checkpoint-that-input-waits-for-is-late.md) | Fixed |
| [A token without `--ca` was sent in the clear](bug-client-sends-token-in-the-clear.md) | Fixed |
| [The configuration, keys and `salvage.json` are never synced](bug-configuration-is-never-synced.md) | Fixed |
| [The copies for a change of nodes fill the disks, and then nothing can free them](bug-copies-for-a-resize-fill-the-disks.md) | Fixed |
| [Text in CSV swallowed later rows, and lost its spaces](bug-csv-text-swallows-rows-and-loses-spaces.md) | Fixed |
| [A feed that was cut off passed for complete](bug-cut-off-feed-passes-for-complete.md) | Fixed |
| [Every user of a machine can read a node's data folder](bug-data-folders-are-readable-by-all-users.md) | Fixed |
| [A device that dropped out for a moment at a start cost its node the log](bug-device-that-drops-out-at-a-start-costs-its-log.md) | Fixed |
| [After two digests differ, the cluster contradicts itself](bug-differing-digests-contradict-an-announcement.md) | Fixed |
| [Each leader in turn waits for a checkpoint that cannot fit](bug-each-leader-waits-for-a-checkpoint-that-cannot-fit.md) | Fixed |
| [Faults that land in checkpoints make each recovery longer than the last](bug-each-recovery-is-longer-than-the-last.md) | Fixed |
| [An epoch never ended after one large step](bug-epoch-never-ends-after-one-large-step.md) | Fixed |
| [On Kubernetes, every pod could read every node's key](bug-every-pod-can-read-every-key.md) | Fixed |
| [On full disks, a fault makes the checkpoint wait for a close all over again](bug-fault-makes-a-checkpoint-wait-for-a-close-again.md) | Fixed |
| [Room that swings restarts the workers without end](bug-room-that-swings-restarts-the-workers.md) | Fixed |
| [A saver that cannot replay keeps another replica from saving the last copy](bug-stuck-saver-blocks-the-last-copy.md) | Fixed |
| [A job change ended the workers that held the last copy](bug-job-change-ends-the-last-copy.md) | Fixed |
| [To call off a handover ended the workers that held the last copy](bug-resume-ends-the-last-copy.md) | Fixed |
| [A seal overtook a slow replica that held the last copy of a later batch](bug-seal-overtakes-the-last-copy.md) | Fixed |
| [Each replica lacked a lost batch, and the later was not saved](bug-each-replica-lacks-a-lost-batch.md) | Fixed |
| [A member on a thin link holds up a large epoch](bug-thin-link-holds-up-a-large-epoch.md) | Open |
| [Small batches that were read ahead kept large blobs in memory](bug-read-ahead-keeps-whole-blobs.md) | Fixed |
| [A checkpoint was sealed though its own chunks were unreadable](bug-unreadable-checkpoint-is-sealed.md) | Fixed |
| [A salvage, or a failing job, dropped the checkpoint that held the last copy](bug-kept-checkpoint-is-dropped.md) | Fixed |
| [Much lost input hid the loss of a checkpoint's chunks, and their return](bug-much-lost-input-hides-lost-chunks.md) | Fixed |
| [A job change gave up a checkpoint before it knew that its input could be read](bug-checkpoint-is-given-up-before-its-input-is-read.md) | Fixed |
| [A cluster of one never read the input of the checkpoint that it kept](bug-cluster-of-one-keeps-a-lost-checkpoint.md) | Fixed |
| [A cluster had no majority while the kernel's counters were slow to read](bug-slow-counters-leave-no-majority.md) | Partly fixed |
| [A node aborted if the system refused it one more thread](bug-node-aborts-when-refused-a-thread.md) | Fixed |
| [`vouch` changed a data folder of another format](bug-vouch-changes-a-folder-of-another-format.md) | Fixed |
| [An interrupted handover went on after `resume`](bug-interrupted-handover-outlasts-resume.md) | Fixed |
| [An interrupted `resume` undid a later handover](bug-interrupted-resume-undoes-a-later-handover.md) | Open |
| [A job change waited for good for a broken replica](bug-job-change-waits-for-a-broken-replica.md) | Fixed |
| [On full disks, the replica that is to make room first waits 20 s for another](bug-saver-gives-another-replica-a-head-start.md) | Fixed |
| [After one lost fragment, a read tried every dead node before it asked again](bug-read-tries-every-dead-node-first.md) | Fixed |
| [A follower that was far behind caught up at two entries a sync](bug-follower-far-behind-catches-up-slowly.md) | Fixed |
| [The fragments of refused batches keep a tight disk full for a minute](bug-refused-batches-hold-their-room.md) | Fixed |
| [Requests timed out on slow disks, once entries had to be final](bug-requests-time-out-on-slow-disks.md) | Fixed |
| [A new leader answered a read before an entry was final](bug-new-leader-reads-before-an-entry-is-final.md) | Fixed |
| [A true and a false entry that were both fetched left no leader](bug-rival-entries-that-were-both-fetched-leave-no-leader.md) | Fixed |
| [False entries that were fetched left no leader](bug-fetched-false-entries-leave-no-leader.md) | Fixed |
| [A fetched log came in one message of any size](bug-fetched-log-has-no-bound.md) | Fixed |
| [A field after the fragment corrupted every fragment that was sent to a peer](bug-field-after-a-fragment-corrupts-it.md) | Fixed |
| [After a salvage, a fragment of the lost cluster was read as wrong bytes](bug-fragment-of-a-lost-cluster-is-read-as-wrong-bytes.md) | Fixed |
| [`--force` contradicts an announcement, even when the operator's word is true](bug-honest-force-contradicts-an-announcement.md) | Fixed |
| [Hung checkpoint writes stopped all checkpoints, unseen](bug-hung-checkpoint-writes-stop-checkpoints-unseen.md) | Fixed |
| [A job that panics while being saved restarts for ever, and `status` says nothing](bug-job-that-cannot-be-saved-restarts-for-ever.md) | Fixed |
| [A job that fails while replaying an announced epoch never halts, and cannot be replaced](bug-job-that-fails-in-a-replay-cannot-be-replaced.md) | Fixed |
| [The Kafka connector could not tell whose rows a forgotten batch held](bug-kafka-cannot-tell-whose-forgotten-batch-it-is.md) | Fixed |
| [Three Kafka connectors starved one another](bug-kafka-connectors-block-each-other.md) | Fixed |
| [A backlog that compressed well took the Kafka connector a thousand times its size in memory](bug-kafka-decompresses-a-whole-fetch.md) | Fixed |
| [After a salvage, the Kafka connector's own advice doubled every record](bug-kafka-doubles-records-after-salvage.md) | Fixed |
| [The Kafka connector dropped records from new brokers that had the same topic name](bug-kafka-drops-records-from-new-brokers.md) | Fixed |
| [The Kafka connector waited for ever on a silent broker](bug-kafka-hangs-on-silent-connection.md) | Fixed |
| [After a broker's power cut, the Kafka connector dropped new records in silence](bug-kafka-loses-records-after-broker-power-loss.md) | Fixed |
| [The Kafka connector carried on over a cluster that was restored from a copy](bug-kafka-misses-restore-from-copy.md) | Fixed |
| [The Kafka connector skipped the expired records of a new partition](bug-kafka-skips-expired-records-of-new-partition.md) | Fixed |
| [The Kafka connector skipped the first records of a topic that was made again](bug-kafka-skips-records-of-recreated-topic.md) | Fixed |
| [The Kafka connector skipped records that replaced lost ones and then expired](bug-kafka-skips-records-that-replace-lost-ones-and-expire.md) | Fixed |
| [Valid gzip and Snappy records stopped the Kafka connector at every start](bug-kafka-stops-for-good-at-an-unusual-framing.md) | Fixed |
| [One valid record with a null header stopped the Kafka connector at every start](bug-kafka-stops-for-good-at-null-header.md) | Fixed |
| [The Kafka connector took a replaced leader for a loss of records](bug-kafka-takes-a-replaced-leader-for-lost-records.md) | Fixed |
| [A kill during a node's very first start raised an alarm about a quarantined copy](bug-kill-during-the-first-start-raises-an-alarm.md) | Fixed |
| [Three large batches, sent at once, kill the nodes for memory at every replay](bug-large-batches-kill-the-nodes-at-every-replay.md) | Fixed |
| [The feed of a large epoch could not be read on another node](bug-large-feed-cannot-be-read.md) | Fixed |
| [Giving up an epoch a moment too late loses every earlier feed](bug-late-give-up-loses-every-feed.md) | Fixed |
| [A producer that runs ahead starves the open epoch for good](bug-later-epochs-starve-the-open-one.md) | Fixed |
| [An epoch stalls for good under a leader that cannot reach the holders of a batch](bug-leader-out-of-reach-of-the-sound-holders.md) | Fixed |
| [A leaked key cannot be replaced once a node has been added](bug-leaked-key-cannot-be-replaced-after-resize.md) | Fixed |
| [A look-up that names no epoch gets a final `410`](bug-look-up-of-latest-epoch-is-gone.md) | Fixed |
| [A burst of look-ups stops all input, long after the last has timed out](bug-look-ups-that-timed-out-keep-input-stalled.md) | Fixed |
| [One link that was lossy, or kept resetting, stalled the cluster](bug-lossy-link-stalls-the-cluster.md) | Fixed |
| [Two nodes of five that lost packets stopped all announcements](bug-lossy-minority-stalls-every-epoch.md) | Fixed |
| [Many cores make a small node refuse input that fits](bug-many-cores-make-a-small-node-refuse-input.md) | Fixed |
| [A majority's disks that were only mislaid counted as lost once they were put back](bug-mislaid-disks-that-are-put-back-count-as-lost.md) | Fixed |
| [A new node crashed at every start on another node's fragments](bug-new-node-crashes-on-another-nodes-fragments.md) | Fixed |
| [With a longer `election_timeout`, a connected majority never elected a leader](bug-no-election-with-longer-timeout.md) | Fixed |
| [No leader was elected after one death while the cluster grew](bug-no-leader-after-death-while-growing.md) | Fixed |
| [A resumed node took an old answer that had waited at a relay](bug-resumed-node-takes-an-old-answer-from-a-relay.md) | Fixed |
| [Rot in a log could go unseen for over 10 s](bug-rot-in-a-log-is-found-late.md) | Fixed |
| [The mark on a linked log could damage it](bug-mark-on-a-linked-log-damages-it.md) | Fixed |
| [A node that is no member could hide that another was resumed](bug-stranger-hides-a-resumed-node.md) | Fixed |
| [Late heartbeats from two lossy nodes deposed a sound leader](bug-late-heartbeats-depose-a-sound-leader.md) | Fixed |
| [A surviving node of an old cluster made a new one announce the old one's epochs](bug-node-of-old-cluster-makes-false-announcements.md) | Fixed |
| [One hung read on one disk stopped all announcements](bug-one-hung-read-stalls-the-cluster.md) | Fixed |
| [One large journal stopped checkpoints, and a sound node was expelled](bug-one-large-journal-stops-checkpoints-and-expels-a-node.md) | Fixed |
| [One look-up of an account's links stops every announcement, if the ids of its far ends were chosen](bug-one-look-up-of-a-hub-stalls-every-epoch.md) | Fixed |
| [One node on a timer closes a manual cluster's epochs](bug-one-node-on-a-timer-closes-manual-epochs.md) | Fixed |
| [A paused and replaced leader vouches for a stale status](bug-paused-leader-vouches-for-stale-status.md) | Fixed |
| [A power cut undid a folder that had just been copied](bug-power-cut-undoes-a-folder-that-was-just-copied.md) | Fixed |
| [Python's `members()` could not list a ring of two million before its epoch was gone](bug-python-cannot-list-a-large-ring.md) | Fixed |
| [Python's `changes()` could not read a feed with a long field](bug-python-cannot-read-a-long-field.md) | Fixed |
| [Python's default `send` showed no id, so its batches could not be sent again after a salvage](bug-python-cannot-resend-after-salvage.md) | Fixed |
| [Python sent a batch again under a new id after a `410`, and doubled it](bug-python-doubles-batch-after-410.md) | Fixed |
| [An `Unknown` or a `Rejected` hung a Python pool of processes](bug-python-errors-hang-a-pool-of-processes.md) | Fixed |
| [Sending a batch again after `Unknown` misreported its fate](bug-python-resend-after-unknown-goes-wrong.md) | Fixed |
| [`send` waited for hours on a dead connection, while its node was busy for others](bug-python-send-hangs-on-dead-connection.md) | Fixed |
| [A machine's queues outgrow their bound](bug-queues-on-the-grid-outgrow-their-bound.md) | Fixed |
| [A quota, or a lack of inodes, defeated the log's ballast](bug-quota-defeats-the-ballast.md) | Fixed |
| [At a quota, a large log could not take its next snapshot](bug-quota-stops-a-large-log.md) | Fixed |
| [An `add-node` that was refused left a key which the cluster believed](bug-refused-addition-leaves-a-key-that-is-believed.md) | Fixed |
| [A removed node's key could exhaust any node's memory](bug-removed-key-can-exhaust-memory.md) | Fixed |
| [A removal did not end while its leader was cut off from a node that stays](bug-removal-stalls-under-a-leader-that-is-cut-off.md) | Fixed |
| [`remove-node` removed a node of another cluster on the same ports](bug-remove-node-changes-another-cluster.md) | Fixed |
| [`remove-node` waited for a close that never came](bug-remove-node-waits-for-a-close.md) | Fixed |
| [A probe from another cluster, under a removed id, could stop elections](bug-probe-under-a-removed-id-stops-elections.md) | Fixed |
| [A removed node's key could forge an announcement](bug-removed-node-can-still-forge-announcements.md) | Fixed |
| [A removed node ran on for ever, saying that it had no majority](bug-removed-node-never-stops.md) | Fixed |
| [Repair filled the room that was kept for a checkpoint](bug-repair-fills-the-room-kept-for-a-checkpoint.md) | Fixed |
| [`replay` could not send again a batch that a salvage had lost](bug-replay-cannot-resend-a-batch-that-a-salvage-lost.md) | Fixed |
| [A `replay --part` producer could not be restarted after epoch 300](bug-replay-cannot-restart-after-300-epochs.md) | Fixed |
| [A resize could not use the last copy of some data, and calling it off deleted that](bug-resize-drops-or-ignores-the-last-copy.md) | Fixed |
| [A forked minority halted the sound majority with "two digests differ"](bug-restored-minority-halts-the-cluster.md) | Fixed |
| [A resumed node opened a connection on demand without a proof](bug-resumed-node-opens-a-connection-on-demand-without-proof.md) | Fixed |
| [A returning node destroyed the last copy of unreadable data](bug-returning-node-destroys-the-rescue-of-unreadable-data.md) | Fixed |
| [A returning minority exhausted the leader's memory](bug-returning-nodes-exhaust-the-leaders-memory.md) | Fixed |
| [Rot in one log, and a disk replaced by the runbook, ended the cluster](bug-rot-in-one-log-and-a-disk-replacement-end-the-cluster.md) | Fixed |
| [`salvage` picks one of two histories, and reports nothing missing](bug-salvage-drops-one-of-two-histories-unreported.md) | Fixed |
| [A salvage during a job change could plan a checkpoint before epoch 0](bug-salvage-during-a-job-change-plans-a-false-checkpoint.md) | Fixed |
| [A salvage kept a batch that was refused, so its rows could be in twice](bug-salvage-keeps-a-batch-that-was-refused.md) | Fixed |
| [A salvage could keep an unpinned batch that the next leader refused](bug-salvage-keeps-an-unpinned-batch-that-was-refused.md) | Fixed |
| [A salvage during an upgrade's trial could let the new build pass untried](bug-salvage-lets-an-upgrade-pass-untried.md) | Fixed |
| [`salvage` names too late an epoch to resend from](bug-salvage-names-too-late-an-epoch-to-resend.md) | Fixed |
| [After `salvage --without-checkpoint`, resending doubles batches](bug-salvage-without-checkpoint-doubles-batches.md) | Fixed |
| [A salvaged cluster refuses its missing batches after five minutes](bug-salvaged-cluster-refuses-its-missing-batches.md) | Fixed |
| [A salvaged cluster shut out a session that began long after the surviving log ends](bug-salvaged-cluster-shuts-out-a-late-session.md) | Fixed, but sessions without an id are kept |
| [A salvaged folder that was copied to its node a second time voted as an old disk](bug-salvaged-folder-delivered-twice-votes.md) | Fixed |
| [The same id with other, crafted rows is acknowledged](bug-same-id-with-other-rows-is-acknowledged.md) | Fixed |
| [The job's secret and the cluster's public id came from one seed](bug-secret-follows-from-cluster-id.md) | Fixed |
| [A segment that could not be opened failed every start](bug-segment-that-cannot-be-opened-fails-every-start.md) | Fixed |
| [Shared load causes an election, or a new generation](bug-shared-load-causes-an-election-or-a-generation.md) | Fixed |
| [After a shrink to two nodes, one lost disk lost an acknowledged batch](bug-shrink-to-two-leaves-a-batch-on-half-of-each-disk.md) | Fixed |
| [With a long `election_timeout`, slow disks stop all input](bug-slow-disks-stop-input-with-a-long-election-timeout.md) | Fixed |
| [A small node refuses input that would fit, with `429` for ever](bug-small-node-refuses-input-that-fits.md) | Fixed |
| [Split votes made a sound node unready](bug-split-votes-make-a-sound-node-unready.md) | Fixed |
| [`status` gets `503` while 4,096 requests wait for the log](bug-status-is-refused-while-proposals-pile-up.md) | Fixed |
| [The simulator timed a recovery from before a flawed upgrade took effect](bug-simulator-times-a-recovery-from-before-a-flawed-upgrade.md) | Fixed |
| [The test of look-ups in a backlog fails on slow disks](bug-test-of-a-backlog-fails-on-slow-disks.md) | Fixed |
| [The test of a kill inside a loop could miss its case, or pass without it](bug-test-of-a-kill-in-a-loop-is-flaky.md) | Fixed |
| [The test of how `bench` times a stall could stop the node too late](bug-test-of-a-stall-in-bench-is-flaky.md) | Fixed |
| [The test of replacing every node gave an election only 3 s](bug-test-of-replacing-nodes-is-flaky.md) | Fixed |
| [The test of unfinished uploads failed one run in 33](bug-test-of-stalled-uploads-is-flaky.md) | Fixed |
| [The disk's tests now and then found their own folder in use](bug-tests-of-the-disk-find-their-folder-in-use.md) | Fixed |
| [Two of the server's tests now and then drew the same port](bug-tests-of-the-server-draw-the-same-port.md) | Fixed |
| [On tight disks, a bare majority refuses input for good though a checkpoint would fit](bug-tight-disks-stall-a-bare-majority.md) | Fixed |
| [On tight disks, input waits for a checkpoint, that for a close, and the close for that input](bug-tight-disks-stall-an-epoch-for-good.md) | Fixed |
| [Timer epochs pile up without bound during a stall](bug-timer-epochs-pile-up-during-a-stall.md) | Fixed |
| [A node of under 256 MiB acknowledges a first batch that takes it over its budget](bug-tiny-node-acknowledges-more-than-it-can-close.md) | Fixed |
| [Two full disks of five stopped all checkpoints](bug-two-full-disks-of-five-stop-checkpoints.md) | Fixed |
| [In a long stall, an unknown outcome can never be settled](bug-unknown-cannot-be-settled-in-a-stall.md) | Fixed |
| [A bad sector in the log was a crash loop](bug-unreadable-block-in-the-log-is-a-crash-loop.md) | Fixed |
| [`up` forms an empty cluster after a salvage that was killed](bug-up-forms-an-empty-cluster-after-a-killed-salvage.md) | Fixed |
| [A web page could read rings, close epochs and remove nodes](bug-web-page-can-remove-nodes.md) | Fixed |
