# Pushing large batches

**Durability and recovery.** A taker sends a batch of up to 4 MiB straight to the members that will feed it.

## The problem

A taker pushed only payloads of up to 1 MiB, on the guess that a larger one comes sooner from many holders. Our own
producers cut batches at 65,536 rows, which is 1.06 MiB. So at
[five times the rate](where-the-time-goes.md#five-times-the-rate), and in bursts, nearly all rows took the other way. In
one epoch on 128 machines there were 270 pushes and 17,700 fetches, each with a read of a disk.

The guess left out that a member fetches only what is final. One batch that it lacks also keeps it from
[starting early](starting-early.md) on any later one, and from ending its input at
[the forecast](forecasting-the-close.md).

## Options

| Option | Verdict |
|---|---|
| Smaller batches in our producers | It would help no other client, and a batch's id depends on how the rows were cut. |
| Fetch a batch as soon as it is logged | It still costs two messages for each of 39 fragments, in each replica. Not built. |
| **Push whatever has room among the pushed payloads** | Chosen. A taker's fragments are already 3.7 times the payload, so four pushes at most double what it sends. |

## What it gains

At five times the rate on 56 machines, the traced epochs had no fetch. Those that were on time ended their input 50 ms
after they were due, and 45 ms before the close was final. On 128 machines, fetches had been 200 of a machine's 2,250
messages a second. **In bursts the gain was within the noise:** with the limit drawn at random for each epoch, the old
one was 4 ± 4% slower on 23 members, and 3 ± 5% on 46.

A push is wasted on a member that is too far behind to read it. The memory for pushed payloads is still 8 MiB.
