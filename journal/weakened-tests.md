# Weakened and flaky tests

**Measuring and testing.** A second reader checks each test that a change has altered, and restores any that has become
weaker.

The reader was a model that had written none of these changes.

## Tests that were weakened before b7f5093d

| # | The change | Its state | What it hid |
|---|---|---|---|
| W1 | The seed in which four nodes of seven refused input gave way to a story about the kind of save. | Restored. The seed still runs, and the story now requires that input is taken again. | [A stall](bugs/four-of-seven-on-tight-disks-refuse-input.md), which is fixed. |
| W2 | The checker got a stage of its own, with a quiet disk. | Not restored. Its faults and limits are the same. Other tests' syncs were a fault that never stopped, and that no run could repeat. Slow syncs have tests of their own, at a stated speed. | Perhaps [a slow start](bugs/a-start-synced-its-files-one-by-one.md), which is fixed. |
| W3 | The story of an unsaved load killed a node only after 120 s. | Restored, as a test that is expected to fail. | [A late recovery](bugs/stranded-load-makes-a-recovery-late.md), which is **open**. |
| W4 | The simulated operator gave up an outdated build. | Restored, with the same seed. | [A stall](bugs/rollout-back-to-an-outdated-format.md), which is fixed. |
| W5 | An outside verifier of `hops` and `cycles` excused a missing `closed_at`. | Replaced, since it is not in this repository. The checker requires that time, and so do both examples' tests on real nodes. | Nothing. |
| W6 | The latency guard allowed any number of spare nodes. | Restored. Above 128 nodes it requires a busy node for every eight workers, and that all others serve. | Nothing. |
| W7 | The test of chains may wait 360 more epochs before its first fault. | As strict. Each fault keeps its limit of 70 epochs, and the wait is only for a schedule that [is right](bugs/test-of-chains-assumes-a-late-first-save.md). | Nothing. |
| W8 | A test that a slow restore shortens the replay was deleted, with its rule. Two stories got a replay budget of 1,000 s. | Restored. The rule is back in the limit on unsaved work, and `a_restore_of_over_10_s_leaves_only_15_for_the_replay` tests it. The stories are as strict, since they need their checkpoint at epoch 290. | [Late recoveries](bugs/unsaved-work-has-no-limit.md). |
| W9 | The guard stopped waiting for its first checkpoint, and three bounds on 16 machines were raised. | Two bounds are restored. The close takes 33 ms, so its bound stays at 34, and not 32. Timing the first save too is no easier. | The run on 250 machines is still too short to show that [real ones fall behind](small-machines.md). |
| W10 | The simulator skipped the check of growths. | Restored, in 30 more seeds with `--vet-growth`. | Nothing more. |
| W11 | The test cluster excused any failed rollback. | [Restored](bugs/test-cluster-excused-any-failed-rollback.md). | Nothing. |
| W12 | Solver tests lost their oracle, and three controls were loosened. | The oracle and the control for chains are restored. The other two still show that each test fails without its feature: five seeds of ten for pairs, and all three for searches. | Nothing. |
| W13 | Two tests of look-ups across an upgrade were replaced. | Not restored. A new build that answered for old epochs could give one epoch two answers, so it now gives `410`, which is tested. | With `--keep-open`, look-ups get `503` until the next close. |
| W14 | The readers' benchmark capped its connections, and left unsent requests out. | It now says how many it left out. The cap stays. | Unknown. The uncapped run was not repeated. |

## Tests that changed from e2d11313 to c0f16699

| Test | Verdict |
|---|---|
| `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute` | **Weaker, and replaced.** It was right to drop the demand that input is never refused, which conflicts with a recovery in 30 s. But ending after 85 epochs hid how long the refusal lasts: 34 s, from epoch 94. It runs all 120 again, with the same bounds. Its producers may wait for 40 s in all, and only after the 85th. |
| `test_a_rollout_shows_a_sender_no_plain_chain` | **Weaker,** since a new cluster no longer has format 16. `test_a_sender_resumes_on_either_build_during_a_rollout_from_format_16` covers that with the real release, and passes. The test command lacks that program, and skips it. |
| The shim for slow syncs | As strict. Its delay is now the stated second, where a busy machine had stretched it. One run with the old shim also passed, in 24 s. |
| `every_promise_holds_while_two_builds_run_side_by_side` | As strict. It keeps its 60 seeds, and checks every further one that it needs to see a refused build. |
| `four_nodes_of_seven_do_not_take_over_a_full_save_that_no_longer_fits` | Stricter. The save has 10 s, and input must resume. It expects three generations, where the old test failed before it could check for two. |
| The guard's count of busy nodes, and three stories of unsaved work | Stricter. |
| Five tests of health and placement | Unchanged, but no longer expected to fail. |
| The tests of Kafka | As strict. They pass `--clocks-agree` or `--split-transactions`, and the refusal without each has a test. The one of contradicting timestamps now checks the sums too. |
| Two tests of clocks | Stricter. They first check that a leap is not believed, and then confirm it. |
| Tests of backups, paged reads, salvage, tokens, `status` and `load` that were expected to fail | As strict, and most check more. |
| `test_a_load_refuses_to_put_a_lost_link_after_its_unlink` | As strict. Its set-up follows the new rule for closing without a missing batch. |
| Eleven scripts that left `reproductions/open` | Each was run once more, unchanged, and ten passed. In `one_slow_clock_and_one_crash_stop_sightings_lapsing` the epoch no longer closes, so a wrong answer has become a stall, which the known issues list. |

## Tests that changed after c0f16699

| Test | Verdict |
|---|---|
| Four tests of tokens on a node without a majority | Stricter. The tokens of `init` now get `503` too. The cost is that such a node serves no metrics or timings to anybody. |
| `test_an_action_that_a_lone_node_turns_away_is_logged_once_it_has_a_majority_again` | As strict. It first waits 5 s for the lease to end. `test_an_action_whose_fate_is_unknown_is_logged_with_its_body` covers the time before that. |
| The tests and the model of alerts | Stricter. They also check `cleared`, and keep their seeds. |
| The story of a leader behind its uploads | Unchanged, but no longer expected to fail. |
| The shim in `full_disk.rs` | As strict. It refuses `fsync` as well as `fdatasync`. |
| `on_the_grid_a_bare_majority_takes_a_backfill_within_30_s` | Stricter. The same seeds also fail on waste. |
| Two scripts about clocks that left `reproductions/open` | Each was run once more, unchanged, and passed. The first one's `--bare` was not run. |
| The story of a hidden quota, which was expected to fail | Replaced by tests of the real disk and a script with a real quota, since the story's disk cannot show the fix. A second reader had the probe ignore the limit that it finds, and all four tests failed. They are stricter about bytes, but **narrower**: they choose the reserve themselves, and run no cluster. That input resumes rests on the script, and on `a_limit_that_the_nodes_can_see_leaves_room_to_save_a_state`. The fourth would hang, and not fail, if a raised quota went unnoticed. |
| The story of a bare majority with no room, which was expected to fail | **It now expects the refusal,** and checks that two remedies end it. That is a fair test of [a limit of capacity](bugs/bare-majority-has-no-room-for-a-checkpoint.md), but the stall is not fixed. |

## Tests that were altered between ba899a21 and a6da9d39

Every edit that is proposed here has since been made. `crates/fraud/tests` and the pinned messages are not covered.

| Test | Verdict |
|---|---|
| `each_change_to_a_keyed_table_counts_once…` | **Still weaker,** though its seeds, workload and assertions are the same. It no longer says for every event that there was no failover. But it says so after every restart of Debezium, even one that repeats its way back to the newest event, and should need no such word. To restore that, change `is_in_doubt = true;` to `is_in_doubt \|= next == written;`. The stop after a restart that repeats nothing is intended, and has its own test. |
| `a_very_long_replay_keeps_its_cuts_if_the_replica_that_saves_is_retired` | **Its timing changed.** The same assertion must now pass, but every worker is held for good, so no test retires the saver while workers run. The old story was wrong to want cuts of a replica that had finished. Keep the new one, and add a test that calls `restart_a_node_during_a_very_long_replay(0, 1)`. Before the last assertion, put `if (replica, computes_every) == (0, 1) && has_announced(&world, Epoch(8)) { return; }`. The story in which the other replica fails is as strict. |
| `test_a_later_backup_copies_only_what_is_new…` | As strict. The bound of half is always asserted. It tries up to three pairs, but goes on only if the checkpoint changed, and never because of the result. The first backup's files must stay untouched throughout. |
| `rollouts.rs` and `space.rs` | As strict. The first only gains five stories, and the second is unchanged. |
| `restore_waits_for_a_frozen_replica.py`, deleted | **Narrower.** Its story allows 15 s, and not 20, but has no real threads, no 100,000 links and no epochs of 100 ms. Put the script back, unchanged, in `reproductions/fixed`. |
| `short_path_to_a_flag_in_a_dense_ring_is_too_far.py`, deleted | **Narrower.** `a_link_is_paid_for_from_one_of_its_ends` chooses its own limits for a small graph, so it cannot show that the real limit serves 810,000 links. Put the script back, unchanged, in `reproductions/fixed`. |
| `sightings_of_one_cut_device_stop_all_input.py`, deleted | As strict. It ran only when named, and only passed `--limit` to a script that still takes it. That flag must now be given by hand. |
| The story of a load that has rested for most of a minute | Stricter. With the same 50 s and 30 s, it must now pass. A failure with no rest is a new known bug. |
| The salvage of two disks of five | Stricter. The same crash and wait must now pass. It declares 1 GiB free, which allows whole copies just as declaring nothing does. Tight disks are still expected to fail. |
| `no_seeded_mix_of_rows_takes_a_node_past_its_memory.py`, `repeated-faults.py` | As strict. Each gains a mode, and keeps its old workload and limits. |
| `test_releases.py`, `test_released_examples.py` | Stricter. They add format 17, and an upgrade must go beyond it. |
| `test_rolling_upgrade.py` | As strict. The format is still exact, and the delay under 2 s. By default the same program refuses. The new skip is only for a release other than the format 16 that its test is about. |
| `make_release.py`, `relay.py`, `bench_kafka.py` | As strict. A relay, and not a pause, keeps the last round unsent. The benchmark only adds a flag. |
| `test_token_side_effects.py`, the stories in `memory.rs` and `limit.rs`, the tests in `audit.rs` and `checked.rs` | As strict. Only names, imports, visibility and one argument changed. |
| The four tests of the rules for Kafka's peers | Three are stricter, with the same seeds. In the fourth only names changed. |
| The two known bugs of failovers, and the restart within a second | Stricter. They must now pass, with exact verdicts. |
| The deferrable key and the outbox | **Changed.** They pass only with `reused_keys`, and add repeats and restarts. The first has lost its snapshot row. |
| The known bugs of a parallel snapshot, an equal row with the same key, and a truncation | **Removed, though the behaviour stays.** Only `--debezium-set-up` guards them, and that refusal is tested. The equal row now needs a stall of only 20 ms, and not 1 s. To restore them, put all three back as they were at ba899a21, with their known issues. |
| `test_kafka_databases.py`, `test_kafka_tables.py`, and two scripts about Debezium | As strict. They only add that flag. |
| `…holds_up_later_links_of_every_pair` | As strict. It asserts the opposite on purpose, and keeps the final sums. |
| The alerts of a restored cluster, and the extract with a removal | Stricter. The first also requires a withdrawal. The second must now pass, and what is left is expected to fail. |
| The known issues of a late unlink, a large sum and two overlaps | As strict. Each became a passing test, and the sum needs its flag. |
| `live_files.py` | As strict. It reads again only if a file has vanished, skips none, and fails after 100 tries. |

Another reader took `crates/fraud/tests`, and found these **less strict. They are not restored.**

- Two floors for the reserve of a lapse fell with its price, from 10 to 9 and from 5 to 4 times `MUCH`.
- The test of every node's share lost its case of small blocks, and asks only the first node.
- The new test of the reserve after a restart went from four nodes to one.

With `--limit`, `sightings_of_one_device_stop_all_input.py` no longer reached its check. It now stops filling at a
refusal.

## Tests that changed with pacing and the one formula

Other models read each change. These are the ones that they found less strict, and that **are not restored.**

| Test | What is looser |
|---|---|
| `no_epoch_is_held_back_late…` | Input may first wait after epoch 60, and not 86, which pacing needs. The worst time to apply may be 130 ms, and not 110, and its median 110, and not 100. Those two bounds were not shown to be wrong. |
| The stories in `unsaved_work.rs` | Faults in every checkpoint may leave 81 chores unsaved, and not 40. Waits may begin at 36, and not 45. A member that never saves has 75 s, and not 45. |
| `known_bug_machines_that_are_busy…` | Its old case takes 29.5 s, so it runs slower machines. It no longer checks elections and generations. |
| The steps of a lapse, in `deadlines.rs` | It allows 40, and not 25. |
| `keyed_rows_never_take_a_node_past_its_memory.py` | A full cluster need take a floor only over as many keys as 0.6 held. |
| The storm on MySQL | Debezium restarts before a column is added, since it died otherwise. |

`test_an_upgrade_keeps_the_look_ups_and_feeds…` failed once in six runs, since it wanted a feed's very rows again. The
API allows others, so it now follows the feed, and compares outputs.

## Flaky tests

| Test | Cause and state |
|---|---|
| `many_cores_make_a_small_node_refuse_input.py` | [A flood's history](bugs/flood-of-one-link-fills-the-memory.md) filled a node. That is fixed, and has a test that needs no luck. |
| `links_that_all_slow_down_at_once_cause_no_election` | It repeats exactly, but any change of timing draws its eight runs afresh. Of 300 seeds, only seed 87 has an election, about 4 s after the links fill. So about one such change in 40 will fail it. That looks like [an open bug](bugs/links-too-slow-for-heartbeats.md), which is common at half that speed. |
| `payments_survive_every_way_of_restoring_a_chain` | It [assumed a late first save](bugs/test-of-chains-assumes-a-late-first-save.md), and no longer does. |
| `identities_match_the_oracle` | It failed once, and [the cause is still unknown](bugs/two-nodes-had-no-majority-without-a-fault.md). |
| The Kafka test that removes a node after restarts | The node that was asked had [stale news](bugs/removal-just-after-a-restart-is-refused.md). The command asks again after 2 s, which now has a test. |
| The test of a slow network, and the checker's `full-disk` | Both say when they are skipped. `nextest` hid the first one's words, and now shows them. |

Several harnesses also [let a panic pass](bugs/some-harnesses-let-a-panic-pass.md).
