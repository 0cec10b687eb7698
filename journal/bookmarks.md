# Bookmarks: where a producer keeps its progress

**Clients and operators.** Record a fingerprint of the input in the ledger before sending it.

## The problem

`replay` relied on batch ids alone to be safe to run again. Ids say only "this very batch is in", and only for 300
epochs. So it [doubled rows](bugs/replay-doubles-rows-or-succeeds-on-another-file.md) when other flags gave the rows
other ids, and it succeeded on another file once the ids were forgotten. Its parts also needed five kinds of idle vote
to agree on where the workload ends, and [two cases were still open](bugs/replay-hangs-when-one-part-ends-early.md).

## Options

None of the first three was built. Each was given up on paper.

- **A batch with a fixed id that holds the flags.** It needs no change to the ledger. But only different rows make two
  batches conflict, so it needs a made-up row, which shows in the announcement's `changes`.
- **The fingerprint in the sequence number** of an empty batch in each epoch. It costs a coded write for each part and
  epoch, shows in `batches`, and cannot be read back, so parts could not learn each other's length from it.
- **A file of progress beside the workload.** A pipe has no such place, and a file can be newer than a salvaged cluster.
- **A small compare-and-set register in the ledger.** Chosen. It is one command and one map, and the ledger never looks
  into a value.

## The rule

No row is sent before the ledger has a fingerprint of the input through that row. A later run reads its input that far,
and sends nothing unless the fingerprints agree. The record also says which epochs were wholly acknowledged, so a
restart uploads none of those, where it used to upload the whole file.

A first draft recorded epoch 0 only at its start and end, and left the middle to batch ids. That is not enough: with
eight batches in flight, a new batch of another file can be applied before an earlier one meets its conflict. So epoch 0
is recorded in pieces of up to 16 batches.

## Cost

One commit for each part and epoch, half a period before the epoch's first row, and so outside the measured latency. A
restart keeps the epochs that may be unfinished in a temporary file, at 17 bytes a row, until it has compared them.
