# The log lives in fjall, and fragments in plain segments

**The real machine.** Fragments go in plain append-only files, apart from the log.

**Partly replaced:** the log has left `fjall` for [a file of its own](log-file.md), but what is said here of fragments
still holds.

Keeping fragments in the same kind of store as the log doubled the bytes written and stalled the log's syncs for 15 to
28 ms at p99, so they go in append-only files that are deleted whole.

## The problem

A node writes three things. The ledger's log is tiny, and every acknowledgement and close waits for its sync. Fragments
of batches are waited for too. Fragments of checkpoints are gigabytes that nobody is waiting for. The plan was to keep
all three in `fjall`, which we had picked because it alone, of three stores tried, recovered a torn tail and refused a
flipped bit. (It does not refuse every one, as [we found later](bugs-found-by-review.md).)

## What we measured

`experiments/fragment-store` runs three open-loop writers for 20 s: 200 log entries a second, 400 batch fragments of 32
KiB, and 60 MB/s of checkpoint fragments, each deleted after 5 s. That is 1.46 GB, of which 0.36 GB is live. The log is
always in `fjall`. One 32-core virtual machine with ext4, shared with compilers: the load average is given, and matters.

| Fragments in | Load | Log p99, ms | Batch p99, ms | CPU, s | Written, GB | On disk, GB |
|---|--:|--:|--:|--:|--:|--:|
| The log's database, values separated | 16, 9 | 26, 29 | 31, 29 | 7.7, 6.1 | 2.88 | 1.22 |
| Two more databases | 14, 8 | 16, 17 | 17, 18 | 6.6, 6.3 | 2.88 | 0.95 |
| A file each | 12, 10, 36, 43 | 0.8, 1.1, 9.5, 5.8 | 1.6, 1.9, **159**, 14 | 6.3, 5.3, 4.2, 6.7 | 1.48 | 0.35 |
| Segments of 32 MiB | 10, 18, 40, 41 | 3.3, 8.3, 10, 6.4 | 4.5, 12, 15, 9.2 | 3.3, 4.6, 3.4, 3.3 | 1.48 | 0.41 |
| Segments of 4 MiB | 30, 44 | 7.8, 11 | 18, 15 | 4.6, 3.2 | 1.48 | 0.36 |

`fjall` writes everything twice, once to its journal and once to a table, and frees space late. Those are the right
trade-offs for a store whose keys are overwritten. Fragments are written once and die in about the order they were born.

We expected segments to beat a file for each fragment everywhere, and were wrong: on a quiet disk, files had the best
tail of all. But they need a sync for every fragment, so when syncs slow down the writer falls behind, as in the run at
159 ms. A segment takes one sync for any number of fragments, so a slow disk makes its groups larger instead. Cloud
volumes are the slow case, and we chose for that. Smaller segments made no difference that we could see through the
noise.

## Details that matter

- The log, batch fragments and checkpoint fragments each have a thread and files of their own. Checkpoint writes are
  synced every 4 MiB, so that the device never holds a long queue ahead of the log.
- After a start, every segment and the log are synced before they are reported. A killed process leaves its last writes
  in the page cache, where they look stored, and a power cut would later take them back.
- A segment whose write or sync failed is never appended to again, because a second sync can succeed over pages that the
  first lost.
- `fjall` refuses all writes after one has failed, so a full disk would stop the node. Fragments stop 128 MiB early, the
  log is not written without a megabyte to spare, and an 8 MiB ballast file is given up if something else takes that
  room.
- The file that says whose folder it is has a checksum. Without one, a flipped bit would read as "another node's folder"
  and need an operator, when it is only a lost disk. A test damages every file of a folder in nine ways and opens it.

We tried a full disk by hand, on a small `tmpfs` under one node of two. Filled once, it refused a batch with `429` and
still closed an epoch. Filled again after the ballast had gone, closes timed out. Emptied, the cluster carried on with
no restart. That trial misled us: on ext4 a full disk did stop the node.
[The cause and the fix](bugs-found-by-review.md#a-full-disk-stopped-the-node) came later.
