# An emptied cluster stayed nearly full

**Fixed.**

**Found by** an independent test of the limits of memory.

**How it showed.** A node of 768 MiB took 1.8M pairs, in 488 MiB. With all of them removed, and after a restart, it had
409 MiB, where a new node has 64. It then took only 1.3M pairs.

**Cause.** The process's mappings showed 216 MiB in the columns of vertices and trees, none of which was in use. The
heap had 144 MiB, with an index of accounts that a restore sized for every slot, free or not.

**Fix.** A shard that has lost a quarter of its accounts shrinks its index, and makes zeros of each long run of free
slots, trees and lists. It then gives each huge page of zeros back to the system. Nothing moves, and no column gets
shorter, so reads of the past and the layout of checkpoints are as they were. The emptied node now has 144 MiB, and
takes 1.6M pairs where it first took 1.775M.

With no restart, a node of 1,152 MiB took 2.5M pairs after it was emptied, and a new one 2.8M. While idle it still had
513 MiB, nearly all in the heap, which gave way as it filled. We take that for undo logs and the allocator's free
memory.

Account 0's vertex can be all zeros too. So slots are blanked in pairs, and two zero vertices side by side mean that
both are free. Earlier releases would take them for account 0, so nothing is blanked before format 20.

**Cost.** The epoch that frees the accounts also writes the zeros, in steps, before its first row. Until the next cut,
their old values are in the undo log, which gives way when memory is short.

**Argued only.** The forecast could have counted free slots as room. But the second filling ended when the process was
as large as at the end of the first, so the memory was truly in use. To cut the columns short would need every
read of a journal to check its slots, and would free only their ends.

**What is left.** A page with one live vertex stays whole, so the loss of scattered accounts gives little back. Their
slots are used again. The forests of the middles and the top, and the verdicts, keep their size. The second filling is a
tenth smaller, probably since a slot that is used again has entries in the journal and the undo log, and a new one has
none.

**Tests.** `a_shard_that_has_shrunk_blanks_what_it_does_not_use_unless_the_format_is_too_old`,
`long_runs_of_zeros_give_their_memory_back_and_no_element_changes`, and
`reproductions/fixed/an_emptied_cluster_stays_nearly_full.py`. The tests with random limits blank runs of two slots. On
three real nodes we also removed 574,000 links, account 0's among them, with restarts, and added 328,000 again. Every
epoch's digest and exports, and the whole feed, matched a model.
