# Checking the fixes since cef0337 from outside

**Measuring and testing.** Not a decision: each independent check of the promises since cef0337, with its violations.

Not a decision: each check of [the list of promises](promises.md#every-promise-and-its-latest-result), by
somebody who had not read the code. Every node was its own process, on one machine.

## While the fixes were landing

71 runs on 73fea9a, 68913fb, db26f63 and 481afd9, with 587 faults and 146,396 batches, at load averages of 30 to 165.
They included 339 power cuts of loop devices, 142 full disks, 26 changes of credentials, `salvage` under load, the Kafka
connector, the Python client, and the jobs `hops` and `cycles`. The slowest recovery took 13.7 s.

| Violation | Since |
|---|---|
| A disk that was overwritten in place lost a batch, and so did a founder. | [Fixed](bugs/old-disk-votes-while-leader-is-paused.md) |
| A disk that was put back to a snapshot of its blocks lost a batch. | [Open](bugs/old-disk-votes-while-leader-is-paused.md) |
| A founder that was restored without a trace forked the cluster, for a client that returned no membership. | [Open](bugs/restored-founder-forks-the-cluster.md) |
| `form` on a rebuilt machine acknowledged a batch that the real cluster never got. | [Open](bugs/form-with-a-stale-file-makes-a-second-cluster.md) |
| Tight disks still stalled an epoch after the first fix, in two runs of four. | [Fixed](bugs/tight-disks-stall-an-epoch-for-good.md) |
| A paused leader gave a stale status, before that was fixed. | [Fixed](bugs/paused-leader-vouches-for-stale-status.md) |
| Just after a shrink to two nodes, damage to one made a blob unreadable, though both were ready. | [Fixed](bugs/shrink-to-two-leaves-a-batch-on-half-of-each-disk.md) |

One more report was the recorder's own mistake: it left out a `PUT` that was still waiting when the run ended. With that
batch entered as unanswered, the record is clean.

## On 7c720d3

47 runs, with 428 faults and 105,918 batches, and 20 more on e3c0e70 just before. The load average was 7 to
260. The three losses above that are open showed again. No other run lost a batch or gave a wrong answer.

| Violation | Since |
|---|---|
| A majority's disks that were put back counted as lost, in four runs. | [Fixed](bugs/mislaid-disks-that-are-put-back-count-as-lost.md) |
| After `change-job` on an idle cluster, look-ups of the latest epoch got `503` for 90 s. | [Open](bugs/idle-cluster-answers-no-look-up-after-a-job-change.md) |
| Three lossy nodes of seven stopped announcements for over 90 s. | [Fixed](bugs/lossy-minority-stalls-every-epoch.md) |
| Blobs were listed as unreadable for 0.3 s. | Five nodes of nine had failed, which is outside the promise. Nobody else has read that record. |

Two reproductions passed, but slowly: at load averages of 95 to 181, their one large epoch took 31 to 66 s. One of a
returning minority once took the leader to 989 MiB of its 1,024. The simulator ran 10,000 fresh seeds on 346df95, from
27010200, with no violation.

## On 780e26e and 5262533

52 runs on the first, with 278 faults and 20 salvages, and 126 runs and scripts on the second, with 371 faults, 14
salvages and 43,047 batches. The load average was 80 to 195. Three of the 126 could not be set up at first, and held
when they were.

| Violation | Since |
|---|---|
| A power cut undid a folder that had just been copied, and a batch was lost. | [Fixed](bugs/power-cut-undoes-a-folder-that-was-just-copied.md) |
| A salvaged folder that was delivered twice lost a batch. | [Fixed](bugs/salvaged-folder-delivered-twice-votes.md) |
| So did the original of such a folder. | [Fixed](bugs/salvaged-folder-delivered-twice-votes.md), unless it was made for this machine |
| A state outgrew its disks, and all input was refused. | [Partly fixed](bugs/state-outgrows-the-disks-unannounced.md) |
| Recovery from a failure during a bulk load took 202 s. | [Open](bugs/failure-repeats-a-bulk-load.md) |

One reproduction of unsaved work took 59 s on the first, which was then fixed. That of a look-up among chosen account
ids missed its limit once, with 5.3 s at a load average of 169.

## On c356d10

47 runs, with 589 faults and 210,603 batches, at load averages of 21 to 128. They included 549 power cuts, and five
fresh seeds of each fault that restores or resumes a machine. The slowest recovery took 9.5 s. Beside them, 24 salvages
under load kept 130,515 batches exactly once, and the Kafka connector 87,428 records through 174 faults. Nothing new was
found, but six known issues showed:

| Violation | Since |
|---|---|
| A disk that was put back to a snapshot of its blocks lost batches. | [Open](bugs/old-disk-votes-while-leader-is-paused.md) |
| So restored, a founder forked the cluster, for clients that returned no membership. | [Open](bugs/restored-founder-forks-the-cluster.md) |
| `form --force` made a second cluster, which acknowledged a batch. | [Open](bugs/form-with-a-stale-file-makes-a-second-cluster.md) |
| `replay` closed an epoch whose plain CSV was cut off in a pipe. | [Open](bugs/replay-hangs-when-one-part-ends-early.md) |
| Recovery from a failure during a bulk load took 50 s. | [Open](bugs/failure-repeats-a-bulk-load.md) |
| After `change-job` on an idle cluster, look-ups of the latest epoch got `503`. | [Open](bugs/idle-cluster-answers-no-look-up-after-a-job-change.md) |

Of the 66 scripts that first showed the bugs of cef0337, 58 held as they were, though one of those is tied to the old
wire format and proves nothing. One is the bulk load above. Five follow steps that now need `vouch` or `replace-keys`,
and held with those. Two could not be set up at first, and held when they were. The simulator ran 10,000 fresh seeds,
from 27020100, with no violation.

## Once entries had to be final

The same check, on fresh seeds, on three builds since entries must be
[final](bugs/two-resumed-nodes-elect-a-false-entry.md).

| Build | Cores | Runs | Faults | Batches | Load average | Slowest recovery |
|---|--:|--:|--:|--:|--:|--:|
| da3ce09 | 16 | 41 | 487 | 163,345 | 28 to 128 | 18.6 s |
| 17f8db3 | 16 | 41 | 460 | 148,885 | 20 to 183 | 13.7 s |
| e043a25 | 32 | 41 | 508 | 171,837 | 14 to 117 | 10.5 s |

Those are the runs that the verifier reads. Each check also had the salvages, the clients and the 66 scripts. The six
known issues above showed each time, the bulk load with 60, 77 and 33 s. These were new:

| Build | Violation | Since |
|---|---|---|
| da3ce09 | A folder that was overwritten in place lost batches. | [Fixed](bugs/folder-overwritten-after-a-burst-votes.md), at first in part. That seed then held five times, as did five fresh ones. |
| 17f8db3 | With two replicas, the loss of a follower stalled announcements for 1.2 s. | [Partly fixed](bugs/one-replica-runs-though-all-nodes-are-ready.md) |
| 17f8db3 | One recovery of a script took 32.6 s. On e043a25 that script held. | [Open](bugs/recovery-is-late-on-a-busy-machine.md) |
| e043a25 | Small nodes refused input for good, in three runs of five. | [Fixed](bugs/many-cores-make-a-small-node-refuse-input.md) |

Two cases were wrong, and were replaced and read by somebody else. One counted batches as lost that were pinned to a
later epoch, and one counted logs as given up that it had damaged itself. The script of timer epochs could not set up
its case on 17f8db3 or e043a25, at loads of about 100. It held on the first at a load of 34, and was not run again on
the second.

On e043a25 the verifier once reported that a removed node still ran after 30 s. The record shows that the recorder had
started that node again 50 ms before, and that it stopped by itself within another millisecond. Nobody else has read
that record.

The simulator ran 10,000 fresh seeds on da3ce09, of which
[two failed](bugs/simulator-times-a-recovery-from-before-a-flawed-upgrade.md), and 10,000 on 17f8db3, from 27040100,
with no violation.

## On d53f762

The program is that of e043a25. 50 runs, with 483 faults, 1,844 power cuts and 145,254 batches, on eight crowded cores
at load averages of 11 to 178. The slowest recovery took 27.6 s. For the first time they had builds that really differ
and jobs that fail, peers with another's certificate, resizes and handovers amid power cuts, salvages amid a resize, and
the time that damage takes to be found. All of those held, as did a run of 25 minutes. The six known issues above showed
again, the bulk load with 133 s, and so did these:

| Violation | Since |
|---|---|
| One recovery from restarts in every checkpoint took 34.7 s. | [Open](bugs/recovery-is-late-on-a-busy-machine.md) |
| A load in several epochs stayed unsaved, and its recovery took 60 s. | [Partly fixed](bugs/failure-after-a-load-in-several-epochs.md) |
| Rot in a log was mended after 13.2 s, at a load average of 184, where the documents said that it is read every 10 s. | The 10 s were the rest between two readings, and the documents were changed to say so. The schedule has since been [fixed](bugs/rot-in-a-log-is-found-late.md) instead. |

The report of a removed node that still ran came once more, in 35 removals. It is a race in the recorder, which looks at
the node a second time after its wait has ended, and takes one that is just exiting for one that runs. That node had
been started 0.4 s before.

Of the 66 scripts, 57 held. Three are above, five need `vouch` or `replace-keys` and held with those, and one could not
set up its case.

## On cd2874f

At first 40 runs, with 518 faults, 860 power cuts and 159,381 batches, at load averages of 21 to 114. The slowest
recovery took 16.4 s. Beside them, 12 salvages, the clients and the Kafka connector held. So did, just afterwards, a
folder and a founder that were overwritten in place. Nothing new lost a batch or gave a wrong answer. The six known
issues showed again, the bulk load with 61 s, and so did these:

| Violation | Since |
|---|---|
| One recovery from restarts in every checkpoint took just over 30 s. | [Open](bugs/recovery-is-late-on-a-busy-machine.md) |
| One epoch of 7M rows was announced 40 s after a fault. | [Open](bugs/failure-repeats-a-bulk-load.md) |
| One node of three answered `503` for 31 s, until a cut was mended. It seems to have been cut off from the leader alone. | Unsettled at first, and no test showed it: `docs/recovery.md` counted such a node as failed, but `docs/api.md` spoke only of one that is cut off from a majority. It proved to be a bug, and is [fixed](bugs/node-cut-off-from-the-leader-serves-nothing.md). |

Two more reports were mistakes of the cases: the recorder's race above, and a case that killed a majority of the old
nodes during a growth. Of the 66 scripts, 59 held, among them those of a load in several epochs and of small nodes. Two
are above, and five need `vouch` or `replace-keys` and held with those. There was no time for 19 of the added cases,
among them the shapes of graphs, salvages amid a resize, and idle clients.

The simulator ran 3,000 fresh seeds on cd2874f, from 27070100, with no violation. With `--tight-disks`, 2 of 3,000
failed a little before that, both as [known](bugs/bare-majority-has-no-room-for-a-checkpoint.md)
[stalls](bugs/recovery-on-slow-and-full-disks-is-late.md).

A second check of the same build ran most of what the first had no time for, and added partial partitions, failing jobs
and handovers just after disks had failed. It made 47 runs, with 475 faults, 1,857 power cuts and 182,381 batches, at
load averages of 7 to 106. The slowest recovery took 7.4 s. Five known issues showed again, and so did these:

| Violation | Since |
|---|---|
| `upgrade`, like `change-job`, ended the last copy if it came within 1.5 s of the loss of every fragment. | [Fixed](bugs/job-change-ends-the-last-copy.md) |
| A follower that was cut off from a member answered `503` to feeds and look-ups for up to 43 s. | [Fixed](bugs/node-cut-off-from-the-leader-serves-nothing.md) |
| The removal of a leader did not end while it was cut off from a node that the rest needed. | [Fixed](bugs/removal-stalls-under-a-leader-that-is-cut-off.md) |
| A stack overflow stopped the nodes that met it. | [Open](bugs/stack-overflow-kills-the-nodes-at-every-replay.md) |

It also read the five scripts that were given `vouch` or `replace-keys`, and found them as strict as before.

The eight Rust test programs that run real nodes, which leaves out the acceptance tests and the checker, ran twenty
times on 25b3de7 at load averages of 48 to 110, and never failed. Three runs killed and paused brokers, nodes and
connectors together, 330 times, and all 278,369 records were applied exactly once. The simulator's modes ran in
combination, for 3,043 runs in all, with no violation. Seed 7226023, which once had no leader for 6 s with
`--strangers --unmeasured` on a build that was never committed, passes, and was not explained.

## On 71f1dd2

62 runs, with 510 faults, 1,297 power cuts and 191,321 batches, at load averages of 49 to 204. Nothing new lost a batch
or gave a wrong answer, and the first three violations above were gone. The slowest recovery took 18.2 s, but for the
stop below. Six known issues showed again, the bulk load with 43.5 s. Of the 66 scripts, 60 held: one is that bulk load,
and five held only with `vouch` or `replace-keys`.

| Violation | Since |
|---|---|
| After a handover's command was killed, `resume` exited with 0, but in 7 cases of 13 the handover went on, and the old nodes stopped. | [Fixed](bugs/interrupted-handover-outlasts-resume.md) |

The case of the last copy was changed to follow the runbook, now that a handover is refused at once. It still fails on
cd2874f. One lead was not followed up: with every `openat` delayed by 150 ms on all nodes, an earlier build seemed to
have no majority, and `resume` timed out in four tries of four.

The simulator ran 10,000 fresh seeds on 71f1dd2, from 28020000, with no violation.

## On b24f1ba

23 runs, with 248 faults, 993 power cuts and 95,671 batches, at load averages of 40 to 112. There was no
violation, and the slowest recovery took 11.8 s. After 109 commands that were killed, no handover outlasted a `resume`
that named the old build. The 44 scripts that were run all held. There was no time for the other 22, for the cases of
the known issues, or for partial cuts, resizes, salvages and the clients, so their results are those of 71f1dd2.

## On 8f8a2df

77 runs, with 684 faults, 1,258 power cuts and 275,834 batches, at load averages of 30 to 276. Nothing new lost a batch
or gave a wrong answer. The slowest recovery took 24.8 s, but for the first two rows below. Six known issues showed
again, the bulk load with 63 s. Of the 66 scripts, 60 held, as on 71f1dd2. One of those could not set up its case at a
load average of 167, and was run again.

| Violation | Since |
|---|---|
| With opens under `/proc` delayed by 30 ms, there was no majority. | [Partly fixed](bugs/slow-counters-leave-no-majority.md) |
| With one member on a link of 20 Mbit/s, two of about 30 epochs of 70 MB took 36 and 68 s. | [Open](bugs/thin-link-holds-up-a-large-epoch.md) |
| `vouch` changed a folder of an older format. | [Fixed](bugs/vouch-changes-a-folder-of-another-format.md) |

Nodes of 512 MiB refused 26 large batches with `413`. The documents say that they do, but P15, as it was listed, allows
any batch of up to 32 MiB. The cases for held batches and for a job change's kept checkpoint pass on b24f1ba too, so
they do not prove those fixes. In 439 new clusters of two nodes, none lacked a majority.

The simulator ran 10,000 fresh seeds on 9d49a33, from 29010000, with no violation. With `--tight-disks`, one of 1,000
failed, as a [known stall](bugs/recovery-on-slow-and-full-disks-is-late.md).

## On cb03046

68 runs, with 564 faults, 1,937 power cuts and 174,136 batches, at load averages of 74 to 294. Nothing new lost a batch
or gave a wrong answer. The slowest recovery took 18.4 s, but for the known issues. Six of those showed again, the bulk
load with 60.5 s, and so did these. The same 60 of the 66 scripts held.

| Violation | Since |
|---|---|
| With every `openat` delayed by 150 ms, there was still no majority for up to 39 s. | [Open](bugs/slow-counters-leave-no-majority.md) |
| With the leader on a link of 20 Mbit/s, an epoch of 77 MB took 70 s, and input was refused meanwhile. | [Open](bugs/thin-link-holds-up-a-large-epoch.md) |

Nodes of 512 MiB went on refusing a batch of 4 MB after its epoch was announced, while they took one of 1 MB. The
runbook says to send smaller batches, but read strictly, P42 says that a refusal clears by itself. The case of a log
that is put back alone passes on 8f8a2df too, so it does not prove that fix. P9, P10, quotas and the soak were not run.

The simulator ran 10,000 fresh seeds on cb03046, from 29200000, and 1,000 with `--tight-disks`, with no violation.

## After the last fix

On 1228541, which changes only how a cluster of one reads: 10 runs, five of them on one node or grown from one, with 117
faults, 165 power cuts and 39,735 batches. There was no violation, and the slowest recovery took 9.2 s. The 16 scripts
that were run all held. The other results are those of cb03046.

## With format 17

These checks were made by testers who had also read the code, on three and five nodes.

| Commit | Faults | Epochs | Result |
|---|--:|--:|---|
| c0f16699 | 78 | 3,706 | No violation. The longest recovery took 10.8 s. Cut lists of flagged members were not checked. |
| be490ec1 | 37 | 1,303 | No violation, with every field of the alerts checked |

At ba899a21, 74 faults on 3 to 50 nodes showed no violation. The longest recovery took 17 s.

## With format 18

At f54f5c37, 32 faults over 762 epochs on five nodes showed no violation. The longest recovery took 8.1 s. A few small
fixes to archives, tokens, one price and one reply came later.

One earlier run, at 44cd33de, twice saw `status` report unreadable data for a moment, while a majority had faults.
Nothing was lost. It was not repeated, and its cause is unknown. So is that of one overloaded soak of the Kafka
connector, which had published only 6 of 116 alerts after 40 s. Fifteen more passed.
