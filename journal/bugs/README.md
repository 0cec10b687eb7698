# Bugs

Each bug has one entry: how it showed, its cause, its fix, its test and what it cost.
[cost-of-the-fixes](../cost-of-the-fixes.md) adds up the costs, and [worst-recovery](../worst-recovery.md) times two
faults at their worst moments. What is not wholly fixed, unless it is only in a test, is among the
[known issues](../../docs/known-issues.md).

<!-- `cargo xtask wrap` writes the rest of this page. -->

## Open

| Entry | In short |
|---|---|
| [a-move-changes-the-digest-of-colliding-ids](a-move-changes-the-digest-of-colliding-ids.md) | `export` and `load` change the digest if two text ids collide |
| [a-recovery-refuses-rows-that-need-a-price](a-recovery-refuses-rows-that-need-a-price.md) | A recovery refuses the rows that need a price |
| [failure-repeats-a-bulk-load](failure-repeats-a-bulk-load.md) | A failure during a bulk load repeats all of it |
| [guard-on-250-machines-depends-on-its-placement](guard-on-250-machines-depends-on-its-placement.md) | The guard on 250 machines depends on its placement |
| [links-too-slow-for-heartbeats](links-too-slow-for-heartbeats.md) | Links that are too slow for heartbeats cause elections and generations |
| [lossy-node-won-an-election](lossy-node-won-an-election.md) | A lossy node won an election, and the recovery was late |
| [one-link-waited-for-the-close](one-link-waited-for-the-close.md) | A flood of changes to one link waits for the close |
| [recovery-is-late-on-a-busy-machine](recovery-is-late-on-a-busy-machine.md) | Recovery from restarts in every checkpoint is late on a busy machine |
| [replay-is-slower-than-its-estimate](replay-is-slower-than-its-estimate.md) | Machines that are busy with packets replay for longer than is estimated |
| [replay-with-a-straggler-is-late](replay-with-a-straggler-is-late.md) | A replay with a straggler is late |
| [the-checker-recovers-late-on-a-starved-host](the-checker-recovers-late-on-a-starved-host.md) | The checker's clusters recover late on a starved host |
| [two-nodes-had-no-majority-without-a-fault](two-nodes-had-no-majority-without-a-fault.md) | A new cluster of two nodes had no majority for two minutes, with no fault |

## Partly fixed

| Entry | In short |
|---|---|
| [a-false-leap-was-believed-for-having-lasted](a-false-leap-was-believed-for-having-lasted.md) | A false leap of the clocks was believed for having lasted |
| [a-leap-passed-for-an-outage](a-leap-passed-for-an-outage.md) | A leap of the clocks passed for an outage |
| [a-node-that-was-away-fetched-all-that-was-saved](a-node-that-was-away-fetched-all-that-was-saved.md) | A node that was away fetched all that was saved |
| [a-restored-cluster-took-any-order](a-restored-cluster-took-any-order.md) | A restored cluster took resent batches in any order |
| [a-slow-clock-in-a-bare-majority-stops-time](a-slow-clock-in-a-bare-majority-stops-time.md) | A slow clock in a bare majority stopped the closing times |
| [a-standbys-snapshot-left-its-older-rows](a-standbys-snapshot-left-its-older-rows.md) | A snapshot of a PostgreSQL standby left its older rows |
| [bare-majority-has-no-room-for-a-checkpoint](bare-majority-has-no-room-for-a-checkpoint.md) | A bare majority that has no room for a whole checkpoint takes no input |
| [checkups-took-more-than-their-share](checkups-took-more-than-their-share.md) | Checkups took more than their share of a slow link |
| [congestion-passes-for-a-lossy-node](congestion-passes-for-a-lossy-node.md) | Congestion passes for a lossy node |
| [debezium-skips-a-truncation](debezium-skips-a-truncation.md) | A truncation that Debezium skips leaves every link |
| [history-filled-the-disks](history-filled-the-disks.md) | History filled the disks, and input stayed refused after it had expired |
| [hub-near-its-limit-refuses-all-links](hub-near-its-limit-refuses-all-links.md) | A hub near its limit gets all links refused, and the row that would lift the limit |
| [hung-readers-hold-up-look-ups](hung-readers-hold-up-look-ups.md) | One node's hung reading threads hold up every look-up |
| [ids-were-forgotten-within-seconds](ids-were-forgotten-within-seconds.md) | A batch's id could be forgotten within seconds |
| [input-stopped-for-a-whole-save](input-stopped-for-a-whole-save.md) | Input stopped for the whole of a slow save |
| [job-outgrows-its-forecast](job-outgrows-its-forecast.md) | A job that outgrows its forecast kills its nodes at every replay |
| [kafka-counts-flattened-events-as-inserts](kafka-counts-flattened-events-as-inserts.md) | Flattened Debezium events counted as inserts |
| [load-advised-a-tag-that-removed-links](load-advised-a-tag-that-removed-links.md) | `load` refused a repeat, and its advice removed links |
| [lossy-links-cost-a-needless-election-or-generation](lossy-links-cost-a-needless-election-or-generation.md) | Lossy links cost a needless election or generation |
| [moving-the-owner-refused-input](moving-the-owner-refused-input.md) | Moving the chain's owner cost a full save, and input waited for it |
| [mysql-changes-that-the-topic-does-not-show](mysql-changes-that-the-topic-does-not-show.md) | A rolled back XA transaction, and a key with two spellings, leave links |
| [node-cut-off-from-the-leader-serves-nothing](node-cut-off-from-the-leader-serves-nothing.md) | A node that was cut off from the leader alone served nothing |
| [node-with-no-sound-detour-serves-nothing](node-with-no-sound-detour-serves-nothing.md) | A node with no sound detour to the leader serves nothing |
| [old-connectors-went-on-without-keys-unasked](old-connectors-went-on-without-keys-unasked.md) | Old connectors went on without keys unasked |
| [old-disk-votes-while-leader-is-paused](old-disk-votes-while-leader-is-paused.md) | An old disk votes after 2 s, and an acknowledged batch is gone |
| [one-replica-runs-though-all-nodes-are-ready](one-replica-runs-though-all-nodes-are-ready.md) | Only one replica runs, though every node is ready |
| [one-shard-takes-a-growing-tree](one-shard-takes-a-growing-tree.md) | One shard takes much of a growing tree |
| [open-epoch-outgrows-tight-disks](open-epoch-outgrows-tight-disks.md) | An open epoch that takes half of the disks, with the last checkpoint, never completes |
| [recovery-on-slow-and-full-disks-is-late](recovery-on-slow-and-full-disks-is-late.md) | On slow and full disks, recovery is late if a producer has run ahead |
| [replicas-were-restarted-in-turn-to-save](replicas-were-restarted-in-turn-to-save.md) | Replicas were restarted in turn to save, and none ever did |
| [resumed-leader-acknowledges-two-histories](resumed-leader-acknowledges-two-histories.md) | A resumed leader and a thawed follower acknowledge two histories |
| [returning-node-quarantines-the-leader-and-stalls](returning-node-quarantines-the-leader-and-stalls.md) | A returning node has the leader quarantined, and nothing cures it |
| [rows-went-back-after-a-blocking-snapshot](rows-went-back-after-a-blocking-snapshot.md) | Rows went back after a blocking snapshot |
| [sightings-and-keys-were-refused-at-a-third-of-the-memory](sightings-and-keys-were-refused-at-a-third-of-the-memory.md) | Sightings and keyed links were refused at a third of the memory |
| [sound-node-is-unready-with-a-long-election-timeout](sound-node-is-unready-with-a-long-election-timeout.md) | With a long `election_timeout`, one node's crash makes a sound node unready |
| [stack-overflow-kills-the-nodes-at-every-replay](stack-overflow-kills-the-nodes-at-every-replay.md) | A job that overflows its stack kills the nodes at every replay |
| [stages-outgrow-the-forecast](stages-outgrow-the-forecast.md) | A limit, a mark, sightings or a lapse kill the nodes at every replay |
| [status-said-that-a-finished-upgrade-was-undone](status-said-that-a-finished-upgrade-was-undone.md) | `status` said that a finished upgrade was undone |
| [stranded-load-makes-a-recovery-late](stranded-load-makes-a-recovery-late.md) | A load that rests unsaved makes a recovery late |
| [tests-can-pass-without-testing](tests-can-pass-without-testing.md) | Three tests could pass without reaching their case |
| [tiny-costly-epochs-outrun-the-limit](tiny-costly-epochs-outrun-the-limit.md) | Tiny but costly epochs outrun the limit on unsaved work |
| [two-resumed-nodes-elect-a-false-entry](two-resumed-nodes-elect-a-false-entry.md) | Two resumed nodes got a false entry elected |
| [two-thin-links-stall-a-replay](two-thin-links-stall-a-replay.md) | Two thin links of five stall a replay |
| [waiting-replicas-slowed-the-one-that-caught-up](waiting-replicas-slowed-the-one-that-caught-up.md) | Waiting replicas slowed the one that was catching up |
| [write-during-an-append-passes-for-our-own](write-during-an-append-passes-for-our-own.md) | Another program's write, during an append of fragments, passed for the node's own |
| [wrong-guess-restarts-every-replica](wrong-guess-restarts-every-replica.md) | A wrong guess restarts every replica |

## Fixed

| Entry | In short |
|---|---|
| [a-backfill-was-refused-with-the-advised-memory](a-backfill-was-refused-with-the-advised-memory.md) | A backfill was refused with the memory that its dry run advised |
| [a-backlog-never-drained](a-backlog-never-drained.md) | A backlog never drained |
| [a-backup-failed-with-its-nodes-store](a-backup-failed-with-its-nodes-store.md) | A request for a backup failed if only its node could not use the store |
| [a-backup-on-a-bare-mount-point-succeeded](a-backup-on-a-bare-mount-point-succeeded.md) | A backup to a bare mount point succeeded |
| [a-backup-was-built-on-a-damaged-file](a-backup-was-built-on-a-damaged-file.md) | A backup succeeded on top of a damaged file |
| [a-batch-without-line-breaks-is-empty](a-batch-without-line-breaks-is-empty.md) | A batch that had lost its line breaks was acknowledged with no rows |
| [a-blocking-snapshot-of-mysql-let-repeats-win](a-blocking-snapshot-of-mysql-let-repeats-win.md) | A blocking snapshot of MySQL let repeats win |
| [a-confirmed-action-was-not-in-the-audit-log](a-confirmed-action-was-not-in-the-audit-log.md) | An administrator's action was confirmed, and was not in the audit log |
| [a-connector-of-several-topics-was-advised-to-move](a-connector-of-several-topics-was-advised-to-move.md) | A connector of several topics was advised `--move-to-keys` |
| [a-conversion-outgrew-the-memory](a-conversion-outgrew-the-memory.md) | An upgrade that converts the graph outgrew the memory |
| [a-conversion-ran-twice](a-conversion-ran-twice.md) | A conversion ran twice if a node came late to an upgrade |
| [a-copied-keyed-source-forgot-its-era](a-copied-keyed-source-forgot-its-era.md) | A copy of a keyed source took loads that did nothing |
| [a-debug-build-misread-a-releases-text-ids](a-debug-build-misread-a-releases-text-ids.md) | A debug build would have misread a release's text ids |
| [a-deleted-segment-outlived-its-deletion](a-deleted-segment-outlived-its-deletion.md) | A deleted segment outlived its deletion for a moment |
| [a-dry-run-passed-what-load-refused](a-dry-run-passed-what-load-refused.md) | A dry run passed events that `load` refused |
| [a-false-leap-lapsed-sightings-for-good](a-false-leap-lapsed-sightings-for-good.md) | A false leap of the clocks lapsed sightings for good |
| [a-few-removals-killed-a-full-node](a-few-removals-killed-a-full-node.md) | A few removals killed a full node at every replay |
| [a-first-backup-of-a-leap-barred-restores-by-time](a-first-backup-of-a-leap-barred-restores-by-time.md) | A first backup that was made in a leap barred every restore by time |
| [a-first-load-of-many-merchants-outgrows-the-forecast](a-first-load-of-many-merchants-outgrows-the-forecast.md) | A first load of many merchants outgrew the memory forecast |
| [a-first-start-that-stopped-bound-the-connector](a-first-start-that-stopped-bound-the-connector.md) | A first start that applied nothing stopped the connector for good |
| [a-flagged-giant-took-fewer-sightings](a-flagged-giant-took-fewer-sightings.md) | A giant with many flags took a third fewer sightings |
| [a-floor-split-a-long-ring-and-halted-the-job](a-floor-split-a-long-ring-and-halted-the-job.md) | A floor that fitted split a long ring, and halted the job |
| [a-floor-that-was-pinned-ahead-halted-the-job](a-floor-that-was-pinned-ahead-halted-the-job.md) | A floor that was pinned ahead halted the job |
| [a-forwarded-batch-got-503-for-want-of-room](a-forwarded-batch-got-503-for-want-of-room.md) | A forwarded batch got `503` for want of room |
| [a-full-cluster-refused-removals](a-full-cluster-refused-removals.md) | A full cluster refused the rows that would empty it |
| [a-glob-of-keyed-folders-put-day-10-first](a-glob-of-keyed-folders-put-day-10-first.md) | A shell's list of keyed folders put `day=10` before `day=9` |
| [a-guard-passed-by-its-seed](a-guard-passed-by-its-seed.md) | The guard on 128 slow machines failed by 4 ms |
| [a-job-change-kept-stale-collections](a-job-change-kept-stale-collections.md) | A job change kept collections that the old functions had made |
| [a-kept-start-at-skipped-a-snapshot](a-kept-start-at-skipped-a-snapshot.md) | A kept `--start-at` made a table's connector skip its snapshot |
| [a-key-with-a-time-differed-between-formats](a-key-with-a-time-differed-between-formats.md) | A key with a time was another key in CSV than in Parquet |
| [a-keyed-folder-put-day-10-before-day-9](a-keyed-folder-put-day-10-before-day-9.md) | A keyed folder put `day=10` before `day=9` |
| [a-keyed-load-from-another-folder-stayed-loading](a-keyed-load-from-another-folder-stayed-loading.md) | A keyed load that was repeated from another folder left its mark |
| [a-keyed-load-ignored-its-folders](a-keyed-load-ignored-its-folders.md) | A keyed load ignored a folder named `until` |
| [a-lapsed-key-passed-for-a-deletion](a-lapsed-key-passed-for-a-deletion.md) | A keyed link that had lapsed early could not be sent again after `set-time-back` |
| [a-large-sum-cannot-be-loaded-back](a-large-sum-cannot-be-loaded-back.md) | An export with a sum of over a million cannot be loaded back |
| [a-late-request-undid-set-replicas](a-late-request-undid-set-replicas.md) | A paused node undid a later `set-replicas` |
| [a-later-row-lost-to-an-earlier-one](a-later-row-lost-to-an-earlier-one.md) | An unlink or a clearing lost to a row that was acknowledged before it |
| [a-leaders-own-uploads-depose-it](a-leaders-own-uploads-depose-it.md) | A leader's own uploads can depose it |
| [a-leaders-racing-clock-stopped-all-commits](a-leaders-racing-clock-stopped-all-commits.md) | A leader's racing clock stopped all commits |
| [a-long-list-of-ignored-accounts-was-refused](a-long-list-of-ignored-accounts-was-refused.md) | A list of 300 ignored accounts was refused for good |
| [a-long-load-said-that-nothing-was-sent](a-long-load-said-that-nothing-was-sent.md) | A load that was refused after 2,000 files said that nothing was sent |
| [a-long-recovery-left-survivors-idle](a-long-recovery-left-survivors-idle.md) | A long recovery left a third of the survivors idle |
| [a-look-up-failed-when-workers-moved](a-look-up-failed-when-workers-moved.md) | A look-up failed if workers moved in the middle of it |
| [a-misspelt-field-of-json-events-lost-links](a-misspelt-field-of-json-events-lost-links.md) | A misspelt field of JSON events lost links |
| [a-narrow-token-could-silence-alerts](a-narrow-token-could-silence-alerts.md) | A sender of one input could silence every alert |
| [a-new-clusters-first-batch-claimed-no-producer](a-new-clusters-first-batch-claimed-no-producer.md) | A new cluster's first batch could claim no producer |
| [a-panic-in-the-forecast-ended-the-node](a-panic-in-the-forecast-ended-the-node.md) | A panic in a job's forecast ended the node |
| [a-passed-snapshot-removed-nothing-in-silence](a-passed-snapshot-removed-nothing-in-silence.md) | A snapshot that a change had passed removed nothing, in silence |
| [a-payer-could-stop-the-feed](a-payer-could-stop-the-feed.md) | A payer could stop the connector |
| [a-pending-case-hid-the-cleared-ones](a-pending-case-hid-the-cleared-ones.md) | One `pending` case made `load` flag the cleared accounts |
| [a-plan-miscounted-its-probes](a-plan-miscounted-its-probes.md) | A segment could believe that it had probed all its links out |
| [a-probe-was-left-behind](a-probe-was-left-behind.md) | A probe was withdrawn twice, and another never |
| [a-quote-in-a-header-drops-the-rows](a-quote-in-a-header-drops-the-rows.md) | A quote inside a name of a CSV header dropped the rows of an acknowledged batch |
| [a-reelected-leader-knew-of-no-holds](a-reelected-leader-knew-of-no-holds.md) | A leader that restarted and led again knew of no holds |
| [a-refused-keyed-load-took-an-era](a-refused-keyed-load-took-an-era.md) | A refused `load --key` barred versions from its source |
| [a-released-load-of-flags-was-applied-again](a-released-load-of-flags-was-applied-again.md) | A file of flags that the last release had loaded was applied again |
| [a-renamed-copy-of-a-backup-lost-its-ancestor](a-renamed-copy-of-a-backup-lost-its-ancestor.md) | After a restore from a renamed copy, `load` did not find its place |
| [a-repeat-of-flattened-events-showed-old-rows](a-repeat-of-flattened-events-showed-old-rows.md) | A repeat of flattened events showed old rows |
| [a-repeat-under-one-gtid-showed-old-rows](a-repeat-under-one-gtid-showed-old-rows.md) | A repeat under one GTID showed old rows |
| [a-repeated-replace-emptied-its-source](a-repeated-replace-emptied-its-source.md) | `send_keyed(replace=True)` emptied its source when it was called again |
| [a-replaced-leader-passed-for-lost-records](a-replaced-leader-passed-for-lost-records.md) | A replaced Kafka leader passed for lost records |
| [a-restore-by-time-stopped-at-a-leap](a-restore-by-time-stopped-at-a-leap.md) | A restore by time stopped at a leap that had been set back |
| [a-resumed-load-applied-an-extract](a-resumed-load-applied-an-extract.md) | A resumed load applied an extract that had joined its folder |
| [a-return-left-a-salvage-too-few-fragments](a-return-left-a-salvage-too-few-fragments.md) | A return left a salvage too few fragments |
| [a-revoked-token-read-from-a-cut-off-node](a-revoked-token-read-from-a-cut-off-node.md) | A revoked token from `init` could read from a node that was cut off |
| [a-revoked-token-read-metrics](a-revoked-token-read-metrics.md) | A node that had missed a revocation served its metrics to that token |
| [a-revoked-tokens-waiting-reads-stayed-open](a-revoked-tokens-waiting-reads-stayed-open.md) | A revoked token's waiting reads stayed open |
| [a-rolling-restart-passed-for-flapping](a-rolling-restart-passed-for-flapping.md) | A rolling restart passed for flapping |
| [a-rollout-that-had-turned-back-looked-ready](a-rollout-that-had-turned-back-looked-ready.md) | A rolling upgrade that had turned back still looked ready |
| [a-row-number-hides-an-overlap](a-row-number-hides-an-overlap.md) | A row number hides the overlap of two exports |
| [a-search-never-ended](a-search-never-ended.md) | The rings solver could search for ever |
| [a-second-header-is-a-link](a-second-header-is-a-link.md) | With text ids, a second CSV header was loaded as a link |
| [a-second-leap-was-refused-for-an-allowed-loss](a-second-leap-was-refused-for-an-allowed-loss.md) | `set-time-back` was refused for a loss that had been allowed |
| [a-snapshot-of-under-two-rows-removed-none](a-snapshot-of-under-two-rows-removed-none.md) | A snapshot of a table with under two rows removed no row |
| [a-snapshot-removed-rows-that-a-silent-broker-held-up](a-snapshot-removed-rows-that-a-silent-broker-held-up.md) | A snapshot removed the rows that a silent broker held up |
| [a-snapshots-floor-removed-rows-that-it-had](a-snapshots-floor-removed-rows-that-it-had.md) | A snapshot removed rows that it had |
| [a-start-synced-its-files-one-by-one](a-start-synced-its-files-one-by-one.md) | A start synced its files one by one |
| [a-stray-file-ended-the-archive](a-stray-file-ended-the-archive.md) | A stray file in the store passed for a later history |
| [a-surplus-replica-waited-for-a-broken-one](a-surplus-replica-waited-for-a-broken-one.md) | A crash soon after `set-replicas 1` held up `remove-node` for five minutes |
| [a-tables-last-row-could-not-be-read](a-tables-last-row-could-not-be-read.md) | The last row of a history's table could not be read |
| [a-tight-disk-kept-text-ids-in-memory](a-tight-disk-kept-text-ids-in-memory.md) | On a tight disk, a restore kept all text ids in memory |
| [a-transform-turned-nulls-into-defaults](a-transform-turned-nulls-into-defaults.md) | A transform turned nulls into defaults |
| [a-trimmed-log-passed-for-damaged](a-trimmed-log-passed-for-damaged.md) | A log that had just been trimmed passed for damaged |
| [a-truth-value-was-ordered-as-text](a-truth-value-was-ordered-as-text.md) | A truth value was ordered against a quoted one as text |
| [a-widened-avro-key-left-deleted-links](a-widened-avro-key-left-deleted-links.md) | A key that became optional in Avro left deleted links |
| [a-wiped-node-beside-full-disks-was-never-rebuilt](a-wiped-node-beside-full-disks-was-never-rebuilt.md) | A replaced disk on a full cluster was never rebuilt |
| [a-wrapped-id-named-another-account-among-text-ids](a-wrapped-id-named-another-account-among-text-ids.md) | With text ids, a wrapped `BIGINT UNSIGNED` named another account |
| [a-wrong-name-in-a-certificate-took-two-minutes](a-wrong-name-in-a-certificate-took-two-minutes.md) | A wrong name in a certificate took two minutes to be reported |
| [abandoned-reads-exhaust-memory](abandoned-reads-exhaust-memory.md) | Readers who hang up take a node past its memory budget |
| [acknowledged-chain-kills-nodes-for-memory-at-every-replay](acknowledged-chain-kills-nodes-for-memory-at-every-replay.md) | A graph that is loaded until refused, in an epoch after 0, kills the nodes for memory at every replay |
| [add-node-drops-a-node-from-the-file](add-node-drops-a-node-from-the-file.md) | Two `add-node`s at once dropped a node from `cluster.toml` |
| [add-node-picks-an-id-that-is-used-up](add-node-picks-an-id-that-is-used-up.md) | After an addition was cut short and called off, every `add-node` was refused |
| [add-node-was-accepted-just-after-a-crash](add-node-was-accepted-just-after-a-crash.md) | `add-node` was accepted just after a member had crashed |
| [adding-nodes-deletes-the-last-readable-copy](adding-nodes-deletes-the-last-readable-copy.md) | Adding nodes deleted the last readable copy |
| [alerts-stop-silently-in-a-rolling-upgrade](alerts-stop-silently-in-a-rolling-upgrade.md) | The stream of alerts goes silent in a rolling upgrade |
| [an-emptied-cluster-stays-nearly-full](an-emptied-cluster-stays-nearly-full.md) | An emptied cluster stayed nearly full |
| [an-expired-event-stopped-the-connector](an-expired-event-stopped-the-connector.md) | An expired event stopped the connector within a statement |
| [an-export-of-links-killed-its-node](an-export-of-links-killed-its-node.md) | One export of links took a node past its memory |
| [an-export-of-past-sightings-never-ended](an-export-of-past-sightings-never-ended.md) | An export of past sightings read the history 128 times |
| [an-object-passed-for-a-null](an-object-passed-for-a-null.md) | An object in the wrong place passed for a null |
| [an-old-build-took-over-above-a-new-checkpoint](an-old-build-took-over-above-a-new-checkpoint.md) | An old build took over again above a checkpoint that it could not read |
| [an-ordinary-row-passed-for-a-second-header](an-ordinary-row-passed-for-a-second-header.md) | An ordinary row passed for a second header |
| [an-outage-made-a-later-gap-bar-restores](an-outage-made-a-later-gap-bar-restores.md) | After an outage, a later gap barred a restore by time |
| [an-outages-backlog-stayed-refused](an-outages-backlog-stayed-refused.md) | An outage's backlog of sightings stayed refused while any other batch fitted |
| [an-unlucky-link-passed-for-a-poor-one](an-unlucky-link-passed-for-a-poor-one.md) | An unlucky link passed for a poor one |
| [an-untried-build-ended-the-way-back](an-untried-build-ended-the-way-back.md) | A build that had no trial ended the way back |
| [an-update-without-its-old-pair-was-applied](an-update-without-its-old-pair-was-applied.md) | An update that did not show its old pair was applied without keys |
| [an-upgrade-ended-the-rings-jobs-look-ups](an-upgrade-ended-the-rings-jobs-look-ups.md) | An upgrade ended the rings job's look-ups of earlier epochs |
| [an-upgrade-just-after-a-checkpoint-is-refused](an-upgrade-just-after-a-checkpoint-is-refused.md) | An upgrade that was asked for just after a checkpoint was refused |
| [an-upgrade-rewrites-a-final-alert](an-upgrade-rewrites-a-final-alert.md) | An upgrade from release b7f5093d rewrote a final alert |
| [archive-began-without-its-store](archive-began-without-its-store.md) | Epochs were lost to an archive whose first backup could not be written |
| [archive-filled-the-smallest-disk](archive-filled-the-smallest-disk.md) | An outage of the store filled the smallest disk |
| [assuming-took-a-missing-value-for-an-id](assuming-took-a-missing-value-for-an-id.md) | `assuming` took a missing value for an id |
| [audit-log-missed-refusals-and-equal-actions](audit-log-missed-refusals-and-equal-actions.md) | The audit log missed a handler's refusals, and merged equal actions |
| [avro-schemas-of-java-stopped-the-connector](avro-schemas-of-java-stopped-the-connector.md) | Avro schemas that Java writes stopped the connector |
| [backfill-on-the-grid-is-refused-for-long](backfill-on-the-grid-is-refused-for-long.md) | On the grid, a bare majority refuses the end of a backfill for over 30 s |
| [backfill-on-the-grid-sends-too-much](backfill-on-the-grid-sends-too-much.md) | On the grid, a backfill sends more than its budget |
| [backlog-is-gone-one-epoch-early](backlog-is-gone-one-epoch-early.md) | A backlog's look-ups are gone one epoch early |
| [backup-hangs-during-a-rolling-upgrade](backup-hangs-during-a-rolling-upgrade.md) | A backup to a new folder hung during a rolling upgrade |
| [backups-were-ordered-by-the-time-of-day](backups-were-ordered-by-the-time-of-day.md) | A corrected clock restored an older backup |
| [batches-were-too-dear-only-together](batches-were-too-dear-only-together.md) | Batches that were too dear only together were all acknowledged |
| [bookmarks-name-flagged-accounts](bookmarks-name-flagged-accounts.md) | A token with no rights reads flagged accounts from bookmarks |
| [both-streams-on-one-node](both-streams-on-one-node.md) | One failure brought both of a subscriber's streams to the same node |
| [brief-clock-jump-made-sightings-lapse](brief-clock-jump-made-sightings-lapse.md) | A brief jump of most clocks made every later sighting lapse |
| [busy-holders-passed-for-slow-ones](busy-holders-passed-for-slow-ones.md) | Under overload, busy holders passed for slow ones |
| [callers-without-a-token-stop-all-input](callers-without-a-token-stop-all-input.md) | A caller with no token has the whole cluster refuse input |
| [change-job-begins-a-history-unasked](change-job-begins-a-history-unasked.md) | `change-job` began a new history without asking |
| [check-succeeds-on-a-wrong-digest-in-a-pipe](check-succeeds-on-a-wrong-digest-in-a-pipe.md) | `check --json FILE | head -1` succeeded on a wrong digest |
| [checkpoint-is-given-up-before-its-input-is-read](checkpoint-is-given-up-before-its-input-is-read.md) | A job change gave up a checkpoint before it knew that its input could be read |
| [checkpoint-that-input-waits-for-is-late](checkpoint-that-input-waits-for-is-late.md) | On full disks, the checkpoint that input waits for is itself kept waiting |
| [client-sends-token-in-the-clear](client-sends-token-in-the-clear.md) | A token without `--ca` was sent in the clear |
| [clock-jump-made-the-archive-delete-itself](clock-jump-made-the-archive-delete-itself.md) | A jump of the clock made the archive delete itself |
| [close-after-an-outage-had-an-old-time](close-after-an-outage-had-an-old-time.md) | A close after an outage got the time from before it |
| [close-in-format-15-has-no-time](close-in-format-15-has-no-time.md) | An epoch that closes in format 15 has no time |
| [closing-a-load-refuses-input](closing-a-load-refuses-input.md) | Input was refused for memory from the close of a load until it had been computed |
| [cluster-of-one-keeps-a-lost-checkpoint](cluster-of-one-keeps-a-lost-checkpoint.md) | A cluster of one never read the input of the checkpoint that it kept |
| [cluster-put-back-overwrote-its-archive](cluster-put-back-overwrote-its-archive.md) | A cluster that was put back to a snapshot wrote over its archive |
| [commands-fail-late-on-unwritable-files](commands-fail-late-on-unwritable-files.md) | Two commands fail badly on files that cannot be written |
| [commands-obey-another-inputs-bookmarks](commands-obey-another-inputs-bookmarks.md) | `load` and `replay` obeyed the bookmarks of another input |
| [commas-become-part-of-text-ids](commas-become-part-of-text-ids.md) | Commas in a list of one column became part of its ids |
| [conditions-fell-back-to-text](conditions-fell-back-to-text.md) | `--where` compared numbers and times as text, and rounded times |
| [configuration-is-never-synced](configuration-is-never-synced.md) | The configuration, keys and `salvage.json` are never synced |
| [connections-with-a-token-stop-all-input](connections-with-a-token-stop-all-input.md) | Connections that once showed a token stop all input |
| [console-answers-for-another-id](console-answers-for-another-id.md) | The console answers for another id |
| [console-cannot-read-dots](console-cannot-read-dots.md) | The ids `.` and `..` cannot be read |
| [console-csv-changes-ids](console-csv-changes-ids.md) | A spreadsheet changes the ids in the console's CSV |
| [console-downloads-the-previous-ring](console-downloads-the-previous-ring.md) | The console downloads the previous ring's evidence |
| [console-ends-slow-downloads](console-ends-slow-downloads.md) | The console ends a slow download |
| [console-hides-a-load-from-a-large-ring](console-hides-a-load-from-a-large-ring.md) | The console hid an unfinished load from large rings and lone accounts |
| [console-hides-the-sign-in-form](console-hides-the-sign-in-form.md) | An unsuitable token leaves the console without its form |
| [console-leaves-out-links](console-leaves-out-links.md) | The console leaves out links and flags |
| [console-loses-alerts](console-loses-alerts.md) | The console loses alerts |
| [copies-for-a-resize-are-counted-twice](copies-for-a-resize-are-counted-twice.md) | A resize on tight disks never ends, though all its copies would fit |
| [copies-for-a-resize-fill-the-disks](copies-for-a-resize-fill-the-disks.md) | The copies for a change of nodes fill the disks, and then nothing can free them |
| [correction-costs-its-pairs-sum](correction-costs-its-pairs-sum.md) | Unlinking or ignoring a busy pair kills a node at every replay |
| [costly-rows-are-taken-at-once](costly-rows-are-taken-at-once.md) | Costly rows that arrive together are each priced without the others |
| [crash-after-a-take-over-stalls](crash-after-a-take-over-stalls.md) | One crash after a take-over stalls beside a whole replica |
| [csv-text-swallows-rows-and-loses-spaces](csv-text-swallows-rows-and-loses-spaces.md) | Text in CSV swallowed later rows, and lost its spaces |
| [cut-off-feed-passes-for-complete](cut-off-feed-passes-for-complete.md) | A feed that was cut off passed for complete |
| [cut-off-hides-a-bulk-load](cut-off-hides-a-bulk-load.md) | A bulk load that the early cut-off divides is not compacted before it is solved |
| [damaged-settings-passed-for-none](damaged-settings-passed-for-none.md) | A damaged record of the old settings passed for none |
| [data-files-are-readable-by-all](data-files-are-readable-by-all.md) | On a volume that root owns, every user can read a node's data |
| [data-folders-are-readable-by-all-users](data-folders-are-readable-by-all-users.md) | Every user of a machine can read a node's data folder |
| [dated-folder-was-taken-for-a-manifest](dated-folder-was-taken-for-a-manifest.md) | A backup in `backups/2027_01_08` could not be restored |
| [dated-loads-failed-after-a-restore](dated-loads-failed-after-a-restore.md) | Dated loads could not be run again after a restore |
| [debezium-crash-after-a-failover-brought-back-a-row](debezium-crash-after-a-failover-brought-back-a-row.md) | Debezium's crash after a MySQL failover brought back a deleted row |
| [debezium-decimals-became-base64-ids](debezium-decimals-became-base64-ids.md) | Debezium's decimals became Base64 ids if the JSON had no schemas |
| [debezium-first-snapshot-passed-for-a-second](debezium-first-snapshot-passed-for-a-second.md) | A table's only snapshot passed for a second |
| [debezium-keys-were-taken-as-spelt](debezium-keys-were-taken-as-spelt.md) | One row had two keys, or all rows had one |
| [debezium-large-transaction-stopped-the-connector](debezium-large-transaction-stopped-the-connector.md) | One large transaction stopped the connector for good |
| [debezium-lost-an-insert-that-waited-for-a-delete](debezium-lost-an-insert-that-waited-for-a-delete.md) | An insert that waited for a delete was lost |
| [debezium-lost-an-update-that-waited-for-a-lock](debezium-lost-an-update-that-waited-for-a-lock.md) | A MySQL update that waited for a lock was lost |
| [debezium-lost-the-end-of-a-large-transaction](debezium-lost-the-end-of-a-large-transaction.md) | The end of a large transaction was lost |
| [debezium-new-primary-key-left-old-links](debezium-new-primary-key-left-old-links.md) | A new primary key left a table's old links |
| [debezium-one-table-went-to-two-sources](debezium-one-table-went-to-two-sources.md) | One table's rows went to two sources |
| [debezium-repeat-after-a-new-default-counted-twice](debezium-repeat-after-a-new-default-counted-twice.md) | A repeat counted twice if an unread column had got a default |
| [debezium-repeated-unlink-dropped-a-link](debezium-repeated-unlink-dropped-a-link.md) | An unlink that Debezium repeated dropped a new link |
| [debezium-repeats-from-mongodb-counted-twice](debezium-repeats-from-mongodb-counted-twice.md) | Debezium's repeats from MongoDB counted twice |
| [debezium-repeats-were-guessed](debezium-repeats-were-guessed.md) | The connector guessed which Debezium events were repeats |
| [debezium-repeats-won-after-a-snapshot-or-beside-another-database](debezium-repeats-won-after-a-snapshot-or-beside-another-database.md) | Repeats won after a blocking snapshot, or beside another database |
| [debezium-retried-snapshot-row-undid-a-flag](debezium-retried-snapshot-row-undid-a-flag.md) | A snapshot's row that was sent twice undid a flag |
| [debezium-rows-had-no-identity](debezium-rows-had-no-identity.md) | Debezium's rows had no identity in the cluster |
| [debezium-sound-events-stop-the-connector](debezium-sound-events-stop-the-connector.md) | Three kinds of sound Debezium events stopped the connector |
| [default-load-makes-a-recovery-late](default-load-makes-a-recovery-late.md) | A failure during a default `load` makes the recovery late |
| [deleted-rows-are-applied](deleted-rows-are-applied.md) | Rows that were marked as deleted were applied |
| [device-that-drops-out-at-a-start-costs-its-log](device-that-drops-out-at-a-start-costs-its-log.md) | A device that dropped out for a moment at a start cost its node the log |
| [devices-near-their-limit-refuse-links](devices-near-their-limit-refuse-links.md) | Devices near their limit get unrelated links refused, and any higher limit |
| [differing-digests-contradict-an-announcement](differing-digests-contradict-an-announcement.md) | After two digests differ, the cluster contradicts itself |
| [digests-tell-a-sender-of-rings](digests-tell-a-sender-of-rings.md) | A sender learns rings from the digests |
| [documented-alert-loop-stops-at-a-giant-ring](documented-alert-loop-stops-at-a-giant-ring.md) | The manual's loop for alerts stops at a giant ring |
| [each-flagged-giant-cost-a-pass-over-its-shard](each-flagged-giant-cost-a-pass-over-its-shard.md) | Each flagged giant that lost an account cost a pass over its shard |
| [each-leader-restarted-the-epoch-timer](each-leader-restarted-the-epoch-timer.md) | Each new leader started the epoch timer again |
| [each-leader-waits-for-a-checkpoint-that-cannot-fit](each-leader-waits-for-a-checkpoint-that-cannot-fit.md) | Each leader in turn waits for a checkpoint that cannot fit |
| [each-output-spends-all-of-keep-bytes](each-output-spends-all-of-keep-bytes.md) | Each output spends all of `keep_bytes` |
| [each-recovery-is-longer-than-the-last](each-recovery-is-longer-than-the-last.md) | Faults that land in checkpoints make each recovery longer than the last |
| [each-replica-lacks-a-lost-batch](each-replica-lacks-a-lost-batch.md) | Each replica lacked a lost batch, and the later was not saved |
| [early-start-had-no-time-of-close](early-start-had-no-time-of-close.md) | A replica that started on an epoch early gave the job no time of the close |
| [empty-pinned-batches-starve-the-open-epoch](empty-pinned-batches-starve-the-open-epoch.md) | Empty batches that are pinned ahead starve the open epoch |
| [epoch-never-ends-after-one-large-step](epoch-never-ends-after-one-large-step.md) | An epoch never ended after one large step |
| [epoch-rows-did-nothing-under-the-default-timer](epoch-rows-did-nothing-under-the-default-timer.md) | `load --epoch-rows` did nothing under the default timer |
| [epochs-waited-for-the-cold-file](epochs-waited-for-the-cold-file.md) | Epochs waited for reads of the cold file |
| [every-node-was-charged-for-all-sightings](every-node-was-charged-for-all-sightings.md) | Every node was charged for the whole cluster's awaited sightings |
| [every-pod-can-read-every-key](every-pod-can-read-every-key.md) | On Kubernetes, every pod could read every node's key |
| [evidence-hides-an-unfinished-load](evidence-hides-an-unfinished-load.md) | Evidence hides an unfinished load |
| [evidence-left-out-the-keys-of-a-link](evidence-left-out-the-keys-of-a-link.md) | Evidence showed a keyed link with nothing that holds it |
| [export-of-a-forgotten-epoch-broke-off](export-of-a-forgotten-epoch-broke-off.md) | An export of a forgotten epoch broke off |
| [exports-of-long-ids-got-input-refused](exports-of-long-ids-got-input-refused.md) | Exports of long text ids got input refused |
| [exports-overshot-their-steps](exports-overshot-their-steps.md) | Exports overshot their steps when long ids followed short ones |
| [failure-after-a-load-in-several-epochs](failure-after-a-load-in-several-epochs.md) | A load in several epochs is repeated by a much later failure |
| [fault-makes-a-checkpoint-wait-for-a-close-again](fault-makes-a-checkpoint-wait-for-a-close-again.md) | On full disks, a fault makes the checkpoint wait for a close all over again |
| [fetched-false-entries-leave-no-leader](fetched-false-entries-leave-no-leader.md) | False entries that were fetched left no leader |
| [fetched-log-has-no-bound](fetched-log-has-no-bound.md) | A fetched log came in one message of any size |
| [few-spares-relay-every-checkpoint](few-spares-relay-every-checkpoint.md) | After a mass failure, a few slow spares relay every checkpoint |
| [field-after-a-fragment-corrupts-it](field-after-a-fragment-corrupts-it.md) | A field after the fragment corrupted every fragment that was sent to a peer |
| [flag-is-taken-at-once-with-a-costly-row](flag-is-taken-at-once-with-a-costly-row.md) | A flag or a link is priced without a costly row that is taken at the same moment |
| [flags-slow-every-epoch](flags-slow-every-epoch.md) | Every epoch took time for each flagged account |
| [flood-of-one-link-fills-the-memory](flood-of-one-link-fills-the-memory.md) | A flood of changes to one link fills a node with history, and stops input |
| [folder-overwritten-after-a-burst-votes](folder-overwritten-after-a-burst-votes.md) | A folder that was overwritten in place after a burst of writes lost batches |
| [follower-far-behind-catches-up-slowly](follower-far-behind-catches-up-slowly.md) | A follower that was far behind caught up at two entries a sync |
| [follower-waits-for-a-checkpoint-that-nobody-plans](follower-waits-for-a-checkpoint-that-nobody-plans.md) | A follower refuses input for a checkpoint that nobody plans |
| [forecast-stays-high-after-a-close](forecast-stays-high-after-a-close.md) | The forecast of memory stayed several times too high until a load was complete |
| [forgetting-a-leap-killed-the-node](forgetting-a-leap-killed-the-node.md) | Forgetting what an outage had lapsed killed the node at every replay |
| [form-with-a-stale-file-makes-a-second-cluster](form-with-a-stale-file-makes-a-second-cluster.md) | `form` with a stale file made a second cluster, which acknowledged input |
| [four-of-seven-on-tight-disks-refuse-input](four-of-seven-on-tight-disks-refuse-input.md) | Four nodes of seven on tight disks went on refusing input |
| [fragment-of-a-lost-cluster-is-read-as-wrong-bytes](fragment-of-a-lost-cluster-is-read-as-wrong-bytes.md) | After a salvage, a fragment of the lost cluster was read as wrong bytes |
| [frozen-node-looks-healthy-and-quick](frozen-node-looks-healthy-and-quick.md) | A frozen node looks healthy, and then quick |
| [frozen-nodes-seem-to-return](frozen-nodes-seem-to-return.md) | Frozen nodes seem to return when the rest grow busy |
| [frozen-saver-stops-all-input](frozen-saver-stops-all-input.md) | Frozen workers in the replica that is to save stop all input |
| [frozen-workers-are-moved-to-a-frozen-spare](frozen-workers-are-moved-to-a-frozen-spare.md) | Frozen workers are moved to a spare whose threads are frozen too |
| [frozen-workers-stall-every-epoch](frozen-workers-stall-every-epoch.md) | Frozen workers, on a node that has under three, stall every epoch |
| [giant-rings-alert-omits-its-new-fraudster](giant-rings-alert-omits-its-new-fraudster.md) | A giant ring's alert omits its new fraudster |
| [going-live-lapses-more-than-is-reserved](going-live-lapses-more-than-is-reserved.md) | Going live after a replay of sightings kills the nodes |
| [greedy-choice-misses-the-sound-majority](greedy-choice-misses-the-sound-majority.md) | A greedy choice misses the sound majority, and leaves workers on lossy links |
| [grow-dropped-a-vote](grow-dropped-a-vote.md) | `grow` dropped a confirmed vote to close |
| [grow-took-a-removed-nodes-folder](grow-took-a-removed-nodes-folder.md) | `grow` took a removed node's folder, and lost acknowledged batches |
| [grow-took-another-jobs-folder](grow-took-another-jobs-folder.md) | `grow` took the folder of another job |
| [guessing-in-a-replay-froze-a-node](guessing-in-a-replay-froze-a-node.md) | Guessing in a replay froze a node |
| [halted-job-with-a-text-filter-could-not-be-mended](halted-job-with-a-text-filter-could-not-be-mended.md) | No command could mend a halted job that filters on a word |
| [hand-over-left-a-producer-to-its-namesake](hand-over-left-a-producer-to-its-namesake.md) | `token hand-over` left a producer to the token of its name |
| [held-batches-got-the-open-epoch-refused](held-batches-got-the-open-epoch-refused.md) | Held batches got the open epoch refused |
| [honest-force-contradicts-an-announcement](honest-force-contradicts-an-announcement.md) | `--force` contradicts an announcement, even when the operator's word is true |
| [hubs-is-refused-after-removals](hubs-is-refused-after-removals.md) | `hubs` is refused after early removals |
| [hubs-neighbours-take-a-kilobyte-each](hubs-neighbours-take-a-kilobyte-each.md) | Each neighbour of a hub takes over a kilobyte to solve, and brings a node close to its budget |
| [hung-checkpoint-writes-stop-checkpoints-unseen](hung-checkpoint-writes-stop-checkpoints-unseen.md) | Hung checkpoint writes stopped all checkpoints, unseen |
| [hung-saver-holds-up-a-bulk-load](hung-saver-holds-up-a-bulk-load.md) | A node whose saving threads hung held up a bulk load for good |
| [hung-saver-stops-input-each-time-it-is-taken-back](hung-saver-stops-input-each-time-it-is-taken-back.md) | A member whose saves hang stopped input each time that it was taken back |
| [idle-cluster-answers-no-look-up-after-a-job-change](idle-cluster-answers-no-look-up-after-a-job-change.md) | After a job change, an idle cluster answers no look-up of the latest epoch |
| [idle-cluster-rewrites-its-checkpoint](idle-cluster-rewrites-its-checkpoint.md) | An idle cluster rewrites its checkpoint |
| [ignoring-a-busy-account-took-quadratic-time](ignoring-a-busy-account-took-quadratic-time.md) | Ignoring a busy account took quadratic time |
| [ignoring-all-columns-dropped-op-and-until](ignoring-all-columns-dropped-op-and-until.md) | `--ignore '*'` turned keyed deletes into links |
| [incremental-snapshot-doubled-rows](incremental-snapshot-doubled-rows.md) | An incremental snapshot doubled every row |
| [input-waits-for-a-replay-and-then-a-save](input-waits-for-a-replay-and-then-a-save.md) | Input waits for a replay and then for a save |
| [input-was-taken-for-a-layout-that-did-not-run-yet](input-was-taken-for-a-layout-that-did-not-run-yet.md) | After `set-replicas` or `add-node`, input was taken for a layout that did not run yet |
| [interrupted-grow-could-not-be-run-again](interrupted-grow-could-not-be-run-again.md) | An interrupted `grow` could not be run again |
| [interrupted-handover-outlasts-resume](interrupted-handover-outlasts-resume.md) | An interrupted handover went on after `resume` |
| [interrupted-resume-undoes-a-later-handover](interrupted-resume-undoes-a-later-handover.md) | An interrupted `resume` undid a later handover |
| [job-change-ends-the-last-copy](job-change-ends-the-last-copy.md) | A job change ended the workers that held the last copy |
| [job-change-restarts-without-rest-on-full-disks](job-change-restarts-without-rest-on-full-disks.md) | A job change whose checkpoint does not fit restarts the workers without rest |
| [job-change-takes-back-rows-never-given](job-change-takes-back-rows-never-given.md) | A job change without a checkpoint takes back rows that were never given |
| [job-change-waits-for-a-broken-replica](job-change-waits-for-a-broken-replica.md) | A job change waited for good for a broken replica |
| [job-that-cannot-be-saved-restarts-for-ever](job-that-cannot-be-saved-restarts-for-ever.md) | A job that panics while being saved restarts for ever, and `status` says nothing |
| [job-that-fails-in-a-replay-cannot-be-replaced](job-that-fails-in-a-replay-cannot-be-replaced.md) | A job that fails while replaying an announced epoch never halts, and cannot be replaced |
| [kafka-adds-removals-if-the-named-delta-is-absent](kafka-adds-removals-if-the-named-delta-is-absent.md) | Removals were added if the field named for `delta` was absent |
| [kafka-announces-rings-that-never-existed](kafka-announces-rings-that-never-existed.md) | The Kafka connector had rings announced that never existed |
| [kafka-applies-a-delete-that-has-only-its-key](kafka-applies-a-delete-that-has-only-its-key.md) | A Debezium delete that had only its key left the link |
| [kafka-backlog-keeps-a-cleared-flag](kafka-backlog-keeps-a-cleared-flag.md) | A backlog or a restore brought cleared flags back |
| [kafka-batch-never-fits-small-nodes](kafka-batch-never-fits-small-nodes.md) | The Kafka connector's batch never fitted small nodes |
| [kafka-brings-back-a-flag-after-a-salvage](kafka-brings-back-a-flag-after-a-salvage.md) | The Kafka connector brought a cleared flag back after a salvage |
| [kafka-cannot-tell-whose-forgotten-batch-it-is](kafka-cannot-tell-whose-forgotten-batch-it-is.md) | The Kafka connector could not tell whose rows a forgotten batch held |
| [kafka-clocks-and-transactions-give-false-rings](kafka-clocks-and-transactions-give-false-rings.md) | Producers' clocks and split transactions gave rings that never existed |
| [kafka-compares-chains-of-different-tokens](kafka-compares-chains-of-different-tokens.md) | After a restore, a token with other rights had every announcement published again |
| [kafka-connectors-block-each-other](kafka-connectors-block-each-other.md) | Three Kafka connectors starved one another |
| [kafka-counts-a-repeated-debezium-event-twice](kafka-counts-a-repeated-debezium-event-twice.md) | An event that Debezium wrote twice counted twice |
| [kafka-decompresses-a-whole-fetch](kafka-decompresses-a-whole-fetch.md) | A backlog that compressed well took the Kafka connector a thousand times its size in memory |
| [kafka-doubles-a-topic-when-the-workers-change](kafka-doubles-a-topic-when-the-workers-change.md) | Changing the number of workers doubled a Kafka topic |
| [kafka-doubles-records-after-salvage](kafka-doubles-records-after-salvage.md) | After a salvage, the Kafka connector's own advice doubled every record |
| [kafka-drops-changes-in-common-encodings](kafka-drops-changes-in-common-encodings.md) | The Kafka connector set aside changes in common encodings |
| [kafka-drops-records-from-new-brokers](kafka-drops-records-from-new-brokers.md) | The Kafka connector dropped records from new brokers that had the same topic name |
| [kafka-hangs-on-silent-connection](kafka-hangs-on-silent-connection.md) | The Kafka connector waited for ever on a silent broker |
| [kafka-kept-the-alerts-of-a-lost-history](kafka-kept-the-alerts-of-a-lost-history.md) | The alerts of a lost history stood in Kafka |
| [kafka-late-unlink-cleared-a-later-link](kafka-late-unlink-cleared-a-later-link.md) | An unlink that reached Kafka late cleared a later link |
| [kafka-link-overtook-the-unlink-of-another-pair](kafka-link-overtook-the-unlink-of-another-pair.md) | A link from Kafka overtook the unlink of another pair |
| [kafka-links-and-unlinks-lose-their-order](kafka-links-and-unlinks-lose-their-order.md) | Links and unlinks from Kafka lost their order in an outage or a restore |
| [kafka-loses-records-after-broker-power-loss](kafka-loses-records-after-broker-power-loss.md) | After a broker's power cut, the Kafka connector dropped new records in silence |
| [kafka-malformed-records-hold-up-the-rest](kafka-malformed-records-hold-up-the-rest.md) | Malformed Kafka records held up the rest |
| [kafka-merges-avro-numeric-ids](kafka-merges-avro-numeric-ids.md) | All values of an Avro `NUMERIC` column became one account |
| [kafka-misread-deleted-rows-and-nulls](kafka-misread-deleted-rows-and-nulls.md) | The connector applied deleted rows, and joined strangers through nulls |
| [kafka-missed-a-nested-mark-of-deletion](kafka-missed-a-nested-mark-of-deletion.md) | The connector linked rows whose mark of deletion was nested |
| [kafka-misses-restore-from-copy](kafka-misses-restore-from-copy.md) | The Kafka connector carried on over a cluster that was restored from a copy |
| [kafka-never-commits-a-large-epochs-alerts](kafka-never-commits-a-large-epochs-alerts.md) | The alerts of a large epoch were never committed |
| [kafka-pair-changes-lost-their-order](kafka-pair-changes-lost-their-order.md) | A topic of `pair_changes` lost the order of its unlinks |
| [kafka-passed-records-that-it-could-not-read](kafka-passed-records-that-it-could-not-read.md) | The connector passed records that it could not read |
| [kafka-peers-stall-after-an-election](kafka-peers-stall-after-an-election.md) | The connectors of links and unlinks stalled for good after a broker's restart |
| [kafka-progress-gets-too-few-replicas](kafka-progress-gets-too-few-replicas.md) | The Kafka connector's topics got too few replicas while a broker was down |
| [kafka-progress-outgrows-the-topic](kafka-progress-outgrows-the-topic.md) | The Kafka connector's progress outgrew its input |
| [kafka-quits-while-its-topic-has-no-leader](kafka-quits-while-its-topic-has-no-leader.md) | The Kafka connector quit while one of its topics had no leader |
| [kafka-reads-a-topic-that-was-once-compacted](kafka-reads-a-topic-that-was-once-compacted.md) | A topic that was once compacted gave rings that never existed |
| [kafka-refuses-a-backup-from-before-its-first-record](kafka-refuses-a-backup-from-before-its-first-record.md) | The Kafka connector refuses a cluster that was restored to before its first record |
| [kafka-repeats-alerts-once-their-notes-expire](kafka-repeats-alerts-once-their-notes-expire.md) | Every alert was written again once `NAME.alerted` had expired |
| [kafka-respells-avro-uuids](kafka-respells-avro-uuids.md) | An Avro `uuid` was respelled, and missed its flag |
| [kafka-second-producer-reverses-an-unlink](kafka-second-producer-reverses-an-unlink.md) | A second producer reversed a link and its unlink |
| [kafka-serves-a-cluster-and-its-restored-copy](kafka-serves-a-cluster-and-its-restored-copy.md) | A connector on a restored cluster silenced the live alerts, and made `offsets` wrong |
| [kafka-sets-aside-valid-rows](kafka-sets-aside-valid-rows.md) | The Kafka connector set valid rows aside |
| [kafka-skips-alerts-of-a-restored-cluster](kafka-skips-alerts-of-a-restored-cluster.md) | The Kafka connector skipped the alerts of a restored cluster |
| [kafka-skips-announcements-after-an-absence](kafka-skips-announcements-after-an-absence.md) | The Kafka connector skipped announcements after an absence |
| [kafka-skips-expired-records-of-new-partition](kafka-skips-expired-records-of-new-partition.md) | The Kafka connector skipped the expired records of a new partition |
| [kafka-skips-records-of-recreated-topic](kafka-skips-records-of-recreated-topic.md) | The Kafka connector skipped the first records of a topic that was made again |
| [kafka-skips-records-that-replace-lost-ones-and-expire](kafka-skips-records-that-replace-lost-ones-and-expire.md) | The Kafka connector skipped records that replaced lost ones and then expired |
| [kafka-splits-one-timestamp-early](kafka-splits-one-timestamp-early.md) | Records with one timestamp were split between epochs within 200 ms |
| [kafka-stops-at-a-long-topic-name](kafka-stops-at-a-long-topic-name.md) | A long topic name stopped the Kafka connector |
| [kafka-stops-at-the-delete-of-a-row-with-a-null](kafka-stops-at-the-delete-of-a-row-with-a-null.md) | The delete of a row with a null stopped the Kafka connector |
| [kafka-stops-at-two-snappy-streams](kafka-stops-at-two-snappy-streams.md) | A record batch of two Snappy streams stops the Kafka connector |
| [kafka-stops-for-good-at-an-unusual-framing](kafka-stops-for-good-at-an-unusual-framing.md) | Valid gzip and Snappy records stopped the Kafka connector at every start |
| [kafka-stops-for-good-at-null-header](kafka-stops-for-good-at-null-header.md) | One valid record with a null header stopped the Kafka connector at every start |
| [kafka-stops-for-one-lagging-registry](kafka-stops-for-one-lagging-registry.md) | One lagging schema registry stopped the Kafka connector |
| [kafka-takes-a-replaced-leader-for-lost-records](kafka-takes-a-replaced-leader-for-lost-records.md) | The Kafka connector took a replaced leader for a loss of records |
| [kafka-takes-rounded-floats-for-ids](kafka-takes-rounded-floats-for-ids.md) | The Kafka connector took rounded floats for text ids |
| [kafka-takes-transactions-for-compaction](kafka-takes-transactions-for-compaction.md) | After a restore, the Kafka connector took transactions for compaction |
| [kafka-trusted-the-clocks-of-topics-of-one-partition](kafka-trusted-the-clocks-of-topics-of-one-partition.md) | `--also` trusted producers' clocks unasked |
| [kafka-unlinks-passed-the-links-between-them](kafka-unlinks-passed-the-links-between-them.md) | Unlinks from Kafka passed the links between them |
| [kafka-unlinks-wait-for-other-pairs](kafka-unlinks-wait-for-other-pairs.md) | Unlinks from Kafka waited for links that had no bearing on them |
| [kafka-unreadable-unlink-cleared-later-links](kafka-unreadable-unlink-cleared-later-links.md) | An unlink that had stopped its connector cleared later links |
| [kafka-upgrade-loses-the-order-of-unlinks](kafka-upgrade-loses-the-order-of-unlinks.md) | The first start after an upgrade lost the order of links and unlinks, in silence |
| [kafka-upgrade-read-a-rejected-zone](kafka-upgrade-read-a-rejected-zone.md) | An upgraded connector read a time that its old round had rejected |
| [kafka-waits-for-a-replaced-leader](kafka-waits-for-a-replaced-leader.md) | The Kafka connector waited for records at a broker that had been replaced |
| [kafka-word-for-one-election-excuses-the-next](kafka-word-for-one-election-excuses-the-next.md) | An operator's word for one Kafka election excused the next |
| [kept-alerts-fill-the-memory](kept-alerts-fill-the-memory.md) | Kept alerts fill the memory and stop all input |
| [kept-checkpoint-is-dropped](kept-checkpoint-is-dropped.md) | A salvage, or a failing job, dropped the checkpoint that held the last copy |
| [keyed-chains-in-a-rolling-upgrade](keyed-chains-in-a-rolling-upgrade.md) | A sender is told of another history during a rolling upgrade |
| [keyed-loads-could-leave-or-remove-links](keyed-loads-could-leave-or-remove-links.md) | A keyed load could leave an old link, or remove a whole source |
| [keyed-loads-that-began-together-chose-one-era](keyed-loads-that-began-together-chose-one-era.md) | Keyed loads that began together chose one era |
| [kill-during-the-first-start-raises-an-alarm](kill-during-the-first-start-raises-an-alarm.md) | A kill during a node's very first start raised an alarm about a quarantined copy |
| [labels-wrapped-on-a-crowded-shard](labels-wrapped-on-a-crowded-shard.md) | Labels wrapped on a crowded shard, and wrong rings were announced |
| [lapse-of-one-hub-is-reserved-on-one-worker](lapse-of-one-hub-is-reserved-on-one-worker.md) | The lapse of one flagged device's sightings is mostly unreserved |
| [lapsed-text-ids-filled-the-memory](lapsed-text-ids-filled-the-memory.md) | Lapsed text ids filled the memory, with no sighting in force |
| [large-batches-kill-the-nodes-at-every-replay](large-batches-kill-the-nodes-at-every-replay.md) | Three large batches, sent at once, kill the nodes for memory at every replay |
| [large-feed-cannot-be-read](large-feed-cannot-be-read.md) | The feed of a large epoch could not be read on another node |
| [last-iteration-stalled-without-a-failure](last-iteration-stalled-without-a-failure.md) | A row at a loop's last iteration stalled the job without a failure |
| [late-bookmark-marks-a-finished-load](late-bookmark-marks-a-finished-load.md) | A node that was cut off marked a finished load as loading for good |
| [late-give-up-loses-every-feed](late-give-up-loses-every-feed.md) | Giving up an epoch a moment too late loses every earlier feed |
| [late-heartbeats-depose-a-sound-leader](late-heartbeats-depose-a-sound-leader.md) | Late heartbeats from two lossy nodes deposed a sound leader |
| [late-member-starts-from-no-digest](late-member-starts-from-no-digest.md) | A member that joins late halts the job with a digest of zero |
| [late-request-to-go-back-after-a-late-take-over](late-request-to-go-back-after-a-late-take-over.md) | A late request to go back stood, if the take-over had ended the rollout |
| [latency-guards-drew-lots](latency-guards-drew-lots.md) | The guards on latency failed by chance |
| [later-epochs-starve-the-open-one](later-epochs-starve-the-open-one.md) | A producer that runs ahead starves the open epoch for good |
| [leader-out-of-reach-of-the-sound-holders](leader-out-of-reach-of-the-sound-holders.md) | An epoch stalls for good under a leader that cannot reach the holders of a batch |
| [leaked-key-cannot-be-replaced-after-resize](leaked-key-cannot-be-replaced-after-resize.md) | A leaked key cannot be replaced once a node has been added |
| [leap-after-held-closes-was-believed](leap-after-held-closes-was-believed.md) | A leap of the clocks was believed at once if closes were being held |
| [leap-after-restarts-in-turn-was-believed](leap-after-restarts-in-turn-was-believed.md) | A leap of the clocks was believed after restarts in turn |
| [leap-beside-a-fast-clock-after-an-outage](leap-beside-a-fast-clock-after-an-outage.md) | After an outage, a brief leap beside a fast clock was believed |
| [leftover-fragment-makes-a-ready-node-unready](leftover-fragment-makes-a-ready-node-unready.md) | A fragment from before a restart made a ready node unready for a moment |
| [limit-on-unsaved-work-had-gaps](limit-on-unsaved-work-had-gaps.md) | The limit on unsaved work was lifted in four cases |
| [links-between-old-rings-kill-the-node](links-between-old-rings-kill-the-node.md) | Links that join small, old rings kill the nodes at every replay |
| [links-far-from-a-limit-kill-the-node](links-far-from-a-limit-kill-the-node.md) | Plain links that take devices across a limit from far away kill a node at every replay |
| [links-passed-unlinks-of-their-millisecond](links-passed-unlinks-of-their-millisecond.md) | Links passed the unlinks of their millisecond |
| [links-that-left-a-chain-outgrew-their-price](links-that-left-a-chain-outgrew-their-price.md) | Links that left a chain outgrew their price |
| [live-session-was-gone-for-its-second-input](live-session-was-gone-for-its-second-input.md) | A live session got `410` for its second input |
| [load-adds-links-marked-with-a-minus](load-adds-links-marked-with-a-minus.md) | `load` added links that a column marked with `-` |
| [load-advises-an-end-line-that-is-a-row](load-advises-an-end-line-that-is-a-row.md) | `load` advises a line `end` where that is a row |
| [load-applied-a-wide-extract-beside-its-whole](load-applied-a-wide-extract-beside-its-whole.md) | `load` applied an extract with wide rows beside its whole |
| [load-applies-a-cumulative-export-again](load-applies-a-cumulative-export-again.md) | `load` applied a cumulative export of repeated pairs again |
| [load-applies-a-small-extract-again](load-applies-a-small-extract-again.md) | `load` applied a small extract of a loaded file again |
| [load-applies-a-sorted-copy-again](load-applies-a-sorted-copy-again.md) | `load` applied a re-sorted, edited or respelled copy of a file again |
| [load-applies-a-table-over-its-sample](load-applies-a-table-over-its-sample.md) | `load` applied a whole table on top of its trial sample |
| [load-closes-another-producers-epoch](load-closes-another-producers-epoch.md) | `load` closed an epoch that a `replay` was still filling |
| [load-could-not-finish-a-log-of-0-6](load-could-not-finish-a-log-of-0-6.md) | `load` could not finish a log that release 0.6 had begun |
| [load-defaults-a-column-that-the-table-has](load-defaults-a-column-that-the-table-has.md) | `load` added the removals of a partitioned table, and flagged its cleared accounts |
| [load-doubles-the-rows-of-a-cut-off-file](load-doubles-the-rows-of-a-cut-off-file.md) | `load` took cut-off input for the whole, and then applied its rows twice |
| [load-drops-a-column-named-twice](load-drops-a-column-named-twice.md) | `--columns to=device,to=card` dropped the devices |
| [load-flags-a-partition-of-innocents](load-flags-a-partition-of-innocents.md) | `load` flagged the accounts in a folder `is_fraud=0` |
| [load-ignores-page-checksums](load-ignores-page-checksums.md) | `load` ignored Parquet's page checksums |
| [load-keeps-a-cleared-flag](load-keeps-a-cleared-flag.md) | A history of flags kept cleared accounts flagged |
| [load-lost-the-order-of-pair-changes](load-lost-the-order-of-pair-changes.md) | `load` kept the links that a log of `pair_changes` unlinked |
| [load-misjudged-escaped-folders](load-misjudged-escaped-folders.md) | `load` misjudged escaped folders, and refused the first hour |
| [load-misplaced-slices-after-a-salvage](load-misplaced-slices-after-a-salvage.md) | `load` misplaced its slices after a salvage |
| [load-misses-other-producers](load-misses-other-producers.md) | `load` still closed another producer's epoch, in three ways |
| [load-names-an-epoch-without-its-rows](load-names-an-epoch-without-its-rows.md) | A repeated `load` named an epoch that had none of its rows |
| [load-never-closes-a-refused-epoch](load-never-closes-a-refused-epoch.md) | `load` waited for ever for a close that only it would make |
| [load-on-many-machines-is-not-saved](load-on-many-machines-is-not-saved.md) | A load on many machines is too small to be saved |
| [load-read-a-bucket-by-other-rules](load-read-a-bucket-by-other-rules.md) | `load` read a folder in S3 by other rules than on a disk |
| [load-read-uncommitted-parts](load-read-uncommitted-parts.md) | `load` read the uncommitted parts of a Databricks folder |
| [load-reads-a-lake-tables-retired-files](load-reads-a-lake-tables-retired-files.md) | `load` read a Delta table's retired files |
| [load-reads-one-of-joined-tables](load-reads-one-of-joined-tables.md) | `load` read only the first of several joined Arrow or Parquet files |
| [load-refused-a-folder-half-way](load-refused-a-folder-half-way.md) | `load` refused a folder of over 2,000 files half-way |
| [load-refused-a-folder-of-35000-files](load-refused-a-folder-of-35000-files.md) | `load` refused a folder of 35,000 files, and left their bookmarks |
| [load-refuses-an-id-with-a-byte-order-mark](load-refuses-an-id-with-a-byte-order-mark.md) | `load` refused an id that begins with U+FEFF |
| [load-skipped-a-folders-new-file-whose-rows-were-undone](load-skipped-a-folders-new-file-whose-rows-were-undone.md) | `load` skipped a folder's new file whose rows had been undone |
| [load-skipped-a-second-unlink](load-skipped-a-second-unlink.md) | `load` skipped the second unlink of a pair, and called the epoch final |
| [load-skipped-events-like-those-of-0-6](load-skipped-events-like-those-of-0-6.md) | `load` skipped new events if release 0.6 had loaded the same sightings |
| [load-skipped-new-events-of-a-pair](load-skipped-new-events-of-a-pair.md) | `load` skipped new events that gave the same sightings as old ones |
| [load-skips-a-later-partition](load-skips-a-later-partition.md) | `load` skipped a partition whose rows an earlier one had |
| [load-skips-another-file-with-the-same-pairs](load-skips-another-file-with-the-same-pairs.md) | `load` skipped a file whose wanted columns equalled another's |
| [load-skips-older-limits](load-skips-older-limits.md) | Loading older limits again did nothing, with exit 0 |
| [load-stops-at-its-100000th-file](load-stops-at-its-100000th-file.md) | `load` stopped for good at its 100,000th file, and left every epoch marked `loading` |
| [load-swaps-big-endian-bytes](load-swaps-big-endian-bytes.md) | `load` linked other accounts if an Arrow stream was big-endian |
| [load-takes-a-cut-file-for-whole](load-takes-a-cut-file-for-whole.md) | `load` took a gzipped pipe, or a file that was cut inside a row, for whole |
| [load-takes-a-forgotten-id-for-applied](load-takes-a-forgotten-id-for-applied.md) | `load` confirmed rows that it had dropped, after another sender had used its ids |
| [load-trusts-a-total-of-no-rows](load-trusts-a-total-of-no-rows.md) | `load` read no rows from a Parquet file whose footer had a total of 0 |
| [load-wraps-sparks-far-times](load-wraps-sparks-far-times.md) | `load` read Spark's times after 2262 as times in the past |
| [loads-after-a-salvage-closed-the-wrong-epochs](loads-after-a-salvage-closed-the-wrong-epochs.md) | Loads that were run again after a salvage closed the wrong epochs |
| [long-checkpoint-holds-each-epoch](long-checkpoint-holds-each-epoch.md) | Late in a long checkpoint, each epoch was held back until its close |
| [long-ids-hang-the-alert-stream](long-ids-hang-the-alert-stream.md) | Many long ids hang the stream of alerts |
| [long-lookup-loses-its-epoch](long-lookup-loses-its-epoch.md) | A long look-up loses its epoch |
| [long-outage-lapses-more-than-is-reserved](long-outage-lapses-more-than-is-reserved.md) | A long outage lapses more sightings than are reserved for |
| [look-up-of-latest-epoch-is-gone](look-up-of-latest-epoch-is-gone.md) | A look-up that names no epoch gets a final `410` |
| [look-ups-that-timed-out-keep-input-stalled](look-ups-that-timed-out-keep-input-stalled.md) | A burst of look-ups stops all input, long after the last has timed out |
| [look-ups-waited-for-a-slow-witness](look-ups-waited-for-a-slow-witness.md) | Look-ups on healthy nodes waited for one slow follower |
| [lossy-leader-took-its-losses-for-congestion](lossy-leader-took-its-losses-for-congestion.md) | A lossy leader took its own losses for congestion |
| [lossy-link-stalls-the-cluster](lossy-link-stalls-the-cluster.md) | One link that was lossy, or kept resetting, stalled the cluster |
| [lossy-minority-on-the-grid-recovers-late](lossy-minority-on-the-grid-recovers-late.md) | On the grid, recovery from a lossy minority of nearly half could take over 30 s |
| [lossy-minority-stalls-every-epoch](lossy-minority-stalls-every-epoch.md) | Two nodes of five that lost packets stopped all announcements |
| [lossy-node-that-is-leaving-keeps-its-workers](lossy-node-that-is-leaving-keeps-its-workers.md) | A lossy node that is being removed keeps its workers |
| [many-cores-make-a-small-node-refuse-input](many-cores-make-a-small-node-refuse-input.md) | Many cores make a small node refuse input that fits |
| [mark-on-a-linked-log-damages-it](mark-on-a-linked-log-damages-it.md) | The mark on a linked log could damage it |
| [mark-right-after-a-close-is-priced-too-low](mark-right-after-a-close-is-priced-too-low.md) | A row of `ignored` that comes right after a close is priced too low |
| [memory-budget-ignores-memory-high](memory-budget-ignores-memory-high.md) | The memory budget ignored `memory.high` |
| [merged-replica-shrinks-during-its-restore](merged-replica-shrinks-during-its-restore.md) | A merged replica is halved in the middle of its restore |
| [mislaid-disks-that-are-put-back-count-as-lost](mislaid-disks-that-are-put-back-count-as-lost.md) | A majority's disks that were only mislaid counted as lost once they were put back |
| [missing-values-join-strangers](missing-values-join-strangers.md) | Missing values and rounded numbers joined strangers |
| [moving-an-archive-dropped-its-last-epochs](moving-an-archive-dropped-its-last-epochs.md) | Changing an archive's URL dropped the epochs that it had yet to write |
| [much-lost-input-hides-lost-chunks](much-lost-input-hides-lost-chunks.md) | Much lost input hid the loss of a checkpoint's chunks, and their return |
| [named-backup-gave-a-later-epoch](named-backup-gave-a-later-epoch.md) | A backup that was named came back as a later epoch |
| [names-kept-nodes-apart](names-kept-nodes-apart.md) | A silent name server, or names with only IPv6 addresses, kept nodes apart |
| [new-accounts-of-old-rings-outgrow-the-forecast](new-accounts-of-old-rings-outgrow-the-forecast.md) | Many new accounts that are linked to old ones take a node past its memory |
| [new-cluster-lost-the-old-settings](new-cluster-lost-the-old-settings.md) | A restored, salvaged or grown cluster lost the old settings |
| [new-leader-reads-before-an-entry-is-final](new-leader-reads-before-an-entry-is-final.md) | A new leader answered a read before an acknowledged entry was final there |
| [new-limit-is-priced-by-old-degrees](new-limit-is-priced-by-old-degrees.md) | A new limit is priced by old degrees, and kills a node at every replay |
| [new-node-crashes-on-another-nodes-fragments](new-node-crashes-on-another-nodes-fragments.md) | A new node crashed at every start on another node's fragments |
| [new-text-ids-kill-the-node](new-text-ids-kill-the-node.md) | The first load of text ids kills the nodes at every replay |
| [no-election-with-longer-timeout](no-election-with-longer-timeout.md) | With a longer `election_timeout`, a connected majority never elected a leader |
| [no-forecast-after-a-batch-was-sent-twice](no-forecast-after-a-batch-was-sent-twice.md) | The leader did not forecast the close of an epoch in which a batch had been sent twice |
| [no-leader-after-death-while-growing](no-leader-after-death-while-growing.md) | No leader was elected after one death while the cluster grew |
| [no-warning-of-undecodable-messages](no-warning-of-undecodable-messages.md) | The status gave no warning when two builds could not decode each other |
| [no-way-back-to-edfac79](no-way-back-to-edfac79.md) | The ways back to edfac79 hang or are refused |
| [node-aborts-when-refused-a-thread](node-aborts-when-refused-a-thread.md) | A node aborted if the system refused it one more thread |
| [node-of-old-cluster-makes-false-announcements](node-of-old-cluster-makes-false-announcements.md) | A surviving node of an old cluster made a new one announce the old one's epochs |
| [node-without-workers-takes-a-row-unpriced](node-without-workers-takes-a-row-unpriced.md) | A spare or a restarted node takes a row that the others refuse |
| [nodes-are-ready-during-a-plain-upgrades-trial](nodes-are-ready-during-a-plain-upgrades-trial.md) | After a plain upgrade, nodes were ready before they had replayed anything |
| [null-words-hit-the-wrong-fields](null-words-hit-the-wrong-fields.md) | `--null` hit the wrong fields, and a database's null passed for a value |
| [one-batch-after-a-load-leaves-it-unsaved](one-batch-after-a-load-leaves-it-unsaved.md) | One batch after a load leaves it unsaved |
| [one-cell-hid-a-columns-marks](one-cell-hid-a-columns-marks.md) | One cell hid its column's marks of deletion |
| [one-flag-was-refused-for-good](one-flag-was-refused-for-good.md) | One flag was refused for good at 28% of memory |
| [one-hung-read-stalls-the-cluster](one-hung-read-stalls-the-cluster.md) | One hung read on one disk stopped all announcements |
| [one-id-had-two-spellings](one-id-had-two-spellings.md) | One id had two spellings |
| [one-large-journal-stops-checkpoints-and-expels-a-node](one-large-journal-stops-checkpoints-and-expels-a-node.md) | One large journal stopped checkpoints, and a sound node was expelled |
| [one-late-mount-ended-the-archive](one-late-mount-ended-the-archive.md) | One node with a late mount ended the archive |
| [one-look-up-of-a-hub-stalls-every-epoch](one-look-up-of-a-hub-stalls-every-epoch.md) | One look-up of an account's links stops every announcement, if the ids of its far ends were chosen |
| [one-node-on-a-timer-closes-manual-epochs](one-node-on-a-timer-closes-manual-epochs.md) | One node on a timer closes a manual cluster's epochs |
| [one-node-out-of-memory-halted-the-cluster](one-node-out-of-memory-halted-the-cluster.md) | One node with too little memory halted the whole cluster |
| [one-node-without-the-store-failed-every-backup](one-node-without-the-store-failed-every-backup.md) | One node that could not reach the store failed every backup |
| [one-node-without-the-store-stopped-backups](one-node-without-the-store-stopped-backups.md) | One node that could not use the store stopped backups |
| [one-slow-clock-backdated-a-close](one-slow-clock-backdated-a-close.md) | One slow clock backdated a close after an election |
| [one-small-mark-refuses-its-epoch](one-small-mark-refuses-its-epoch.md) | Ignoring one small account gets the rest of its epoch refused |
| [only-the-first-json-line-named-columns](only-the-first-json-line-named-columns.md) | `load` judged only the fields of the first JSON line |
| [only-the-keeper-read-the-archive-back](only-the-keeper-read-the-archive-back.md) | A lost file went unnoticed while the keeper could not use the store |
| [padding-hides-a-right-from-the-audit-log](padding-hides-a-right-from-the-audit-log.md) | Padding hides a right from the audit log |
| [paging-without-an-epoch-gives-a-partial-ring](paging-without-an-epoch-gives-a-partial-ring.md) | Paging without an epoch gives part of a ring as the whole |
| [passing-doubt-cut-off-a-paused-reader](passing-doubt-cut-off-a-paused-reader.md) | A brief loss of the majority cut off a paused reader |
| [path-in-a-dense-ring-is-too-far](path-in-a-dense-ring-is-too-far.md) | A short path in a dense ring was too far |
| [paused-leader-vouches-for-stale-status](paused-leader-vouches-for-stale-status.md) | A paused and replaced leader vouches for a stale status |
| [pinned-table-shows-its-session](pinned-table-shows-its-session.md) | A pinned table showed its session to other senders |
| [plain-upgrade-in-a-rollout-did-nothing](plain-upgrade-in-a-rollout-did-nothing.md) | The old program's plain `upgrade` reported success during a rollout |
| [planned-restart-costs-as-much-as-a-failure](planned-restart-costs-as-much-as-a-failure.md) | A planned restart costs as much as a failure, and can stop both replicas |
| [posted-alerts-were-missed-in-silence](posted-alerts-were-missed-in-silence.md) | `alerts --post` could stop, or go on wrongly, in silence |
| [power-cut-undoes-a-folder-that-was-just-copied](power-cut-undoes-a-folder-that-was-just-copied.md) | A power cut undid a folder that had just been copied |
| [probe-under-a-removed-id-stops-elections](probe-under-a-removed-id-stops-elections.md) | A probe from another cluster, under a removed id, could stop elections |
| [progress-bar-hides-a-used-iterator](progress-bar-hides-a-used-iterator.md) | Python resent a wrapped iterator without its rows |
| [python-cannot-list-a-large-ring](python-cannot-list-a-large-ring.md) | Python's `members()` could not list a ring of two million before its epoch was gone |
| [python-cannot-read-a-long-field](python-cannot-read-a-long-field.md) | Python's `changes()` could not read a feed with a long field |
| [python-cannot-resend-after-salvage](python-cannot-resend-after-salvage.md) | Python's default `send` showed no id, so its batches could not be sent again after a salvage |
| [python-client-is-shared-by-forked-processes](python-client-is-shared-by-forked-processes.md) | After `fork`, the Python client loses batches and gives other accounts' rings |
| [python-did-not-know-pair-changes](python-did-not-know-pair-changes.md) | Python did not know the input `pair_changes` |
| [python-doubles-batch-after-410](python-doubles-batch-after-410.md) | Python sent a batch again under a new id after a `410`, and doubled it |
| [python-errors-hang-a-pool-of-processes](python-errors-hang-a-pool-of-processes.md) | An `Unknown` or a `Rejected` hung a Python pool of processes |
| [python-fails-on-a-large-page](python-fails-on-a-large-page.md) | Python failed on a page of more than a megabyte |
| [python-leaves-a-pinned-table-half-applied](python-leaves-a-pinned-table-half-applied.md) | Python leaves a pinned table half applied |
| [python-left-loading-on-under-a-forgotten-id](python-left-loading-on-under-a-forgotten-id.md) | Python left `loading` on under a forgotten id |
| [python-refuses-ordinary-rows](python-refuses-ordinary-rows.md) | Python's `send` refused rows that the last release took |
| [python-repeated-a-revocation](python-repeated-a-revocation.md) | The Python client hung up on a revocation, and repeated it |
| [python-resend-after-unknown-goes-wrong](python-resend-after-unknown-goes-wrong.md) | Sending a batch again after `Unknown` misreported its fate |
| [python-resend-depends-on-chunks](python-resend-depends-on-chunks.md) | Python's late resend of a large table depended on its chunks |
| [python-resends-a-used-iterator-as-empty](python-resends-a-used-iterator-as-empty.md) | Python resends a used iterator as an empty batch |
| [python-send-hangs-on-dead-connection](python-send-hangs-on-dead-connection.md) | `send` waited for hours on a dead connection, while its node was busy for others |
| [python-sends-the-account-nan](python-sends-the-account-nan.md) | Python sends a missing id as the account `nan` |
| [python-sent-an-ignored-column](python-sent-an-ignored-column.md) | Python sent an ignored column that a condition happened to spell |
| [python-swallows-a-handlers-timeout](python-swallows-a-handlers-timeout.md) | Python swallows a signal handler's `TimeoutError` |
| [python-takes-a-longer-table-under-a-used-id](python-takes-a-longer-table-under-a-used-id.md) | Python took a shorter or longer table under a used id |
| [python-takes-forgotten-pieces-for-its-own](python-takes-forgotten-pieces-for-its-own.md) | Python takes another table's forgotten pieces for its own |
| [python-takes-local-time-for-utc](python-takes-local-time-for-utc.md) | Python took a local time for UTC |
| [queues-on-the-grid-outgrow-their-bound](queues-on-the-grid-outgrow-their-bound.md) | A machine's queues outgrow their bound |
| [quota-defeats-the-ballast](quota-defeats-the-ballast.md) | A quota, or a lack of inodes, defeated the log's ballast |
| [quota-leaves-no-room-for-a-checkpoint](quota-leaves-no-room-for-a-checkpoint.md) | Under a quota, input takes the room for a checkpoint, and is then refused for good |
| [quota-stops-a-large-log](quota-stops-a-large-log.md) | At a quota, a large log could not take its next snapshot |
| [quoted-names-need-commas](quoted-names-need-commas.md) | CSV with quoted names was refused unless its separator was a comma |
| [reachable-halted-at-its-first-checkpoint](reachable-halted-at-its-first-checkpoint.md) | `reachable` halted the job at its first checkpoint |
| [read-ahead-keeps-whole-blobs](read-ahead-keeps-whole-blobs.md) | Small batches that were read ahead kept large blobs in memory |
| [read-forgets-holders-in-an-election](read-forgets-holders-in-an-election.md) | A read forgot live holders during an election |
| [read-tries-every-dead-node-first](read-tries-every-dead-node-first.md) | After one lost fragment, a read tried every dead node before it asked again |
| [readers-of-one-alert-killed-nodes](readers-of-one-alert-killed-nodes.md) | The readers of one alert killed the nodes in turn |
| [readers-take-a-node-past-its-memory](readers-take-a-node-past-its-memory.md) | Readers of pages and feeds take a node past its memory |
| [records-with-a-time-never-end](records-with-a-time-never-end.md) | Each record of a commit had a time, and so needed another record |
| [recovery-on-250-machines-takes-84-s](recovery-on-250-machines-takes-84-s.md) | Recovery on 250 small machines takes 84 s |
| [refused-addition-leaves-a-key-that-is-believed](refused-addition-leaves-a-key-that-is-believed.md) | An `add-node` that was refused left a key which the cluster believed |
| [refused-batches-hold-their-room](refused-batches-hold-their-room.md) | The fragments of refused batches keep a tight disk full for a minute |
| [refused-restore-leaves-a-folder-that-blocks-up](refused-restore-leaves-a-folder-that-blocks-up.md) | A refused restore leaves a folder that blocks `up` |
| [refused-row-wipes-out-the-history](refused-row-wipes-out-the-history.md) | Retrying a row that cannot fit wipes out the kept history |
| [refused-sightings-raise-no-alarm](refused-sightings-raise-no-alarm.md) | Refused sightings raise no alarm while links are taken |
| [release-by-a-lapse-is-priced-late](release-by-a-lapse-is-priced-late.md) | What a lapse releases is priced only after the rows are acknowledged |
| [removal-just-after-a-restart-is-refused](removal-just-after-a-restart-is-refused.md) | `remove-node` was refused just after a restart, though every node was up |
| [removal-stalls-under-a-leader-that-is-cut-off](removal-stalls-under-a-leader-that-is-cut-off.md) | A removal did not end while its leader was cut off from a node that stays |
| [removals-from-a-flagged-ring-kill-the-node](removals-from-a-flagged-ring-kill-the-node.md) | Removals that break up a flagged ring kill the nodes at every replay |
| [remove-node-changes-another-cluster](remove-node-changes-another-cluster.md) | `remove-node` removed a node of another cluster on the same ports |
| [remove-node-waits-for-a-close](remove-node-waits-for-a-close.md) | `remove-node` waited for a close that never came |
| [removed-key-can-exhaust-memory](removed-key-can-exhaust-memory.md) | A removed node's key could exhaust any node's memory |
| [removed-node-can-still-forge-announcements](removed-node-can-still-forge-announcements.md) | A removed node's key could forge an announcement |
| [removed-node-never-stops](removed-node-never-stops.md) | A removed node ran on for ever, saying that it had no majority |
| [removing-a-dead-node-killed-its-neighbour](removing-a-dead-node-killed-its-neighbour.md) | Removing a dead node had its neighbour killed for memory at every start |
| [repair-fills-the-room-kept-for-a-checkpoint](repair-fills-the-room-kept-for-a-checkpoint.md) | Repair filled the room that was kept for a checkpoint |
| [repair-never-ends-under-load](repair-never-ends-under-load.md) | A node's repair never ended under load |
| [repeated-hub-limits-passed-the-budget](repeated-hub-limits-passed-the-budget.md) | One batch of repeated hub limits took a node past its budget |
| [repeated-salvage-deleted-a-used-folder](repeated-salvage-deleted-a-used-folder.md) | A repeated salvage could delete a folder that had been used |
| [repeated-text-in-parquet-took-gigabytes](repeated-text-in-parquet-took-gigabytes.md) | A long text that repeated in Parquet took `load` gigabytes |
| [replay-after-a-job-change-stalls](replay-after-a-job-change-stalls.md) | A long replay after a job change stalls |
| [replay-cannot-resend-a-batch-that-a-salvage-lost](replay-cannot-resend-a-batch-that-a-salvage-lost.md) | `replay` could not send again a batch that a salvage had lost |
| [replay-cannot-restart-after-300-epochs](replay-cannot-restart-after-300-epochs.md) | A `replay --part` producer could not be restarted after epoch 300 |
| [replay-closes-epochs-of-bad-input](replay-closes-epochs-of-bad-input.md) | `replay` closed epochs of input that was cut off or out of order |
| [replay-doubles-rows-or-succeeds-on-another-file](replay-doubles-rows-or-succeeds-on-another-file.md) | `replay` doubled rows with other flags, and succeeded on another file |
| [replay-hangs-when-one-part-ends-early](replay-hangs-when-one-part-ends-early.md) | `replay --part` hung if one part's rows ended early |
| [replay-loses-its-cuts-with-its-replica](replay-loses-its-cuts-with-its-replica.md) | A long replay stops saving if the replica that saves is retired |
| [requests-time-out-on-slow-disks](requests-time-out-on-slow-disks.md) | Requests timed out on slow disks, once entries had to be final |
| [resending-lost-the-order-of-rows](resending-lost-the-order-of-rows.md) | Resending undid unlinks and cleared flags |
| [resize-and-checkpoint-stall-on-full-disks](resize-and-checkpoint-stall-on-full-disks.md) | A resize at a bare majority, on nearly full disks, holds up input |
| [resize-drops-or-ignores-the-last-copy](resize-drops-or-ignores-the-last-copy.md) | A resize could not use the last copy of some data, and calling it off deleted that |
| [resize-never-ends-beside-a-half-cut-off-node](resize-never-ends-beside-a-half-cut-off-node.md) | A resize never ended beside a node that reached only the leader |
| [restart-gets-input-refused-for-memory](restart-gets-input-refused-for-memory.md) | One node's restart got all input refused for memory |
| [restart-loses-a-paged-reads-epoch](restart-loses-a-paged-reads-epoch.md) | A restart loses a paged read's epoch |
| [restarted-node-says-to-run-form](restarted-node-says-to-run-form.md) | A node that was restarting told clients to run `form` |
| [restore-forgot-the-replay](restore-forgot-the-replay.md) | A restore to a replayed epoch forgot the replay |
| [restore-from-a-pod-got-the-default-timer](restore-from-a-pod-got-the-default-timer.md) | A restore from a pod got the default timer |
| [restore-hangs-if-the-archive-ends-before-the-backup](restore-hangs-if-the-archive-ends-before-the-backup.md) | A restore onto several nodes hung if the archive ended before its last backup |
| [restore-lost-a-new-history](restore-lost-a-new-history.md) | A restore lost a new history, and halted |
| [restore-of-many-batches-outgrew-the-memory](restore-of-many-batches-outgrew-the-memory.md) | A restore of many small batches outgrew the memory |
| [restore-picked-another-cluster](restore-picked-another-cluster.md) | With two clusters at one URL, a restore picked the wrong one |
| [restore-reports-success-before-its-replay](restore-reports-success-before-its-replay.md) | A restore reports success before it has computed or saved anything |
| [restore-revived-a-finished-replay](restore-revived-a-finished-replay.md) | A restore revived a finished `replay` |
| [restore-succeeded-just-before-its-job-halted](restore-succeeded-just-before-its-job-halted.md) | A restore reported success just before its job halted |
| [restore-took-the-settings-of-the-last-backup](restore-took-the-settings-of-the-last-backup.md) | A restore took the settings of the last backup |
| [restore-waits-for-a-frozen-replica](restore-waits-for-a-frozen-replica.md) | A restore waits 20 s for a replica that is frozen |
| [restored-cluster-refused-a-later-session](restored-cluster-refused-a-later-session.md) | A restored cluster refused a session that began after its backup |
| [restored-founder-forks-the-cluster](restored-founder-forks-the-cluster.md) | One machine, restored with its old `cluster.toml`, forks the cluster |
| [restored-minority-halts-the-cluster](restored-minority-halts-the-cluster.md) | A forked minority halted the sound majority with "two digests differ" |
| [resume-ends-the-last-copy](resume-ends-the-last-copy.md) | To call off a handover ended the workers that held the last copy |
| [resumed-node-opens-a-connection-on-demand-without-proof](resumed-node-opens-a-connection-on-demand-without-proof.md) | A resumed node opened a connection on demand without a proof |
| [resumed-node-takes-an-old-answer-from-a-relay](resumed-node-takes-an-old-answer-from-a-relay.md) | A resumed node took an old answer that had waited at a relay |
| [returning-node-destroys-the-rescue-of-unreadable-data](returning-node-destroys-the-rescue-of-unreadable-data.md) | A returning node destroyed the last copy of unreadable data |
| [returning-nodes-exhaust-the-leaders-memory](returning-nodes-exhaust-the-leaders-memory.md) | A returning minority exhausted the leader's memory |
| [revoked-token-writes-through-a-paused-leader](revoked-token-writes-through-a-paused-leader.md) | A revoked token closes an epoch through a leader that was paused |
| [rewritten-job-restored-an-empty-output](rewritten-job-restored-an-empty-output.md) | A backup that a job's rewrite restored had an empty output |
| [rings-stops-at-its-limit-in-silence](rings-stops-at-its-limit-in-silence.md) | `rings` stopped at its limit with no word that there were more |
| [rising-chain-takes-quadratic-time](rising-chain-takes-quadratic-time.md) | `cycles` takes minutes for a chain of 2,000 payments |
| [rival-entries-that-were-both-fetched-leave-no-leader](rival-entries-that-were-both-fetched-leave-no-leader.md) | A true and a false entry that were both fetched left no leader |
| [rollout-back-to-an-outdated-format](rollout-back-to-an-outdated-format.md) | A rollout back to an outdated build leaves nodes unable to start |
| [rollout-has-no-epoch-to-match](rollout-has-no-epoch-to-match.md) | A rolling upgrade stalls with no epoch to match |
| [rollout-has-no-room-for-either-build](rollout-has-no-room-for-either-build.md) | A majority does not recover during a rolling upgrade |
| [rollout-turned-round-only-once](rollout-turned-round-only-once.md) | A rollout turned round only once |
| [rollout-under-load-was-never-ready](rollout-under-load-was-never-ready.md) | A rolling upgrade under load never got its first node ready |
| [room-that-swings-restarts-the-workers](room-that-swings-restarts-the-workers.md) | Room that swings restarts the workers without end |
| [rot-in-a-log-is-found-late](rot-in-a-log-is-found-late.md) | Rot in a log could go unseen for over 10 s |
| [rot-in-one-log-and-a-disk-replacement-end-the-cluster](rot-in-one-log-and-a-disk-replacement-end-the-cluster.md) | Rot in one log, and a disk replaced by the runbook, ended the cluster |
| [rows-had-no-identity](rows-had-no-identity.md) | Repeated rows counted twice, and a moved sighting kept its old pair |
| [rows-pinned-ahead-are-not-reserved-for](rows-pinned-ahead-are-not-reserved-for.md) | Rows of `ignored` that are pinned ahead kill the nodes |
| [rows-that-differ-in-their-key-counted-once](rows-that-differ-in-their-key-counted-once.md) | Rows that differed only in their key counted once |
| [rust-follow-resumes-on-another-history](rust-follow-resumes-on-another-history.md) | Rust's `follow` resumes on another history |
| [salvage-drops-one-of-two-histories-unreported](salvage-drops-one-of-two-histories-unreported.md) | `salvage` picks one of two histories, and reports nothing missing |
| [salvage-during-a-job-change-plans-a-false-checkpoint](salvage-during-a-job-change-plans-a-false-checkpoint.md) | A salvage during a job change could plan a checkpoint before epoch 0 |
| [salvage-keeps-a-batch-that-was-refused](salvage-keeps-a-batch-that-was-refused.md) | A salvage kept a batch that was refused, so its rows could be in twice |
| [salvage-keeps-a-close-that-never-committed](salvage-keeps-a-close-that-never-committed.md) | A salvage kept a close that never committed, and so refused the resend that it asked for |
| [salvage-keeps-an-unpinned-batch-that-was-refused](salvage-keeps-an-unpinned-batch-that-was-refused.md) | A salvage could keep an unpinned batch that the next leader refused |
| [salvage-kept-a-bookmark-beyond-a-missing-batch](salvage-kept-a-bookmark-beyond-a-missing-batch.md) | A salvage kept a bookmark beyond a missing batch |
| [salvage-lets-an-upgrade-pass-untried](salvage-lets-an-upgrade-pass-untried.md) | A salvage during an upgrade's trial could let the new build pass untried |
| [salvage-moves-a-retried-batch-to-an-earlier-epoch](salvage-moves-a-retried-batch-to-an-earlier-epoch.md) | A salvage moved a retried batch to an earlier epoch, so a cleared flag came back |
| [salvage-names-too-late-an-epoch-to-resend](salvage-names-too-late-an-epoch-to-resend.md) | `salvage` names too late an epoch to resend from |
| [salvage-put-a-link-before-its-earlier-unlink](salvage-put-a-link-before-its-earlier-unlink.md) | A salvage without the checkpoint put a link before an earlier unlink |
| [salvage-refused-the-resending-of-the-manual](salvage-refused-the-resending-of-the-manual.md) | A salvaged cluster refused the resending that the manual asks for |
| [salvage-without-checkpoint-announced-partial-epochs](salvage-without-checkpoint-announced-partial-epochs.md) | After a salvage without the checkpoint, partial epochs were announced as whole |
| [salvage-without-checkpoint-doubles-batches](salvage-without-checkpoint-doubles-batches.md) | After `salvage --without-checkpoint`, resending doubles batches |
| [salvaged-cluster-refuses-its-missing-batches](salvaged-cluster-refuses-its-missing-batches.md) | A salvaged cluster refuses its missing batches after five minutes |
| [salvaged-cluster-shuts-out-a-late-session](salvaged-cluster-shuts-out-a-late-session.md) | A salvaged cluster shut out a session that began long after the surviving log ends |
| [salvaged-folder-delivered-twice-votes](salvaged-folder-delivered-twice-votes.md) | A salvaged folder that was copied to its node a second time voted as an old disk |
| [same-id-with-other-rows-is-acknowledged](same-id-with-other-rows-is-acknowledged.md) | The same id with other, crafted rows is acknowledged |
| [save-after-a-long-replay-is-needlessly-large](save-after-a-long-replay-is-needlessly-large.md) | The save that input waits for after a long replay is needlessly large |
| [saver-gives-another-replica-a-head-start](saver-gives-another-replica-a-head-start.md) | On full disks, the replica that is to make room first waits 20 s for another |
| [seal-overtakes-the-last-copy](seal-overtakes-the-last-copy.md) | A seal overtook a slow replica that held the last copy of a later batch |
| [second-local-client-stops-the-firsts-cluster](second-local-client-stops-the-firsts-cluster.md) | A folder's second local client stops the cluster of its first |
| [secret-follows-from-cluster-id](secret-follows-from-cluster-id.md) | The job's secret and the cluster's public id came from one seed |
| [segment-that-cannot-be-opened-fails-every-start](segment-that-cannot-be-opened-fails-every-start.md) | A segment that could not be opened failed every start |
| [send-after-a-dry-run-sent-nothing](send-after-a-dry-run-sent-nothing.md) | `send` after `count_events` returned with no rows |
| [send-keyed-took-rows-in-doubt](send-keyed-took-rows-in-doubt.md) | `send_keyed` took rows in doubt, and a refused call barred versions |
| [sender-uses-up-another-tokens-batch-ids](sender-uses-up-another-tokens-batch-ids.md) | A sender used up the batch ids of another token's producer |
| [set-time-back-succeeded-without-the-sightings](set-time-back-succeeded-without-the-sightings.md) | `set-time-back` succeeded without bringing the sightings back |
| [shared-load-causes-an-election-or-a-generation](shared-load-causes-an-election-or-a-generation.md) | Shared load causes an election, or a new generation |
| [short-path-is-too-far](short-path-is-too-far.md) | A path of four links is too far |
| [shrink-to-two-leaves-a-batch-on-half-of-each-disk](shrink-to-two-leaves-a-batch-on-half-of-each-disk.md) | After a shrink to two nodes, one lost disk lost an acknowledged batch |
| [sightings-and-flags-raise-a-lapse-unpriced](sightings-and-flags-raise-a-lapse-unpriced.md) | A large epoch of sightings, or one flag, makes a later lapse kill the nodes |
| [sightings-beside-a-hub-limit-stop-all-input](sightings-beside-a-hub-limit-stop-all-input.md) | With a hub limit, one epoch of sightings gets all input refused until they lapse |
| [sightings-of-one-device-stop-all-input](sightings-of-one-device-stop-all-input.md) | The sightings of one device stopped all input |
| [similar-names-of-tokens-confused-owners](similar-names-of-tokens-confused-owners.md) | Tokens with similar names had the wrong rights to a producer |
| [simulator-times-a-recovery-from-before-a-flawed-upgrade](simulator-times-a-recovery-from-before-a-flawed-upgrade.md) | The simulator timed a recovery from before a flawed upgrade took effect |
| [slow-counters-leave-no-majority](slow-counters-leave-no-majority.md) | A cluster had no majority while the kernel's counters were slow to read |
| [slow-disks-stop-input-with-a-long-election-timeout](slow-disks-stop-input-with-a-long-election-timeout.md) | With a long `election_timeout`, slow disks stop all input |
| [slow-increment-brings-a-full-save](slow-increment-brings-a-full-save.md) | A slow increment is followed by a full save in the other replica |
| [slow-readers-kept-the-turns-of-look-ups](slow-readers-kept-the-turns-of-look-ups.md) | Slow readers of exports kept the turns of look-ups |
| [slow-replica-lost-its-closing-times](slow-replica-lost-its-closing-times.md) | A restarted replica lost its closing times, and halted the job |
| [slow-save-lets-input-pile-up](slow-save-lets-input-pile-up.md) | Input that goes on during a slow save piles up, and the next wait is for all of it |
| [slow-upload-shields-a-slow-node](slow-upload-shields-a-slow-node.md) | One slow upload keeps the workers on a slow node |
| [small-batches-are-refused-for-memory](small-batches-are-refused-for-memory.md) | Small batches got all input refused for memory |
| [small-batches-fill-the-disks-with-the-log](small-batches-fill-the-disks-with-the-log.md) | Many small batches fill the disks with the log, for good |
| [small-node-refuses-input-that-fits](small-node-refuses-input-that-fits.md) | A small node refuses input that would fit, with `429` for ever |
| [snapshot-defences-were-off](snapshot-defences-were-off.md) | Two defences against a resumed machine were off |
| [soft-deletes-compared-by-spelling](soft-deletes-compared-by-spelling.md) | `--soft-deletes` compared its value by spelling |
| [soft-deletes-dropped-rows-that-are-valid-to-9999](soft-deletes-dropped-rows-that-are-valid-to-9999.md) | `--soft-deletes` dropped every row that is valid to 9999 |
| [some-harnesses-let-a-panic-pass](some-harnesses-let-a-panic-pass.md) | Some harnesses let a panic pass |
| [spare-takes-a-link-that-members-refuse](spare-takes-a-link-that-members-refuse.md) | A spare, or a node that is recovering, takes a link that the members refuse |
| [spares-refused-all-input-beside-sightings](spares-refused-all-input-beside-sightings.md) | While sightings were refused for memory, spares refused all input |
| [split-votes-make-a-sound-node-unready](split-votes-make-a-sound-node-unready.md) | Split votes made a sound node unready |
| [start-at-took-a-local-time-for-utc](start-at-took-a-local-time-for-utc.md) | `--start-at` took a local time for UTC |
| [start-at-was-dropped-for-a-topic-of-also](start-at-was-dropped-for-a-topic-of-also.md) | `--start-at` was dropped for a topic of `--also` |
| [state-outgrows-the-disks-unannounced](state-outgrows-the-disks-unannounced.md) | A state that grows faster than its input outgrows the disks, with no warning |
| [status-advised-ending-a-move-to-keys](status-advised-ending-a-move-to-keys.md) | `status` advised ending a move to keys |
| [status-is-refused-while-proposals-pile-up](status-is-refused-while-proposals-pile-up.md) | `status` gets `503` while 4,096 requests wait for the log |
| [status-is-silent-about-a-full-disk](status-is-silent-about-a-full-disk.md) | `status` is silent about a node with a full disk |
| [status-named-epochs-that-could-not-be-restored](status-named-epochs-that-could-not-be-restored.md) | `status` named epochs that could not be restored |
| [status-returned-before-the-nodes-were-ready](status-returned-before-the-nodes-were-ready.md) | `status` returned before a new cluster was ready |
| [status-was-silent-about-a-killed-load](status-was-silent-about-a-killed-load.md) | `status` was silent about a killed load |
| [steps-of-the-clocks-that-were-misjudged](steps-of-the-clocks-that-were-misjudged.md) | Four steps of the clocks were misjudged |
| [stranger-hides-a-resumed-node](stranger-hides-a-resumed-node.md) | A node that is no member could hide that another was resumed |
| [stuck-saver-blocks-the-last-copy](stuck-saver-blocks-the-last-copy.md) | A saver that cannot replay keeps another replica from saving the last copy |
| [swap-interrupts-the-quicker-replica](swap-interrupts-the-quicker-replica.md) | A swap of members makes epochs late with no fault |
| [tabs-become-part-of-text-ids](tabs-become-part-of-text-ids.md) | `load` read a tab-separated list as one column |
| [test-cluster-excused-any-failed-rollback](test-cluster-excused-any-failed-rollback.md) | The test cluster excused any rollback that was out of reach |
| [test-of-a-backlog-fails-on-slow-disks](test-of-a-backlog-fails-on-slow-disks.md) | The test of look-ups in a backlog fails on slow disks |
| [test-of-a-kill-in-a-loop-is-flaky](test-of-a-kill-in-a-loop-is-flaky.md) | The test of a kill inside a loop could miss its case, or pass without it |
| [test-of-a-stall-in-bench-is-flaky](test-of-a-stall-in-bench-is-flaky.md) | The test of how `bench` times a stall could stop the node too late |
| [test-of-a-tiny-node-is-flaky](test-of-a-tiny-node-is-flaky.md) | The test of a tiny node failed one run in twelve |
| [test-of-chains-assumes-a-late-first-save](test-of-chains-assumes-a-late-first-save.md) | The test of chains assumes that the first save comes late |
| [test-of-replacing-nodes-is-flaky](test-of-replacing-nodes-is-flaky.md) | The test of replacing every node gave an election only 3 s |
| [test-of-stalled-uploads-is-flaky](test-of-stalled-uploads-is-flaky.md) | The test of unfinished uploads failed one run in 33 |
| [test-reads-a-file-as-the-node-renames-it](test-reads-a-file-as-the-node-renames-it.md) | A test of tokens read a file as its node renamed it |
| [tests-of-the-disk-find-their-folder-in-use](tests-of-the-disk-find-their-folder-in-use.md) | The disk's tests now and then found their own folder in use |
| [tests-of-the-server-draw-the-same-port](tests-of-the-server-draw-the-same-port.md) | Two of the server's tests now and then drew the same port |
| [text-escaped-from-advice](text-escaped-from-advice.md) | An event's text escaped from the advice that `load` printed |
| [text-ids-are-never-freed](text-ids-are-never-freed.md) | Text ids are never freed |
| [the-busiest-workers-shared-a-machine](the-busiest-workers-shared-a-machine.md) | A new cluster put the top and all the middles on one machine |
| [the-console-hid-alerts](the-console-hid-alerts.md) | The console hid alerts, and opened the wrong one |
| [the-console-hid-flags-and-causes](the-console-hid-flags-and-causes.md) | The console hid flags, and the causes of alerts |
| [the-first-reading-of-notifications-had-gaps](the-first-reading-of-notifications-had-gaps.md) | The first reading of Debezium's notifications and settings had gaps |
| [the-first-rule-for-repeats-had-four-faults](the-first-rule-for-repeats-had-four-faults.md) | The first rule for repeats had four faults |
| [the-leader-drowned-in-copies-of-its-log](the-leader-drowned-in-copies-of-its-log.md) | The leader drowned in copies of its log |
| [the-models-never-met-a-releases-sizes](the-models-never-met-a-releases-sizes.md) | The models never checked the sizes of a release |
| [the-programs-pages-counted-as-state](the-programs-pages-counted-as-state.md) | The program's own pages counted as the job's state |
| [the-readmes-first-commands-failed](the-readmes-first-commands-failed.md) | The README's first commands failed |
| [the-write-token-owned-no-producers](the-write-token-owned-no-producers.md) | `write.token` owned no producers |
| [thin-link-holds-up-a-large-epoch](thin-link-holds-up-a-large-epoch.md) | A member on a thin link holds up a large epoch |
| [tight-disks-stall-a-bare-majority](tight-disks-stall-a-bare-majority.md) | On tight disks, a bare majority refuses input for good though a checkpoint would fit |
| [tight-disks-stall-an-epoch-for-good](tight-disks-stall-an-epoch-for-good.md) | On tight disks, input waits for a checkpoint, that for a close, and the close for that input |
| [timer-closed-epochs-with-no-time](timer-closed-epochs-with-no-time.md) | A new cluster's timer could close epochs that had no time |
| [timer-epochs-pile-up-during-a-stall](timer-epochs-pile-up-during-a-stall.md) | Timer epochs pile up without bound during a stall |
| [tiny-node-acknowledges-more-than-it-can-close](tiny-node-acknowledges-more-than-it-can-close.md) | A node of under 256 MiB acknowledges a first batch that takes it over its budget |
| [two-admins-revoked-each-other](two-admins-revoked-each-other.md) | Two administrators revoked each other, and left none |
| [two-disks-of-five-were-not-enough](two-disks-of-five-were-not-enough.md) | Two whole disks of five could not be salvaged |
| [two-full-disks-of-five-stop-checkpoints](two-full-disks-of-five-stop-checkpoints.md) | Two full disks of five stopped all checkpoints |
| [two-loads-at-once-miss-their-overlap](two-loads-at-once-miss-their-overlap.md) | Two loads that began together missed their overlap |
| [two-slow-disks-hold-up-a-save](two-slow-disks-hold-up-a-save.md) | Two slow disks of five hold up a save for minutes |
| [two-thin-links-hold-up-input](two-thin-links-hold-up-input.md) | Two nodes of five on thin links hold up all input |
| [uneven-closes-hold-back-batches](uneven-closes-hold-back-batches.md) | Batches are held back for a cut if closes come unevenly |
| [unknown-cannot-be-settled-in-a-stall](unknown-cannot-be-settled-in-a-stall.md) | In a long stall, an unknown outcome can never be settled |
| [unreadable-block-in-the-log-is-a-crash-loop](unreadable-block-in-the-log-is-a-crash-loop.md) | A bad sector in the log was a crash loop |
| [unreadable-checkpoint-is-sealed](unreadable-checkpoint-is-sealed.md) | A checkpoint was sealed though its own chunks were unreadable |
| [unrestorable-epochs-counted-no-gap](unrestorable-epochs-counted-no-gap.md) | Epochs could not be restored, and `status` said `gaps: 0` |
| [unsaved-work-has-no-limit](unsaved-work-has-no-limit.md) | Unsaved work had no limit if epochs were punctual, or a save was slow |
| [unsent-replies-were-not-counted](unsent-replies-were-not-counted.md) | Slow readers of alerts took a node to twice its memory |
| [up-forms-an-empty-cluster-after-a-killed-salvage](up-forms-an-empty-cluster-after-a-killed-salvage.md) | `up` forms an empty cluster after a salvage that was killed |
| [up-takes-another-cluster-for-its-own](up-takes-another-cluster-for-its-own.md) | `up` takes another cluster on its ports for its own |
| [upgrade-changes-a-look-up](upgrade-changes-a-look-up.md) | A false upgrade that gives the same digests changes the answer to a look-up |
| [upgrade-kept-collections-that-meant-something-else](upgrade-kept-collections-that-meant-something-else.md) | An upgrade kept collections that meant something else to the new build |
| [vouch-changes-a-folder-of-another-format](vouch-changes-a-folder-of-another-format.md) | `vouch` changed a data folder of another format |
| [vouch-succeeded-for-no-copy](vouch-succeeded-for-no-copy.md) | `vouch` succeeded for a folder that was no copy |
| [vouched-backups-announce-an-epoch-twice](vouched-backups-announce-an-epoch-twice.md) | Folders that are restored from a backup and vouched for announce an epoch twice |
| [web-page-can-remove-nodes](web-page-can-remove-nodes.md) | A web page could read rings, close epochs and remove nodes |
| [workers-return-to-a-lossy-minority](workers-return-to-a-lossy-minority.md) | Workers keep going back to a lossy minority, and recovery misses its 30 s |
| [wrong-guess-is-logged-as-falling-behind](wrong-guess-is-logged-as-falling-behind.md) | A wrong guess is logged as falling behind |
| [zone-without-a-colon-is-refused](zone-without-a-colon-is-refused.md) | CSV from polars or pyarrow was refused for its time zones |
