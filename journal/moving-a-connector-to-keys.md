# Moving a connector to keys

**The real machine.** A connector that has sent signed rows switches to keyed rows in place, and epochs say `loading`
until the operator has taken a snapshot and cleared the old sums.

## The problem

Every Debezium connector of release 0.5 adds and takes back signed links. Its sums are wrong for good after a parallel,
skipped or expired snapshot. The only way to keys was a new cluster, since the cluster cannot tell which part of a
pair's sum is whose.

## Options

These were decided by what can go wrong. Only the last was built.

| Option | Why not |
|---|---|
| Read the topic again, sending each event as a keyed row and as its opposite | It needs the whole topic, and every old repeat. |
| Take back an event's old row only if its key has no keyed row yet | It needs a copy of the keys in the connector, or a new kind of row. |
| Take a snapshot into keyed rows, and send `-1` for each of its rows | This was the plan, and a wrong guess. A blocking snapshot reads the table later than the place at which the stream paused, and the changes in between follow it. So on a busy table the sums never equal the snapshot. It would also keep every old miscount. |
| A second connector with a new name, from the earliest record | Deleted links come back while it reads the history, and the topic of alerts changes. |
| The connector unlinks each pair that it sees | It would clear other senders' shares unasked, and miss the pairs that a miscount has left. |
| **Switch in place, say `loading`, and let the operator unlink an export** | Chosen. |

A round holds `keyed_from`, the first batch that goes to `keyed_links`, so a restored cluster gets each old batch in its
old input. The bookmark is set before that batch, also when it is sent again. The switch waits for the first records
that can be read with keys, since a table with a `delta` would otherwise be stuck.

The cost is two steps by the operator, and removed links that stay until the second. A table that shares pairs with
another sender still needs a new cluster.

`real_debezium.py` moves a connector while PostgreSQL and MySQL change and Debezium repeats itself. It was run with
Debezium 3.7.1, and with the program of release 0.5 as the first connector.

## Deleting the guesswork

A study had expected keys to replace about 1,000 lines of the connector and 600 of `load`. Both deletions were written,
and both were dropped.

| Patch in `experiments/` | Its rule | Why it lost |
|---|---|---|
| `unkeyed-events-never-repeat.patch` | Without keys, events need exactly-once delivery and `--never-repeats`. It passed the crate's tests. | Flags, ignored accounts, limits, unlinks and outboxes have no keyed input. Their repeats are recognized today, and all these connectors would have stopped for no gain. |
| `one-load-for-each-tag.patch` | A tag names one set of files, and a later load of links needs its own. It was never compiled. | Every daily script would have stopped. Its owner would have added a tag, and lost the checks that refuse a copy. |

The checks mostly refuse, so to delete one adds wrong answers unless a wider refusal takes its place. They can go once
every input has versions.

## What has no fix

Each of these inputs is byte for byte a valid one that must give the other answer.

| Known issue | The valid input that it equals |
|---|---|
| A skipped truncation, or a default for a null | The same table with no truncation, or with that value. Kafka Connect shows today's settings, and not those of the topic's past. |
| Without keys, a parallel, skipped or expired snapshot | A table whose earlier rows were loaded from files, or that made the change after its snapshot. |
| Without keys, two rows with one key | One row, and its repeat after a crash. |
| A flattened update with no schema, header or key | A producer's second link. |
| A snapshot of no rows, or of one that is marked only `first` | No snapshot, or one that is still running. |
| A MySQL transaction that comes again at other offsets | The same transaction making those changes twice. |
| A small extract of a loaded file | A day's changes that remove a pair once more. |
| Two overlapping exports of bare, repeated pairs | Two parts of one table. |
| A sorted copy of a file that release 0.3 loaded | A new file. That release stored no sample of its rows. |
| A mark of deletion in another language | Any other column that is ignored. `load` and Python name those. |
