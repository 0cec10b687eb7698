# Why 80,000 accounts had a checkpoint of 150 MB

**Durability and recovery.** It was 300 epochs of history, and no leak.

[An outside check](outside-check-of-upgrades-and-tokens.md) filled three disks of 300 MiB with such a checkpoint. Its
four hubs gained or lost up to 40,000 links at a time, so large rings split and merged in most epochs. We sent the same
changes to three nodes with large disks for 700 epochs, and then one change in each epoch.

| Epoch | 30 | 330 | 630 | 930 | 1,530 | 2,130 | 2,730 | 4,530 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Checkpoint, MB | 27 | 154 | 125 | 112 | 65 | 35 | 4.9 | 4.4 |

The checkpoint stops growing after 300 epochs, which is how long feeds are kept. A block
[keeps its journals](../crates/rings/README.md#look-ups-and-the-feed) for that long if a large ring has split in it. The
checkpoint shrinks slowly, because quiet increments have images of only two segments each.

Three nodes each store a whole copy, and need room for a second while they save in full. So 300 MiB was too little, and
the cluster said so.
