# Judging what a row means

**Clients and operators.** One function judges each cell by itself, for every reader, and the user can vouch for a word
or a column.

## The problem

Valid rows gave wrong rings: [deleted ones were applied](bugs/deleted-rows-are-applied.md), and
[missing values joined strangers](bugs/missing-values-join-strangers.md). Three earlier fixes had each lengthened a list
in `load`, which HTTP, Python and the connector never consulted.

## Options

None was timed. They were compared on the 20 marks in `meaning.rs`'s tests, and on ordinary tables of payments.

- **Refuse every unread column until it is named.** This needs no words, and misses nothing. But it refuses nearly every
  real table, so users would write `--ignore '*'` without reading, and documented programs would break.
- **Refuse by a column's name.** It refuses tables whose `_fivetran_deleted` is all false, and misses `rowkind` and
  `event`.
- **Judge a column by all its values,** as `load` did. One unknown word turns that off, and the verdict on a stream
  would depend on where its batches end.
- **Judge each cell, by its word and the stem of its column's name.** Chosen. Tools add prefixes, but keep the stem. A
  live row always passes, so a refusal shows a row that really is marked.

Ids are judged by their letters alone, so `(null)`, `<NA>` and `#N/A` need no entry of their own. `unknown` and `0`
pass, since people and not tools write those. `hubs` finds them.

[Typed cells](typed-cells.md) narrowed this for events and feeds, whose text people type.

The last option still knows only English. A column `geloescht` passes with a note. `load` keeps its older check of whole
columns for another question: whether a column stands in for a missing `delta` or `value`.

## Where it runs

A node judges when it reads a batch, and logs only the job's records. So old logs replay as before. A batch whose id has
been applied is not judged again.

Python has no copy of the rules. It sends its unread columns to `/check`, cut to 40 characters, and then the batch
without them. Sending them in the batch would save a round trip, but would move the cuts of a large table, whose pieces
an older client may have begun to send.

`Input::check` stays unjudged and takes no number for text, because the connector uses it to tell an input's types, and
to read its old rounds as it first did.
