# Reads for analysts, and how much history to keep

**The rings job.** Reads undo only what has changed since their epoch, and each worker keeps the history that fits in
its share of the bytes.

## Look-ups

A look-up used to copy the labels of its whole block, and undo the journals on the copy. A bulk look-up touches every
block, so it would have copied the whole graph. Now only the slots that the journals name are kept, in a table, and the
rest are read from the block. The size of a ring that is one segment comes from following its links. Journals are read a
few at a time, with the locks given up in between, since there may now be thousands.

Lists of rings and hubs scan the blocks when they are asked for. An index by size would make a page cheap, but every
epoch would pay for it, and it would need a history of its own. A hub's links lie on many workers. We considered a
threshold algorithm for the top 100, but its middle phase has no bound when degrees are even. So the parts are added up
in ranges of ids, 2M parts at a time.

An export is one stream, block by block. A cursor that survives a fault would need an order by account, since blocks
differ between runs, and each page would then scan every block. So a broken export starts again.

## History

The ledger could have chosen the oldest epoch from the size of the input. But moves between blocks can make a journal
many times larger than its input, so that would be no bound. Each worker counts its own journals instead. At full size
its share of the default 1 GiB is 2 MiB, which by arithmetic is less than the promised epochs take, so nothing more is
kept or saved there.

No node then knows the oldest epoch. The leader answers heartbeats only when it has news, so sending it that way would
double those packets. The status asks the workers instead, at most once a second.
