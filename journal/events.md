# Reading a team's events as they are

**Clients and operators.** One mapping in Rust turns events into sightings, in `load` and in the nodes. Columns, and not
row groups, share the reading of Parquet.

## The problem

In a trial as a fraud team, no warehouse file loaded as it was. `load` made one link from a row, and refused folders,
`s3://`, UUIDs, nulls and ids without a kind. Everything had to be rewritten in DuckDB first.

## Where the mapping runs

- **A copy in Python.** It would drift from the one in Rust, and would need a second parser of SQL.
- **A compiled extension, or calling the program.** The client installs with no compiler, and is often used without the
  program.
- **In the node, for any batch.** Chosen. HTTP gets it too. The log holds only the sightings, so no format changed, and
  a replay never maps or parses.

`load` calls the same code itself, and sends sightings. Its checking pass must read every row anyway, and wide rows
would cost the nodes time and traffic.

## Conditions

`sqlparser` reads them, as it will the views. Only a screened set of tokens reaches it, and every word but nine is
quoted. So a column may be called `from` or `user`, and none of the parser's rarer constructs can be reached from a
request.

A cell is read as the type of the literal that it meets. Guessing a type for each column of CSV was rejected, since the
answer would depend on the other rows. For the same reason an empty text is null in every format: CSV cannot tell the
two apart.

## Speed

The aim was 2M events a second from Parquet on 8 cores. The data was 2M generated payments of 12 columns, in 220 MB that
DuckDB wrote, with UUIDs as ids. The mapping had four links and a condition, and gave 7.0M sightings. These are single
runs on a machine with over twice as much work as cores, so CPU time says more than the clock.

| Step | CPU time for each event | By the clock |
|---|--:|--:|
| A dry run of 91 Parquet files | 3.1 µs | 1.8 s |
| The same events in one file | 2.7 µs | 1.9 s |
| 300,000 of them as CSV | 5.6 µs | 0.7 s |
| 300,000 of them as JSON | 7.7 µs | 0.7 s |
| Both passes of a load, into one node of 4 cores | 5.1 µs | 21.6 s |

So 8 free cores would read and map about 2.7M events a second, but **the load as a whole ran at 93,000.** The job sets
that pace: its 4 cores took 325,000 sightings a second. `load` used 340 MB.

A row group can be of any size, and its sightings are larger than it is. To map eight at once and still send them in
order would need gigabytes. So each column has a reader of its own, which decodes 65,536 rows while the others do, and
threads then map 4,096 rows each. Decompression is only 2% of the profile. Most is the checking of ids.

One request at a time, a node mapped and checked these events a second. Each is the best of three, on 100,000 events
with two links, in the dev profile on the same busy machine: 490,000 from CSV, 260,000 from JSON, 720,000 from a table
in Python, and 39,000 from Python's dicts, whose encoding is the cost.

### A whole load, on 8 quiet cores

`load` and one node of 8 workers shared 8 cores of an idle machine, with the 91 files and limits of 5 to 20. The two
programs ran alternately, three times each with the default timer, and once each with manual epochs.

| | Before | After |
|---|--:|--:|
| By the clock, with the timer | 14.3 to 17.0 s | 12.3 to 14.3 s |
| By the clock, with manual epochs | 12.5 s | 8.5 s |
| CPU time of `load` | 8.9 to 11.7 s | 7.9 to 9.1 s |
| CPU time of the node | 56 to 74 s | 54 to 59 s |

**That is 140,000 to 235,000 events a second, and misses the aim of 2M.** The node's CPU time alone is 7 s of 8 cores.
Seven tenths of it is the workers', and reading the batches is 8%. By itself, `load` would reach about 2M.

- **Files now follow each other without a pause.** Each used to be read, sent, acknowledged and recorded before the next
  was opened, and the node then used half of its cores. The bookmarks of 32 files are also written side by side. On a
  busy machine, these two took a load of 91 tiny files from 6.0 s to 2.1 s, in each of three runs.
- **The second pass checks no row,** since its batches must have the hashes of the first pass's. With room reserved for
  a chunk's rows, that is the saving in CPU time.
- **Sending only each pair's latest sighting** was the first guess, since only a third are of distinct pairs. A file of
  just those took the node 56 s of CPU time in place of 77 to 80, on a busy machine. A new pair is what costs. That gain
  would need memory for every pair, and would make a file's batches depend on the other files, so it was left.
- **With the timer, each slice waits for a close,** which is most of the gap to manual epochs. `load` could close the
  epoch itself if its token may. That was not tried.
- **One epoch for everything** took 35 and 48 s, for most of which the node and `load` were both idle. The cause was not
  found.

## JSON

`arrow-json` needs a schema. Inferring one takes another pass, and makes floats of a column that mixes large whole
numbers with any fraction. So `serde_json` splits each object into raw values, and threads take runs of lines.

Each line names its own fields, and working out from a name whether its field could mark a deletion was about a quarter
of the profile. A reader now remembers that for up to 512 names. A load of 300,000 events took 2.8 and 2.9 s of CPU
time, in place of 3.7 s twice.

## S3

Each object is copied to a temporary file once for each pass, and then read as any file is. So every check of a local
file holds, and the disk needs room only for the objects in hand. Ranged reads of just the wanted columns would move
fewer bytes, but most text columns must be [judged](meaning.md) anyway.

## The dry run's memory

The estimate was 400 bytes for each pair, and 310 for each id besides its own. Those came from the first two loads
below, each run once on a node that took 80 MiB when empty. The third is a check.

| Load | Pairs | Ids | Estimated | Taken at its end |
|---|--:|--:|--:|--:|
| Dense | 2.0M | 40,000 | 780 MiB | 770 MiB |
| Sparse | 1.0M | 2.0M | 1,050 MiB | 1,050 MiB |
| The payments | 2.4M | 1.9M | 1,520 MiB | 1,560 MiB |

With ghosts those prices were up to 15% too low, so they are now 440 and 380. Each load below ran once, on one node with
8 workers, and the 110 MiB of the empty node are left out. The estimate is up to 44% too high if most ids are in large
rings. A sample of pairs cannot tell that, and to err on that side is the safer.

| Load | Pairs | Ids | Old estimate, MiB | New estimate | Taken at its end |
|---|--:|--:|--:|--:|--:|
| Dense | 2.0M | 40,000 | 771 | 850 | 851 |
| Sparse | 1.0M | 2.0M | 1,005 | 1,177 | 1,180 |
| Households of up to six | 1.5M | 1.7M | 1,093 | 1,265 | 1,219 |
| Random, with busy devices | 2.4M | 1.8M | 1,485 | 1,700 | 1,225 |
| 14,000 merchants | 2.0M | 2.0M | 1,384 | 1,592 | 1,109 |

The payments could have needed 3.7 GiB after a failure, and input stops at three quarters of the budget. So the advice
is a budget of three times the estimate.

## From Kafka

The connector maps events itself, with the same code, and each round in its progress log holds the mapping. So a round
that is sent again gives the same rows, whatever the options are by then.

Producers leave out the fields that are null, so a misspelt name looks like a missing id. `load` refuses a field that no
line has, but a topic has no end.

- **Stop at each record that lacks a field.** The first guest without a card would stop production.
- **Only count.** The events would be used up by the time that somebody read the counts.
- **Require each field in the first batch that a mapping reads.** Chosen. It stops while its operator is watching, and
  before any event is used up. The progress log notes that the mapping fits, so no restart asks again.

`--start-at` cannot be only an offset for each partition, since producers' timestamps are out of order. So the time is
kept in the log, and a later record with an earlier timestamp is left out and reported. A partition must still hold a
record from before that time, or have lost none, since nothing else shows that the first wanted ones have not expired.
That record also gives the first round its fingerprint, which the offset before may lack if it ends a transaction.
