# Links and unlinks in one batch

**The real machine.** One connector merges the partitions of all related topics, and sends their rows as one batch.

## The problem

Each topic had a connector, and each read the other's topic ahead, wrote down what it had seen, and waited for the
other's batches. That took over 1,100 lines, and
[unlinks still passed links](bugs/kafka-unlinks-passed-the-links-between-them.md).

## Options

These were decided by what can go wrong. Only the last was built.

| Option | Why not |
|---|---|
| One connector that sends a batch for each run of links or of unlinks | Every state is true, but each unlink costs two rounds, and one whose pair is new costs an epoch. |
| Pin both batches to one later epoch | A crash or a refusal between them leaves one alone. |
| Let an unlink pass links only if they share no account | Each account then has a degree that it once had, but two hubs can be under their limits together who never were. A busy account takes strict turns. |
| Ask the cluster whether an unlink frees a hub | Another special case, which needs the right to read, and waits for an announcement in each round. |
| Keyed rows, with the pair for a key | They do not clear a sum that came from a file or over HTTP. |
| A command in the ledger for several batches | A new stored format, and every reader of batches would have to know it. |
| **An input that takes the rows of all three** | Chosen. It is `pair_changes`, and each row becomes the fact that its own input gives. |

The merge of partitions already ended each batch at a state that the topic had been in. It now gets the queues of
several topics. A batch leaves out the links that its own later unlinks would clear, since an epoch applies unlinks
first.

A batch with an unlink waits for a close only if the connector has linked that pair in the open epoch. The node would
hold every such batch, so the connector tells it which epoch was open when the records were found. A backlog then waits
once.

## Taking a topic over

The connector of the links keeps its name and its log. A round says from which batch on the input is `pair_changes`,
since batch ids belong to an input.

The other connector's last round is often written and not sent, because it is waiting for a close. Asking whether it was
applied would race with a copy that is still running. So its next ids are sent with no rows. If the cluster takes that,
the round was never applied, and now never can be. Unlinks that had run ahead need no care: the links that they passed
are late, and are left out as any late link is.

The released connectors were run in pairs under a stream of links and unlinks, and replaced in mid-stream, three times.
In one run the connector of unlinks was left running. The sums ended right each time.

## The cost

- A cluster that is restored to before the takeover cannot be sent the old batches in their order. The connector stops.
- While pairs keep being linked and unlinked within one epoch, an epoch takes one batch of all rows. Before, it took one
  of unlinks and any number of links.
- A JSON record took 5.3 µs of the connector's CPU with `--also`, and 3.6 without. Those are single runs of 200,000
  records, in a build with assertions, on a very busy machine, with the connector's start.
- A row of `pair_changes` is reserved for as a link, a sighting and an unlink at once.
