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
sealed, just as they may be lost a moment after the seal.

A job change's workers can cut only once, and their successors must replay. So if its input is unreadable too, it waits
until that can be read, and the chunks that were given up are of no use even if they come back.
