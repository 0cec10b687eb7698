# A later row wins

**Clients and operators.** On a timer, a batch that could lose to an acknowledged row is held until that row's epoch has
closed.

An epoch's rows have no order, so the job settles conflicts by a fixed rule: a link beats an unlink, `true` beats
`false`, and the greatest limit wins. With manual epochs the sender chooses the epochs. On a timer it does not, and an
unlink or a clearing that followed an acknowledgement within the second was lost, 20 times of 20.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Give the job the ledger's order of batches | Nothing waits. But links go straight into the rings as sums, so every batch after an epoch's first unlink would be exchanged a second time, with its place, and kept until the close. The chain leaves the order of commits out on purpose, and a salvage cannot put a resent batch back in its place. Promise 3 and the checker would need that order in each acknowledgement. |
| Acknowledge at once, into the next epoch | A link that follows must then go there too, so steady unlinks would push all links up to 20 epochs ahead. |
| Close the open epoch at once | A loop of links and unlinks would close hundreds of epochs a second. Batch ids, sessions and look-ups are kept by numbers of epochs, so they would last a second or two. |
| Hold every batch that can lose | Each such batch waits, even on an idle cluster, and a timer of an hour holds it for an hour. |
| **Hold it only if the open epoch may have a row that beats it** | Chosen. The timer could have given the same result, so no format changes, and old logs replay as they did. |

The job gives each row a rank, with `Job::precedence`. The ledger knows a batch's input but not its ranks, so a node
remembers those of the batches that it has read, by the hash of their contents. Without that, each clearing of a flag
would hold up the next. The node confirms the open epoch with a majority, since another node may just have acknowledged
the rival.

The other direction needs nothing. A link that follows an unlink's acknowledgement is in the same epoch or a later one,
and wins in both.

The Kafka connector is not exempt, though it orders its own topics. Its unlinks must also beat links that came by HTTP.

## Many batches

Beside steady links every epoch has a rival, so a sender gets one window of batches into each. That would be 512,000
rows a second for `load`, and 64,000 for a Python table, which sends its pieces in turn. But a file need beat only what
was acknowledged before it was begun. So these name the epoch that was open then, in `Tidewater-Begun`, and wait for
that close alone. It is a header because nodes of the release before refuse an unknown parameter.

These are single runs on three nodes and four shared cores, with the default timer. The builds had different profiles,
so only the large differences mean anything. Figures are rows a second.

| Unlinks | Before, idle | After, idle | Before, beside links | After, beside links |
|---|--:|--:|--:|--:|
| One row at a time | 102 | 153 | 42 | **1.4** |
| One row each from 32 threads | 328 | 635 | 422 | **33** |
| A Python table of 4M | 1.5M | 1.6M | 1.3M | 1.4M |
| `load` of 4M, until announced | 0.9M | 0.7M | 0.7M | 0.6M |

Flags were cleared one at a time at 120 to 170 a second in all four cases.

**The cost is in bold.** A sender that waits for each small batch of unlinks gets one into each epoch. Only an order
within the epoch would remove that. Keyed rows have one, in their versions, and never wait.

## After a restore or salvage

A resent batch is held like any other, so resending in the old order is enough on a timer. A salvage already insisted on
manual epochs if a closed epoch had lost a batch whose place matters. It now does so for the open epoch too, if a kept
batch came after the lost one. Otherwise a resent unlink would be held past the link that had followed it.
