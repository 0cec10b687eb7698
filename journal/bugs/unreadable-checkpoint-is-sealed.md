# A checkpoint was sealed though its own chunks were unreadable

**Fixed.**

The fragments of a checkpoint's first chunks were lost while it was being saved, and the ledger listed them as
unreadable. The last chunk sealed it all the same. That trimmed the input and the checkpoint before, which could be
read, and a job change then ended the workers too.

**Cause.** A seal asked only whether every chunk had committed.

**Fix.** If a checkpoint has an unreadable chunk when it becomes whole, the ledger gives it up, as if its saver had. So
a bulk load is announced without it, and a job change saves again. The leader does not take that for a lack of room.
Other unreadable data does not stop a seal, so a checkpoint still rescues it.

**Test.** The stories in `lost_chunks.rs`.

**Cost.** The save is repeated, even if the fragments were on nodes that come back. The log is applied by another rule,
so the ledger's format has changed.

**What it does not cover.** A seal reads nothing back. If a majority loses chunks and no node has noticed, they are
sealed, just as they may be lost a moment after the seal. A loss that had been noticed could be
[listed too late](much-lost-input-hides-lost-chunks.md) as well.

**Found in review.** A job change's workers can cut only once, and their successors must replay. If its input was lost
for good, and the chunks only for a while, to give them up dropped the last copy, which a seal would have kept. So while
neither can be read, a job change keeps the checkpoint pending. It is sealed if its chunks come back first, and given up
if the input does, and [has been read](checkpoint-is-given-up-before-its-input-is-read.md). The test is
`a_job_change_whose_input_is_unreadable_too_goes_on_with_whichever_comes_back`.

At first it still ended with its generation, like any that is pending, so after a restart the chunks were of no use. But
a checkpoint that is whole needs no saver. It now stays for as long as the job change waits for that very cut, and the
generations that start meanwhile plan none. [Nothing else drops it](kept-checkpoint-is-dropped.md). That keeps its
chunks on the disks for longer, and is another rule for applying the log. The tests are
`a_restart_does_not_drop_a_job_changes_unreadable_checkpoint_while_its_input_is_lost` and the one after it.
