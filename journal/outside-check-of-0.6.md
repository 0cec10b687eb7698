# An outside check of release 0.6

**Measuring and testing.** In 59 runs with 380 faults on one machine, an independent test found no lost batch and no
wrong answer. Input was once refused for 122 s, for no known cause. The last twelve runs were on the code of 52e20baa.

## What was checked

The workloads and the model are those of [the last check](outside-check-of-ghosts.md). They now also close up to twelve
epochs ahead, put back old copies of disks, fill disks, slow members, and go on from a restored backup. Two new
workloads have colliding text ids, and contradicting rows on a timer.

The clusters had 1 to 124 workers, among them 24, 60, 64, 80, 92 and 96, and up to 780,000 links. They had 3 to 36 nodes
and one to three replicas, and some had three zones. Nodes were killed, also all at once and in a save or a recovery.
They were paused, cut off and wiped.

| Promise | How it was checked | Count |
|---|---|--:|
| An acknowledged batch is kept, and each output is right | Each epoch's digest equals the model's. Most runs also had sightings, keyed links, flags and limits. | 11,243 epochs |
| Announcements come in order, after their close, and are never contradicted | Every node's stream agrees, also when it is read again. | 331 faults |
| Reads are exact as of their epoch, present or past | Look-ups, members, links, paths, evidence, rings, hubs, alerts, feeds and exports of the large graphs | 35,221 reads |
| Folders of release 0.5 convert whole | By `upgrade`, `upgrade --rolling` and `node --upgrade`, with 6 to 124 workers, and nodes killed meanwhile | 7 runs |
| A backup goes on as the cluster would have | It is restored to one node, which gets more input. | 6 runs |
| Colliding ids get the documented codes | Two ids with one first choice come, lapse and return, through five inputs. | 271 second choices |
| On a timer, a later row wins | Eighteen senders contradict their own rows through six nodes, while zones fail. | 8,049 batches |
| A checkpoint that delegates stored can be read | Clusters of 24 and 36 nodes have slow members, and are then restarted. A line that we added to the log counted the blobs. | 191 blobs |
| Nodes stay within their memory | They are filled until they refuse, and one is killed. No peak was over 64% of the budget. | 8 runs |
| Stalled epochs are announced within 30 s | From a fault or its end | Missed in 3 runs |

The last twelve runs had 76 faults and 1,719 epochs, and their slowest recovery took 10.6 s. The README's demo and its
way from a flag to an alert gave what the README shows, with a release build.

## What was found

The machine had 32 cores, and 20 to 230 threads that wanted one. So it lacked
[what a cluster needs](what-a-cluster-needs.md), and its times say little.

**Input was once refused for 122 s.** Three nodes had 124 workers and a few hundred thousand links, and one was put back
to an old copy of its disk. The other two took 34 s to announce the seven epochs that were waiting. But their next
increment, of about 15 MB, was still unsaved 88 s later, when the run ended. All input got `429` meanwhile, with "the
CPU is the limit".

A large build had begun on the machine, but that does not explain it all. Those two nodes took 0.4 s longer even to
refuse a batch, and their reads were twenty times as slow as before. The third node was as quick as ever, and three
other clusters were at most about twice as slow. The same seed ran five more times without it. Restarted on the same
folders, under more load, the two nodes replayed and saved that epoch in 8 s. The check now records each thread's waits.

**Three other recoveries took over 30 s.** All were at a load of about 150.

| Time | Case |
|--:|---|
| 32 s | In the run above, all nodes were killed before a first load was saved. |
| 35 s | Of 26 nodes, some were killed while three others still got only a third of their time. |
| 51 s | Three nodes with 124 workers shared three cores with twelve busy loops, on purpose. The code from before this release's last changes took 28 s beside it. |

**A replica that is slower than its input never becomes ready.** After all of 26 nodes were restarted, two replicas were
still catching up after 120 s. We kept slowing some members, and there were no spares. The third went on announcing, and
input came as fast as it did. A rolling restart would wait for them. That run is not in the counts, since we deleted its
replies by mistake before they were all judged. Later runs stopped the slowing while they waited for `/readyz`.

**One alert differed from the audit's model, which was wrong.** All 1,273 flags of a ring were new in one epoch, and the
alert listed the smallest 1,000. The model had ranked new flags by their old rings too, where the reference ranks only
the others so. The job's rule has not changed since before release 0.5. We corrected the model, and the same record then
passed.

**A new refusal of misspelt JSON fields refused valid events.** One payment with no card, or with `"device": null`, got
`400` unless another event of its batch had that field. The refusal was taken out again. `load` still refuses files in
which no event has an optional field, and has no option to go on.

**The move to keys works as its page says.** A connector of release 0.5 had 117 negative sums from a skipped snapshot,
and afterwards the links equalled the changing table's. The broker was real, and we wrote the events. The page did not
say how much memory the move needs, or how to tell that the snapshot has been read. It now does. Meanwhile `status`
suggests `load --abandon`, which would end the mark `loading` too soon.

**A first load of many merchants now fits.** Nodes of 1,536 MiB with 96 workers took 10.05M links of 14,000 merchants,
and peaked at 809 MiB. In the last check they took 2.4M, and peaked at 1,309 MiB. Full nodes still take few removals in
an epoch: 450,000 at most, and once no batch of 50,000.

## The smaller finds of an earlier stress test

| Find | Today |
|---|---|
| A bad node of three delayed an epoch by 50 s. | Not seen. With the same seed, 17 such faults took at most 6.3 s. Among other faults, no recovery took over 12 s. A seed does not fix the timing, so this does not show that it is gone. |
| A rolling restart refused input for 23 s. | Not seen with 300,000 sightings, where the longest wait was 0.2 s. We did not repeat the run of 48 minutes in which it came. |
| Beside 1,000 producers, rows of `ignored` get `503` with no fault. | **Still there.** About ten of 220 tries did, and none of those waited over 2.3 s. All 219,997 batches were counted once. |
| Beside 700 slow readers, a sound node refused a batch. | Not seen in six runs. |

## The known issues that are said to have no fix

We read them with [their author's reasons](moving-a-connector-to-keys.md#what-has-no-fix).

| Issue | Verdict |
|---|---|
| Debezium's settings | Agreed, for a reader of the topic. Asking Kafka Connect would catch settings that are still wrong, but not past ones. |
| Snapshots and repeated keys, without keys | Agreed. The move to keys is the remedy. |
| A flattened update with no schema, header or key | Agreed |
| A MySQL transaction that comes again | Agreed. It shows only a state that the transaction passed through, and mends itself. |
| A snapshot of no rows, or of one | Agreed, for a reader of the topic. Debezium's notifications are another source, which nobody has tried. |
| A mark of deletion in another language, or a misspelt field of JSON | Agreed. Only a refusal of ordinary input would close either. |
| A small extract, or a copy of a file that release 0.3 loaded | Agreed |
| Two overlapping files in one `load` | **It is a choice.** The same files are refused one at a time, so one command could refuse them too. That would also refuse the parts of one table. We would choose the same. |
| Two tight disks of five | Agreed. A majority of disks is lost, which no promise covers, and two fixes were tried. |
| A gap in the archive during an upgrade from 0.5 | Agreed, since the old format has no place for the state. `upgrade` could make it rarer by refusing while the store fails. |

The README had left out three of these wrong answers, and now has them.

## The second reading of changed tests

No fault test's limit or timing was changed merely to pass.

| Test | Change | Verdict |
|---|---|---|
| `history_ends_where_its_bytes_do_…` | It asks for the hubs, and not for one account. | **It was weaker.** With no hold at all, its last page got `200` in five of eight runs. It now also asks for the held epoch's hubs, and so is as strict as before. |
| `the_first_load_reserves_…_of_many_merchants_…` | The bound falls with the price, from 400 bytes to 70. | **Weaker,** since it repeats the price. Our runs that fill memory bear the new price out. |
| `…_recover_in_time_with_a_minute_of_epochs_unsaved` | The known bug's setting must now pass, and the bug's test has 80 epochs. | Stricter |
| `every_promise_holds_when_batches_that_were_forecast_are_held_up` | It has 96 seeds, not 24, and still needs four upset runs. | The promises are checked on the old seeds and more. The guard of its coverage would miss a fall that it used to catch. |
| `an_export_of_a_forgotten_epoch_breaks_off.py` | An epoch comes before its hub. | As strict. We saw that some workers then have the epoch, and that others have forgotten it. |
| The simulator's producers, with noisy hosts or a backlog | They vote to close an epoch only once it is open. | As strict. No bound has changed, and real producers do so. |
| Three known bugs in the connector's `versions/tests.rs` | They are now tests that must pass. | Stricter, though two assert a stop or a refusal, and not a repair. |
| Two tests in `test_kafka_keyed.py`, `hops.rs`, `assuming.rs` and `test_wheel.py` | They assert more. | Stricter |
| The reproduction of a load that gives way | It is deleted with its bug. It met its race once in fifty tries. | A test with no race replaces it. |
| The default layouts in `size.rs` | They follow the new default. | As strict |
| `history/table.rs` | One assertion is deleted with its function. | As strict |
| The register, the tenures, the top, the planner, and the releases' archives | They follow new signatures and names. | As strict |

## What was not checked

This says nothing of speed, or of recovery at scale. No tree reached its limits of size, no power was cut, and no run
had over 1,200 epochs. No delegate was seen to be late, and no chain's owner was seen to swap a member for a spare.
Keyed links had no floors or horizons, except the connector's. We ran no salvage, S3 or real Debezium, and did not
measure a conversion's memory. We went by the earlier list of promises and the new manual, and tested few of the limits
in the crates' pages.
