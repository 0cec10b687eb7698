# Saving on machines of one core

**Durability and recovery.** Keep the chain with a replica that saving has slowed, and give slow increments fewer images
and larger blobs.

## The problem

On [250 real machines](small-machines.md#the-second-run), an epoch took 0.95 s with no save under way, and 2.2 s with
one. A saver's core was 77% busy sending about 12 MB a second, and the slowest savers' cores were full. The counters and
the timeline of CPU also show [a needless full save](bugs/slow-increment-brings-a-full-save.md).

We had meant to space the increments further apart. But an increment is a log, so its size follows the epochs that it
covers, and one that is slow already covers as many epochs as it takes. At scale 0.25 the changes are 66 to 90 MB an
epoch. Coding multiplies that by 2.3, so each of 64 savers must send 2.4 to 3.2 MB an epoch before any image, and each
of 36 must send 4.2 to 5.8. Full saves would send less only if they were over a minute apart, and no recovery could
replay that in 30 s.

## What each change gains

These are in virtual time, from `sim latency --machines 250 --cores 1 --epochs 50 --weight 96 --shape identity-skewed`
with 512 workers and one seed. Each row adds to the one above. For the first three, we divided the size of a shared blob
by the weight, which the simulator does not do. Seals are counted from epoch 23 on.

| | Epochs between seals, mean and most | Latency, mean, ms |
|---|--:|--:|
| Before | 7.5, 10 | 345 |
| A replica that saving has put behind keeps the chain | 7.5, 10 | 345 |
| An increment of 9 s or more has half a byte of images for a byte of changes, not one | 5, 6 | 340 |
| Above 128 nodes, chunks share a blob until its fragments have 40 KiB, not 16 | 3.8, 5 | 334 |

The first change did nothing here, since no replica fell so far behind. The second lets a chain approach three times its
state if increments stay that slow. It was at most 9.0 GB in these runs, against 8.4 before.

On 250 real machines at scale 0.25, the serving replica then kept up for 95 epochs. But the saver did not, with 36
members or with 64, which made [a recovery very long](bugs/recovery-on-250-machines-takes-84-s.md).

## Not taken

**Spares that do the coding.** A member sends each blob once, to an idle spare, which stores it. That takes 57% of the
bytes off the savers. [Smaller clusters](the-last-member-of-a-save.md) now have such delegates, and a grid has none. Its
first version made the median member 61% busy, against 81%, with 288 workers. But increments took as long or longer,
because some blobs went to spares that were slow or took input, and a member had only one on its way.

**No images while the chain is young.** That would halve the bytes in a short benchmark, and change nothing in a long
run.
