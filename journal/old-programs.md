# Code that was kept only for old programs

**Clients and operators.** Why a rolling upgrade from format 16 is refused, and how upgrades from the last release are
tested.

**Problem.** A review of the design listed about 150 lines that exist only so that programs of format 16 can be run
beside today's. One of them was a leak: during such an upgrade, tokens that may not read were given plain chains.

**Decision.** `upgrade --rolling` refuses a cluster of format 16, which is three formats old. The plain `upgrade` still
takes it, and all stored data opens as before.

| Code | Fate | Why |
|---|---|---|
| Plain chains during a rollout or a trial from format 16 | Deleted | If a plain upgrade from that release is undone, a sender that resumed during the trial must start its announcements afresh. |
| Counting a backup's folder that no majority has signed | Deleted | Only nodes of that release never sign. |
| The client's second way to close an unvoted epoch | Deleted | Only `load` used it, against nodes of that release. |
| The default for `next_node_id` in `add-node` | Deleted | The same holds. |
| The check of collections in `upgrade`, and the optional fields of `--same-as` | Kept | The review listed them, but a plain upgrade talks to the old program. Without them it could take over state that it misreads. |

Three reproductions and one acceptance test needed a rolling upgrade from that release, and went with it. CI had never
run them.

**Testing the rolling upgrade that remains.** `cargo xtask test last-release` builds the last release from the history.
It is a step of `--all`, and not of every run, since it compiles the whole product a third time. That took 1,570
CPU-seconds on a busy machine, even with some of the dependencies built already.

**Release 63785029, upgraded once by hand.** Two clusters of that release were sent the same seeded rows for all six
inputs. One stayed as it was. The other, of four nodes and two replicas, was upgraded one node at a time until the new
build had saved a checkpoint, taken back, and then upgraded to format 19. Its killed folders were upgraded too, and its
backup restored. Every epoch's digest and alerts, and every export at the end, matched the first cluster's. That was
done with 200,000 sightings of text ids, and with 300,000 of numbers. Loading the release's files again found
[one bug](bugs/a-released-load-of-flags-was-applied-again.md).

| Upgrade under load, one run each | Longest delay |
|---|--:|
| One node at a time, of an epoch | 0.41 s |
| All nodes at once, of a batch | 6.9 s |
