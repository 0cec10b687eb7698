# Many small batches fill the disks with the log, for good

**Fixed.**

**Found by** an independent test of age and size.

**How it showed.** On three disks of 200 MiB, 267,615 one-row batches in one epoch made 4 MiB of fragments and a log of
105 MiB. No checkpoint fitted, so input was refused even after the close.

**Cause.** A snapshot has up to 200 bytes for each unsaved batch, and is written twice. The disks reserved only by
payload. And a large snapshot was replaced only after as many bytes of entries, which takes a quiet cluster days.

**Fix.** One function, `kept_from_input`, now says what input must leave, for the disk, the leader, admission and the
status. It includes that snapshot. On a tight disk, a log of over 4 MiB is also replaced once a checkpoint has shrunk
the state to half of it.

**Cost.** The finder's script now has 128,807 batches taken before the close, and its next row 6 s after it, with a log
of 12 MiB.

**Not done.** A snapshot that does not fit is still not put off. A node whose disk is much smaller than a majority's
counts as failed until it has room.

**Test.** `small_batches_leave_room_for_their_records_in_the_log_until_they_are_saved`.
