# A planned restart costs as much as a failure, and can stop both replicas

**Fixed.**

A leader that got SIGTERM just exited, so the others acknowledged nothing for over a second. Each restart counted as
flapping. And a restarted node was ready as soon as the *other* replica had announced, so an operator who followed the
runbook then stopped that one too.

**Fix.** See [a planned stop](../../crates/cluster/README.md#a-planned-stop). On three real processes, the longest wait
for an acknowledgement was then 0.1, 0.0 and 0.0 s in three stops of the leader. On six, a rolling restart left no gap
of over 2 s between announcements, and each node was ready after 0.6 to 1.6 s.

`scripts/planned-changes.py` ran seven nodes at scale 0.01, with assertions on, on four cores of a very busy machine.
Each row is one run, and every answer was right. Scale 0.1 on a quiet machine has not been measured.

| Change | Replicas | Load average | Median epoch, ms | Slowest, ms |
|---|--:|--:|--:|--:|
| Rolling restart | 2 | 240 | 111 | 925 |
| Killed leader | 2 | 240 | 111 | 489 |
| A kill and restart every 5 s, for 120 s | 1 | 240 | 6,464 | **48,890** |
| The same, for 70 s | 1 | 110 | 75 | 2,163 |

In the first three rows, two clusters shared those cores. We infer that the third was starved because each recovery took
over 5 s, but its logs were not kept.

At first the leader listed the nodes that need not wait for workers by id. A node that had just stopped was on that
list, and its next run took the word for itself. The list now names runs.

**Tests.** The stories in `cluster/tests/stories/planned.rs`, and
`reproductions/fixed/stopped_leader_does_not_hand_over.py`.
