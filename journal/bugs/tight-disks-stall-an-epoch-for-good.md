# On tight disks, input waits for a checkpoint, that for a close, and the close for that input

**Fixed.**

**Cause.** A checkpoint was cut only at the open epoch, and `bench` and `replay` close one only once its batches are in.

**Fix.** Workers that have begun the open epoch cannot go back. So when input has been refused for disk for 3 s, and
closed epochs have input to trim, one command replaces the generation and plans a cut at the last closed epoch. The new
one replays up to there and saves. If that save fails, the next try waits 15 s.

That alone still stalled about one run in three. Fragments lie in files of 32 MiB, and one batch of the open epoch kept
a whole file, so a sealed checkpoint could free nothing. A file now ends at a 32nd of the disk's room, and at least 1
MiB. The leader also hears when the disks refuse a batch though they have their reserve, and the 3 s no longer start
afresh each time that a refusal lapses.

**Test.** `on_a_tight_disk_one_live_fragment_keeps_little_else`, and the last three stories in `space.rs`, from
`a_producer_that_closes_an_epoch_only_once_its_input_is_in_never_waits_for_ever`, with one replica and two.

**Cost.** Each such stall takes 3 s, a replay and a save, and look-ups wait for the replay. The log has a new command.
An epoch that, with the last checkpoint, takes over half of the disks
[must still be closed early](open-epoch-outgrows-tight-disks.md).

**Argued only.** The same command could save a load that came in several epochs, while the cluster is idle. But its
replay is the very stall that such a save is meant to spare, and would then come with no failure at all.
