# Alerts are found within the epoch, and stored

**The rings job.** A stage after solving stores each epoch's alerts, which costs 20 to 35 ms an epoch with 100,000
flags.

An alert triggers a freeze, so it must be final, and readable for an hour. At full size, look-ups last 20 epochs.

| Option | Verdict, by argument |
|---|---|
| Work alerts out when they are read, from the feed and two epochs' look-ups | Nothing is added to an epoch. But alerts would expire with the look-ups, and each reader would pay for a pass over the giant ring. |
| Count flags in every segment's summary | Every cluster would pay, and the lists would still need another round. |
| Give every worker the set of flagged rings | It saves one message for each changed ring, but its memory grows with flags times workers. |
| **A stage after solving, with a keeper for each ring** | Chosen. |

Each part that a giant ring sheds lists 1,000 accounts as having `left`. Stored as such, that is 8 kB for each of
thousands of alerts in a second. So the list is stored once for the old ring, and equal alerts share one body. The
giant's smallest members come from a cache for each segment, which follows the block's undo log.

## What the timing showed

[A later table](earlier-figures.md#beside-a-fraud-team) has the final figures. [Later work](reads-beside-epochs.md)
has an entry of its own. These were the steps, on four busy cores at scale 0.02 unless it says otherwise.

| Finding | Change | Effect by itself |
|---|---|---|
| 1,600 single look-ups a second queued for 5 to 20 s. Each took a round of the ledger and three questions. | Look-ups that arrive together share one read. | 4,000 a second had a median of 8 ms. |
| Each flag cost about 1 µs an epoch, mostly in cache misses. | A stage's messages are fetched ahead. | The samples in finding segments fell from 76 to 14, though on another shape. |
| Bulk look-ups spent half their time copying blocks to count small rings. | One pass counts in place, and later steps ask all workers at once. | On 32 cores, from 235,000–305,000 accounts a second to 360,000–450,000. The two were not timed apart. |
| The first benchmark of 20,000 look-ups a second did not finish in its 170 s. | Its connections are bounded, as a service's are. | It finishes. We believe that it had passed the node's limit on connections, but did not confirm that. |

We had guessed that the stage would take 5 ms. With `identity`, the flags cause 11 MB of alerts in each epoch, and the
70 ms until they arrive are probably spent on decoding and writing that on one thread. With `payments` it is 1.6 MB and
15 ms.

These are untried:

- Find the flagged accounts' segments while the epoch is open, as solving does with its probes.
- Send stored pages of alerts as they are, and write their JSON on several threads.
