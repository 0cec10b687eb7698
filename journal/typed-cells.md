# Typed cells, and feeds that no payer can stop

**Clients and operators.** A comparison is made by value or refused, and a running feed skips a bad id where a load
refuses it.

## The problem

Independent tests found some thirty ways in which a cell was misread while success was reported, or in which a payer's
text stopped a feed. Most came from a fallback: to text, to a null, or to the first line.

## Comparisons

SQL reads a quoted text as its column's type, and CSV has no types.

- **Guess each cell's type.** `'00'` would then equal `0` in a column of codes.
- **Refuse every quoted number.** That refuses `mcc = '5411'`, which has one answer under any type.
- **Refuse only where the type would matter.** Chosen. An order with a quoted number is refused when the condition is
  parsed, so that it cannot stop a feed weeks later. `TEXT '…'` is the way on, as in PostgreSQL and DuckDB.

The same test is used for `\N` in CSV: the row is refused only if the condition's answer depends on it.

## Bad ids

- **Skip them everywhere.** A frame whose ids had become floats would lose every link, and succeed.
- **Skip them once a producer has sent a good batch.** The same frame would be refused on Monday and lost on Tuesday.
- **Refuse them where a caller gets the error, and skip them in the connector after its first batch.** Chosen. A live
  sender asks for the same with `skip_bad_ids`. Both count them for an alarm.

## Marks of deletion

- **Judge only names, everywhere.** This refuses every table whose `_fivetran_deleted` is all false, and misses
  `action = delete`.
- **Judge values only under names that a program fills.** Chosen for events and for the connector. Plain rows in files
  and batches are still judged in every column, since a deletion that is added as a link is costly, and a caller is
  there to give `ignore`.
- A running feed of events stops only for a name, and only for an outermost one, since a nested object may be a map
  whose keys people choose.

## Old rounds

The connector sends a round again after a crash or a restore, and must make the same batch. So a round of progress
format 6 or less is read by `Edition::First`, which keeps the old comparisons in `sql/first.rs`. A batch over HTTP has
no edition. If its mapping now means something else, a resend across the upgrade gets `409`, and nothing is applied
twice.

## Keys in Python

Python still joins a key's parts itself, and a node checks each part. Having a node make the keys would need a new
parameter that release 0.6 ignores, so a new client could not feed an old cluster. One test holds both to the same text.
