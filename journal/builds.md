# One build at a time, and a fence between builds

**Durability and recovery.** Let one build run at a time, named by its file's hash, and hand over behind a fence past
which nothing was announced.

The ledger names the only executable that may run. Another takes over at an epoch that provably nobody has announced.

The poll and `--force`, described here, have since given way to
[committing every announcement](bugs/honest-force-contradicts-an-announcement.md).

## The problem

We stopped every node, doubled an amount in the job and started them again, which is what our own runbook said to do.
Epoch 0 got a new digest under the same cluster id, with no warning. Announcements since the last checkpoint live only
in memory, because they can be computed again. We had written "a job's output is a function of the ledger", and never
noticed that it is also a function of the code.

## Naming a build

| Option | Verdict |
|---|---|
| A version that the author raises | The author will forget. The planted bug `unnamed-build` is this option. |
| A hash of the dataflow's graph | It misses the edit that we made, since doubling an amount changes no edge. |
| **A hash of the executable** | Chosen. It took about 15 ms for a 41 MB file, in one timing. |

The price is that a rebuild with a new comment is also a new build, and so is the same source for another architecture.
`--build` overrode the hash for those, until it [changed an answer](bugs/upgrade-changes-a-look-up.md). We read
`/proc/self/exe`, so a file that is replaced under a running node does not rename it.

A node learns that it is refused only once it has caught up, since an old copy of the ledger may lack the handover to
this very build. It then votes for 5 s more. If all nodes have the wrong build and each left at once, the last would
have no majority to tell it why.

## The fence

Any node announces without a vote, so the ledger does not know what has been announced. For a healthy job that does not
matter. The fence goes at the open epoch, and every node reads of it in the log before it reads of that epoch's close.
The hard case is a closed epoch that the old build cannot finish. These options were argued, and only the last was
built.

| Option | Why not |
|---|---|
| Commit every announcement first | It is the only complete answer, and it puts a commit into the latency of every epoch. |
| Sync each announcement to the node's own disk | A sync in every epoch, and a dead node still cannot answer. |
| Record now and then how far announcements have come | The newest are exactly the ones that are missing. |
| Wait long enough that the epoch "would have finished" | A safety rule that rests on a speed. |
| Take a panic as proof that the epoch never finished | Our first design. A job that panics only after a restore fails on epochs that it announced before the restart. |
| **Fence first, then ask every node** | Chosen. A node answers after it has read of the fence, so its "no" stays true. |

A node that has restarted since the epoch closed cannot know, and one that is down cannot say. The ledger notes the open
epoch at every restart, and so can tell when no proof is possible. It then says so, and waits for `--force`. To make
that rare, a failure starts the poll at once, without waiting for an operator, and the proof is kept in the ledger.
Restarts after that do no harm.

`--force` at first applied to whichever fence there was. While writing the simulator's operator we saw that a failure
could move the fence between the operator's check and the request. So it now counts only for the epoch that it names.

## Two ways forward, with one mechanism

A **job change** has the old build replay to the fence and seal a checkpoint there. We could have saved that replay for
a healthy job by cutting at the open epoch, but a failed job needs it anyway, and one path is enough. The new code would
work out old look-ups from the old state in its own way, so those get `410`. The standard feed is stored rows, and is
kept.

An **upgrade** cannot just compare digests with the nodes' memory, which a restart wipes. So the old build's digests
since the last checkpoint go into the ledger, and the new build must give them all. That is a test on recent epochs, and
no proof of equality. But the epochs that it does not cover are never computed by both builds, so no announcement can be
contradicted.

We weighed a **rolling upgrade**. While two builds are allowed, each announcement would have to be committed first, a
generation must not mix builds, and an even split has no majority of either. We left it out, so every handover restarts
every node. We have not timed one at scale.

## What the simulator showed

`--releases` adds an operator who starts wrong builds, lies about upgrades and gives up epochs at random. Each build
marks its digests and look-ups, so the checker can tell which one computed what. One seed in six does this by default.

| Planted bug | Of 400 seeds, those with a wrong or contradicted answer |
|---|--:|
| Every build has the same name | 7 (350 more stall, as no handover can begin) |
| The fence is taken as proven without a poll | 29 |
| An upgrade's digests are not compared | 91 |

Without a planted bug, no seed has given a wrong answer. The stalls were of two kinds. A build that hangs in its trial
stays on trial until the operator runs `resume`, which our simulated operator did not know. And in 4 seeds of 4,000 a
job change never got its checkpoint, because a machine that was left half broken kept its seat; the one that we read
closely had a full disk. The cluster has always announced through that, and so never needed to move such a seat. We
first had the simulated operator stop that node after 60 s, which it came to in 15 of those seeds. That hid the stall
and cured nothing, so [the seat now makes way by itself](last-stalls.md#a-seat-that-cannot-save).

## What it taught us

"It can be recomputed" is a claim about the code as well as the data. And what is said without a vote cannot be counted
afterwards: that is the true price of our short path to an announcement, and an operator pays it on the rare day that
needs `--force`.

## The requests behind the commands

`POST /v1/build` with `{"build": HEX, "equal_answers": false}` begins a job change, and with `true` an upgrade. It may
add `"give_up": EPOCH`, or for an upgrade `"rolling": true`. `POST /v1/build/resume` calls either off. Both need the
admin token, and `409` says why one was refused. They reply as `GET /v1/build` does, with these fields, which
`/v1/status` has too:

| Field | Meaning |
|---|---|
| `build`, `next_build` | The build that announces, and null or the one that is about to take over. |
| `job_since` | The first epoch after the last job change or upgrade. Look-ups of earlier ones get `410`. |
| `job_failure` | Null, or the `operator`, `epoch` and `message` of the failure that has [halted the job](../docs/runbook.md#the-job-has-failed). |
| `fenced_epoch`, `fence_reason` | Null, or the first epoch that a failure or a handover holds back, and what it waits for. |
| `upgrade_undone` | Null, or why the last upgrade failed its trial. |
| `disk_format` | The [format](../docs/formats.md) in which the cluster stores data. |
| `rollout` | Null, or the build that a [rolling upgrade](../docs/upgrades.md#a-rolling-upgrade) is going `to`, its `step` in words, and the `nodes_to_restart`, in order. |

A resume or a handover also calls off any earlier request that a node still has in hand, which gets `503`. But to a
node, a request that is repeated, or that reaches it late, is a new one. So the commands first ask
`GET /v1/build/resume`, which gives `{"resumes": N}`, a count of both kinds. They add that field to the body of every
attempt, on either route. Once the count has risen, such a request changes nothing. It gets `200` if what it asks for is
already so, and otherwise `409 conflict`.

A handover begins, or is called off, only once the nodes have
[read their data back](../crates/cluster/README.md#if-the-job-fails-or-changes). An upgrade may first wait for epochs to
be tried on. If either takes over 5 s, the reply is `409 reading-back`, and nothing has changed. Ask the same node again
within 5 s, or it starts over. While data is [unreadable](../docs/runbook.md#unreadable-data), the reply is
`409 conflict`, unless that handover has begun already and is only asked for again.
