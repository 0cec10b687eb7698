# An open epoch that takes half of the disks, with the last checkpoint, never completes

**Open.**

With 54 MiB of room on each of three nodes, a checkpoint of 22 MB and epochs of 7 MB, `bench` stalled at epoch 2 until
that was closed by force. Every closed epoch had been saved. Nothing is lost, and `status` says what to do.

**Cause.** The other half is kept for the next checkpoint, which may be as large as the last and all input since. Only
that checkpoint can trim the input, and it needs the close, which the producer holds back until its input is in.

**Test.** `reproductions/open/open_epoch_outgrows_tight_disks.py`.

**Argued only.** Keeping less room would let the disks fill so that no checkpoint fits, and then not even a close would
help. Closing the epoch by ourselves would split what its producer meant as one. The cure is a checkpoint inside an
epoch, which the engine cannot take.
