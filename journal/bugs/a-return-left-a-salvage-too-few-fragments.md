# A return left a salvage too few fragments

**Fixed.** Independent tests of the core and of the operator's tools each found it. No release had it.

**How it showed.** Seven nodes of 16 were paused during a save, or one just as a save began. They came back, and all
were ready. A salvage from their disks and enough others to make the promised eight could not decode the checkpoint.

**Cause.** A node that came back [did without](a-node-that-was-away-fetched-all-that-was-saved.md) every blob that it
had missed. Every majority could still read those, but a salvage is promised to need fewer disks than a majority.

**Fix.** A chunk that is coded for fewer nodes takes fewer fragments to decode, and only that many more nodes may do
without it. The ledger excuses those that have been away the longest, and the rest rebuild it before they are ready.

| Nodes | Away | A salvage has | A chunk needs | Excused |
|--:|--:|--:|--:|--:|
| 16 | 1, not yet noticed | 8 | 8 | 0 |
| 16 | 7 | 8 | 2 | 6 |
| 128 | 16 | 57 | 41 | 16 |
| 128 | 63 | 57 | 2 | 55 |

Nobody is excused from a batch. Those have half as many fragments to spare, and the next checkpoint ends them.

**What failed.** We first chose the nodes by their marks. A node that had once lost its place to a slow holder then had
as late a mark as any, and was never excused again. So each node also has the last chunk that named it.

**Not built.** To rebuild everything later, with the node ready meanwhile, would break the promise for that time.

**Cost.** A node that comes back rebuilds the unsaved batches again, as in release 0.6. In
`sim latency --machines 48 --replicas 3 --slowdown 2 --weight 256 --shape ordinary --epochs 8 --freeze --thaw
60`, with seeds 11 and 12, the nodes are ready after 35 to 39 s, where they took 1. Epochs are on time after 77 to 86 s,
where they took 57 to 60. That compares two builds with other changes between them, and we did not bisect it. To try:
excuse nodes from batches by the same count.

**Tests.** `once_all_are_whole_again_any_promised_number_of_disks_has_enough_fragments`, and the finders'
[two](../../reproductions/fixed/nodes_that_were_paused_leave_a_salvage_without_its_checkpoint.py)
[scripts](../../reproductions/fixed/eight_disks_of_16_cannot_be_salvaged_if_one_was_paused_earlier.py).
