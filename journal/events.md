# Reading a team's events as they are

**Clients and operators.** One mapping in Rust turns events into sightings, in `load` and in the nodes. Columns, and not row groups, share the reading of Parquet.

## The problem

In a trial as a fraud team, no warehouse file loaded as it was. `load` made one link from a row, and refused folders, `s3://`, UUIDs, nulls and ids without a kind. Everything had to be rewritten in DuckDB first.

## Where the mapping runs

- **A copy in Python.** It would drift from the one in Rust, and would need a second parser of SQL.
- **A compiled extension, or calling the program.** The client installs with no compiler, and is often used without the program.
- **In the node, for any batch.** Chosen. HTTP gets it too. The log holds only the sightings, so no format changed, and a replay never maps or parses.

`load` calls the same code itself, and sends sightings. Its checking pass must read every row anyway, and wide rows would cost the nodes time and traffic.

## Conditions

`sqlparser` reads them, as it will the views. Only a screened set of tokens reaches it, and every word but nine is quoted. So a column may be called `from` or `user`, and none of the parser's rarer constructs can be reached from a request.

A cell is read as the type of the literal that it meets. Guessing a type for each column of CSV was rejected, since the answer would depend on the other rows. For the same reason an empty text is null in every format: CSV cannot tell the two apart.

## Speed

SPEED

## JSON

`arrow-json` needs a schema. Inferring one takes another pass, and makes floats of a column that mixes large whole numbers with any fraction. So `serde_json` splits each object into raw values, and threads take runs of lines.

## S3

Each object is copied to a temporary file once for each pass, and then read as any file is. So every check of a local file holds, and the disk needs room only for the objects in hand. Ranged reads of just the wanted columns would move fewer bytes, but most text columns must be [judged](meaning.md) anyway.

## The dry run's memory

MEMORY
