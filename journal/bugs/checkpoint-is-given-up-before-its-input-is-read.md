# A job change gave up a checkpoint before it knew that its input could be read

**Fixed.**

The disks lost a job change's chunks, and some of its input. Only the chunks had been listed as unreadable when the
checkpoint became whole, so it was given up. When the chunks came back, they were of no use, and the input was lost.

**Cause.** The ledger [kept such a checkpoint](unreadable-checkpoint-is-sealed.md) only if some input was listed
too. But a listing takes seconds, and never comes if no node has noticed the loss.

**Fix.** A job change always keeps it. While none of what it would trim is listed, the leader reads all of that, 8 MiB
at a time, and only then asks to give it up. A read that fails lists its blob, and the leader starts over once that is
struck off. So does a new leader. This replaces the [lane for lost input](much-lost-input-hides-lost-chunks.md).

**Test.** `it_is_kept_though_only_its_chunks_are_listed_when_it_becomes_whole`, and the one after it.

**Cost.** A job change that has lost only chunks saves again later, by the time that one node takes to read the last
checkpoint and the input since. Input is refused meanwhile. The log has a new request, `GiveUpKept`, and is applied by
another rule, so the ledger's format has changed.

**What it does not cover.** Input that a majority loses after the leader has read it. That has the same result as a loss
just after the checkpoint was given up.
