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
  for good. If the producer never sends a batch before its last was acknowledged, a forgotten batch with the file's own
  rows [vouches for the earlier ones](bugs/load-takes-a-forgotten-id-for-applied.md). Each producer has only one batch
  in flight, hence eight. A [bookmark](bookmarks.md) only spares the upload.

A file is known by a hash of the plain CSV that is sent for it. Its bytes would make a file new when it is gzipped or
saved again. The job's own records would make it new after an upgrade that encodes them differently. The price is that
the way in which `load` writes and cuts batches is now a format, which `a_files_id_never_changes` pins.

Batches are CSV and not Arrow because a job's `Row` does not declare its columns' types.

## `loading`

A bookmark whose name begins with `loading-` marks an unfinished load. The ledger keeps the ranges of epochs in which
there was one, so every node gives the same flag for an epoch, and no stored announcement changed its form.

## Slices cost the rings job memory

[The page on loading](#each-format) has the set-up. Each line is one run.

| Epochs | Waits for each announcement | Time | The node's peak |
|---:|---|---:|---:|
| 1 | | 36 s | 1,213 MiB |
| 1, after an earlier epoch | | 28 s | 1,324 MiB |
| 2 | yes | 44 s | 3,802 MiB |
| 5 | no | 52 s | 3,991 MiB |
| 5 | yes | 59 s | 3,955 MiB |
| 20 | yes | 59 s | 3,943 MiB |
| 100 | no | 48 s | 3,548 MiB |

The first guess was that later slices piled up while the first was computed. Waiting for each announcement saved
no memory. The second was that epoch 0 keeps no history, but one later epoch is as cheap. A likely
cause is [new accounts that are solved singly](bugs/new-accounts-of-old-rings-outgrow-the-forecast.md), and the history
that they leave. With a budget of 4 GiB, the load in five epochs was refused for memory in its fourth, and the load in
one succeeded. Slices stay the default, since one epoch of this size already takes over 30 s to repeat.

## One reader of CSV

Batches, `replay` and `load` share a streaming reader on `csv-core`. These are nanoseconds a row, as the median of 101
alternating runs on batches of 64,000 rows, in one program with thin LTO.

| Ids | The reader before | The shared reader | With unquoted lines split by `memchr` |
|---|---:|---:|---:|
| 20 digits | 100 | 89 | 82 |
| 5 digits | 48 | 49 | 49 |
| 5 digits, quoted | 61 | 65 | 69 |

The last column was not worth a second way of splitting a row, and was dropped.

## Each format

The job's computation sets the pace. These are single runs of 10M links with random 64-bit ids and skewed degrees, into
a new node of 4 workers, which shared 4 cores of a busy machine with the client. `load` itself took at most 125 MiB.

| Input | Checking | In all | The node's peak memory |
|---|---:|---:|---:|
| CSV, in five epochs | 3.0 s | 52 s | 3.9 GiB |
| Gzipped CSV | 4.1 s | 53 s | 3.9 GiB |
| Parquet | 2.2 s | 49 s | 3.9 GiB |
| Feather | 2.0 s | 48 s | 4.0 GiB |
| CSV, in one epoch | 2.7 s | 36 s | 1.2 GiB |

**The rings job needs about three times the memory for a graph that is loaded in several epochs.** That happens to any
that [takes over a few seconds](bugs/default-load-makes-a-recovery-late.md). If memory is tight, use manual epochs and
an `--epoch-rows` above the number of rows. A node's failure then has the whole load computed again.

**That memory is history.** We profiled one of two nodes after 3M random links in 15 epochs. Of 425 MiB that were live,
204 were blocks' journals, and 43 the directory's log of departures. Until the giant ring has formed, most accounts move
in every epoch, and each move logs all of the account's ends. Look-ups of the last 20 epochs are promised, so none of it
can give way sooner. The cure would be to log a move without its ends, which changes what is stored. We did not try it.
`reproductions/open/graph_that_fits_is_refused_in_many_epochs.py` shows a graph that is refused for it.
