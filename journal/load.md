# Loading a file once, however late it is run again

**Clients and operators.** Name batches by the file's rows, and send each producer's in order.

## The problem

A load can be killed with batches in flight, and run again a week later. Its batches are not pinned to epochs, since a
timer may be closing them, and their ids are forgotten after 300 epochs. Nothing then says which of them arrived.

## Options

The first two were given up on paper.

- **A bookmark alone.** It is written after the acknowledgements, so it leaves the last batches in doubt.
- **A set of applied batches for each load, in the ledger,** changed in the same commit as the batch. It would work, but
  it is a second way of refusing repeats, which salvage would have to repair as it does the first.
- **Eight producers that each send in order.** Chosen. The ledger already keeps a producer's highest forgotten sequence
  for good. If the producer never sends a batch before its last was acknowledged, `410` means "applied". Each producer
  has only one batch in flight, hence eight. A [bookmark](bookmarks.md) only spares the upload.

A file is known by a hash of the plain CSV that is sent for it. Its bytes would make a file new when it is gzipped or
saved again. The job's own records would make it new after an upgrade that encodes them differently. The price is that
the way in which `load` writes and cuts batches is now a format, which `a_files_id_never_changes` pins.

Batches are CSV and not Arrow because a job's `Row` does not declare its columns' types.

## `loading`

A bookmark whose name begins with `loading-` marks an unfinished load. The ledger keeps the ranges of epochs in which
there was one, so every node gives the same flag for an epoch, and no stored announcement changed its form.
