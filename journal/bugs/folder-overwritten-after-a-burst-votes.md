# A folder that was overwritten in place after a burst of writes lost batches

**Fixed,** for a folder and then for [the log's file alone](#the-log-alone).

**How it showed,** on real processes, in a check from outside. A node was backed up, wrote nothing for a second, and
then helped to acknowledge nine batches and announce an epoch, all within 60 ms. Its files were overwritten with the
backup, and the other holder was killed. It voted, and that epoch was announced again without them.

**The cause.** Two empty files were made afresh in turn, at most every 0.2 s, and it took two new births to show that
the log had gone back. Renewing both after a lull still missed a restore that undid one write.

**The fix.** There is one [witness](../../crates/server/src/disk/witness.rs), and it is *renamed* for every write. Its
name holds the random ids of the last durable write and of the one under way, and is synced beside the log before the
write is confirmed. Each write stamps the log with the same two ids, and with the witness's inode and birth. After any
crash, name and stamp share an id. A backup from before the write has another name, so putting it back makes another
file, whether or not it deletes the first. Once the sync is done, the name drops the older id, which exposes a log that
is put back alone. No clock is read. Where a file system keeps no births, the inode's generation stands in.

**The tests** are in `copies.rs` of the server's disk tests: above all
`a_log_that_is_overwritten_in_place_and_loses_only_its_last_write_is_a_copy`, `a_folder_that_is_overwritten_in_place_…`
and `a_power_cut_at_any_step_of_a_write_leaves_no_copy`. On real file systems, nine ways of restoring a folder with
`cp`, `rsync` and `tar` each undid one write. Before, one of the nine was noticed. Now all are, on ext4 with and without
births, XFS and Btrfs, with and without a power cut, and on tmpfs and overlayfs. Of 650 power cuts while batches were
being sent and during starts, some followed by a `chown`, none passed for a restore. In 387 of them the batches were
being refused, so those were not under load.

**What an attempt to break it found,** each now mended and tested:

- A full disk can refuse the renaming, when the write's slot is already in the log. The next write cleared away the
  record and left the slot, and a kill just then quarantined the log. A failed sync could always do that. The slot is
  now erased first, at the cost of a sync after a failed write.
- Such a disk also kept a node from starting. It now spends its ballast.
- A node that stops writes its log afresh if that was deleted or overwritten, but could not once the witness had gone
  too. It now mends the witness first.
- A witness that was listed but could not be opened passed for a missing log, and an empty log took the real one's
  place, with no quarantine. That start now fails.
- The write that replaces the log's file renamed no witness, so a hard link to the old file could be put back unseen. An
  empty write now follows it. Linked back together with the witness, it still passed, so a file that a link would keep
  is marked as a copy before it is replaced. A crash just then leaves the node waiting as a copy does. If the new file
  cannot be written, the next write takes the mark off again. A file that something else has touched is marked too.

**The cost.** Each write to the log takes two syncs side by side where it took one (for 50 batches on one node, 261
syncs in all and not 156), and two renames, a short-lived thread and about 120 bytes more. On three nodes, with
`payments` at scale 0.01, in three runs each of a debug build on a very busy machine, the median acknowledgement took
6.4, 6.9 and 7.7 ms before, and 7.4, 7.7 and 17.3 after. The median epoch took 17, 22 and 23 ms, and then 20, 23 and 54.
With syncs of 1.2 s, a restart of the leader took 19.3 s, and then 19.7. A log whose witness is deleted counts as a
copy, unless its node is running: that stops, and mends it. A tool that copies the folder of a running node may report
that the witness has vanished. The stamp's format changed.

**What lost.** The change time cannot be forged, but a `chown` of every volume would make copies of a majority. A new
file for each write is told from the last only once the kernel's clock has ticked.

## The log alone

The name without the older id is synced only by the next write. So a power cut could bring the older id back, and with
it hide a log that was put back alone, by one write. On ext4, that showed in six tries of six. A power cut *during* that
write can leave the same name and the same log, and the node must then vote, so we held that one round of syncs could
not be enough. But the node need not tell the two apart, if it has the write either way.

**The fix.** The witness holds each write too, in the older of two slots, and is synced in the same round. A start that
finds the log one write behind the name takes that write from there. A write that is too large for a slot is durable in
the log before the witness hears of it, so a log that lacks it is a copy. After a failed write, the name is durably
taken back before the log is cleared. So no crash leaves a log that ends with a write which the name does not know,
unless that write follows the name's last. Any other such log is now a copy: its backup saw a write that was undone.

**The tests** are `a_log_that_is_put_back_alone_by_one_write_after_a_power_cut_gets_that_write_again`, the two that
follow it, and the last two in `durable_files.rs`. On ext4, the write was there again in twelve tries of twelve, four
of them with syncs of 550 ms.

**What an attempt to break it found,** all now mended, and tested in `log.rs` and `quota.rs` of the disk tests:

- A bad block in the witness stopped its node at every start, as a flipped bit on Btrfs showed. To write a part of a
  block, the kernel must first read it. The witness is now written in whole blocks.
- A start that had no room to make the write again failed. The node now waits, and its next write makes that one first.
  Until then that write may not be durable, if its own sync had failed. That is safe only because a node confirms
  nothing before its first write. The search below met 6,700 such starts, and lost no confirmed write.
- A power cut could keep the first sector of a write's slot in the log, and a second cut the rest of the same write,
  made again after the restart. The slot was then whole, with the first one's stamp, and the log passed for a copy. A
  torn slot is now erased before the next write, at the cost of a sync. A search stood in for the system's calls, failed
  some, and cut the power at random among writes, rewrites and starts, keeping any of the unsynced sectors and names. It
  met such a slot 5 times in 113,000 starts before, and found nothing in 148,000 after.

**The cost.** Each write takes three syncs side by side and not two, another short-lived thread, and a third copy of its
bytes. The witness grows to at most 520 KiB. A failed write costs one more sync. With syncs of 450 ms an epoch took 4.9
s before and after, and with syncs of 1.2 s the slowest of three restarts of the leader took 18.8 s and then 18.9.

**What lost.** Syncing the last name too, in a second round. With syncs of 1.2 s, a restart of the leader then took
35.6 s, which breaks the promise of 30. Skipping that round once a write had taken 500 ms left the hole on slow disks,
and nearly doubled epochs on all that were a little faster: with syncs of 450 ms, from 4.8 s to 8.9, and a restart of
all nodes from 17.9 s to 29.6.

## What is left

A file system that uses inode numbers again, and has neither births nor generations, cannot tell a new file from a
deleted one. There, a restore that deletes first is [one without a trace](old-disk-votes-while-leader-is-paused.md).
