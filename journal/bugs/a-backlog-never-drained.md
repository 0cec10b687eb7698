# A backlog never drained

**Fixed.** An independent test found it on 128 real machines, and then on one node.

**How it showed.** A node of 1 GiB with eight producers was paused for 15 s. It stayed 15 s late for good, though it was
mostly idle. Neither `status`, the log nor `tidewater_refusing_input` showed a refusal.

**Cause.** Later epochs may hold an eighth of the room, and that went to whoever came first. So some batch for the very
next epoch got `429`, and its client slept for a second, though the epoch opened a moment later. One epoch closed in
each such sleep, which is the rate at which they fall due.

**Fix.** [A refusal that ends at an event waits for that event](../../crates/server/src/http/holding.rs), in the node,
so every client gains. An early batch waits for its epoch's turn. One that is short of memory while earlier epochs are
being computed waits for their announcements. A batch that comes while the job is behind waits unread for 5 s, not 1.
`holding_input` in `status` shows these waits, and so do `tidewater_held_batches` and `tidewater_held_seconds_total`.

A batch whose room was used up while it was being stored is admitted afresh.

The backlog now clears in 1 s, with no `429`. With one producer of five times the rate, it takes 3 s.

**Cost.** Such a batch is refused after 5 s in which the cluster makes no progress, where it was refused at once or
after 1 s. Meanwhile it takes some of the room for uploads.

**Tests.** `a_batch_that_has_no_room_until_its_epoch_opens_waits_for_that_and_the_reports_say_so`, and
`producers_that_are_behind_never_catch_up_with_an_idle_cluster.py`.
