# A resumed leader and a thawed follower acknowledge two histories

**Partly fixed.** The stall that followed is fixed. The loss is fixed where the hypervisor counts snapshots, and cannot
be elsewhere.

**How it showed,** in the ledger's simulated world only. A leader committed a batch with one follower while the other
stood still, and was put back with its memory. It then committed another batch in the same place with the thawed
follower. It was exposed, and the two followers refused each other's logs for ever.

**The cause of the stall, its fix and its cost** are those of
[the returning node](returning-node-quarantines-the-leader-and-stalls.md): one follower yields. If only one of them
knows its entry to have committed, that one stays. The other's batch is kept in quarantine, with an alarm. If neither
knows, choosing could lose a batch that is not lost yet, so they wait for an operator, and say so.

**The test** is `followers_that_a_resumed_leader_has_left_…` in the ledger's `rivals.rs`, which ends the false history
after each millisecond in turn.

## The loss cannot be fixed

Assume that (1) a snapshot puts back all that the leader can read, its clocks included; (2) the follower's machine stood
still from the snapshot on, or for less than a pause that must be tolerated; and (3) promise 5 holds for any majority.

Take two runs from the instant of the snapshot. In the first, the third node dies at that instant, and a batch comes. In
the second, the leader commits with the third node, is put back, and gets the same batch, while the third node is cut
off. By (1) and (2), the leader and the follower see the same in both runs. By (3) they acknowledge the batch in the
first, so they do in the second, in a place that an acknowledged batch already has. Two nodes of three have then failed
at once. The test is `known_bug_a_resumed_leader_and_a_thawed_follower_acknowledge_a_second_history`.

The ways round it:

- **A jump between the wall clock and the monotonic one** denies (1). But a snapshot puts back both, and the wall clock
  jumps only when something in the guest corrects it. Nothing orders that before the one round trip that does the harm.
- **The follower's own clock** denies (2), and is used already: a node hangs up on a connection that has been silent for
  a few seconds, and a new one has a handshake.
- **Waiting for silent followers** helps only if the third node answers within the wait, which (3) bounds. The leader
  sees nothing unusual, so *every* commit has to wait. We tried it in the simulated world, with a leader that commits
  only once every follower that it reaches has the entry. The batch survived when the third node was away for up to
  0.9 s, and was lost as before at 1.5 s. For that, one dead follower of five held up a close for 1.1 s, and the slowest
  disk would set the pace of every commit, which is what a majority is there to prevent. We did not keep it.
- **A hypervisor's generation id** (`vmgenid`) denies (1), but not in time. Linux keeps the id to itself. A process can
  learn of a change only by a uevent, which some versions lack, or a line in the kernel's log. Both follow an interrupt,
  and nothing orders that before the round trip either.

## Where the hypervisor counts snapshots

The VMClock device does deny (1). It is a page with a counter that the hypervisor changes before a loaded machine runs
again, and a read of `/dev/vmclock0` copies from that page. Recent versions of Firecracker and QEMU offer it. A node
that can read it does so after every poll, before any effect is carried out. A snapshot from before that read is seen by
it, and one from after it can only repeat the same effects. At a change the node marks its log as a copy, and stops.

It does not quarantine the log, since the counter also changes when a machine is saved and loaded once, with nothing
forgotten. If that happens to a majority, `vouch` is enough.

**The tests** are in `operations/snapshots.rs`, on real processes, with a file in place of the device. The layout is
from Linux's `vmclock-abi.h`. **It has not run against a real device,** for lack of one.

**The cost.** A read for each step of the control thread, on such machines alone. There, suspending a machine to disk,
or moving it by a snapshot, restarts its node as a copy. If the node cannot write the mark, or loses power first, it is
an [old disk without a trace](old-disk-votes-while-leader-is-paused.md).
