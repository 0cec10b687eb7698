# Costly rows that arrive together are each priced without the others

**Fixed,** as is [its sibling with other inputs](flag-is-taken-at-once-with-a-costly-row.md).

**Found by** reading [the reserves](../reserving-for-the-stages.md).

**How it showed.** In a story, three rows of which only one fitted were all acknowledged, by three nodes or by one.

**Cause.** A batch carries the room that its node saw, and the ledger holds it to that. But room is counted in bytes,
and a row of `ignored` has nine. Nor did the room allow for what other batches of sightings reserve. And a limit that
had been acknowledged was not priced until it had reached the workers.

**Fix.** Unless memory is plentiful, a batch of `ignored` or `hub_limits` takes a *turn*, and the ledger refuses it if
another has taken that turn. It is also refused while a limit is on its way to the workers. Any batch's room assumes
that others reserve as much for each byte as it does, up to 64 bytes.

**Argued only.** Leaving such a row no room for any other bytes needs no new format. But under steady input it would
never commit.

**Cost.** Of several such batches that are sent at once, all but one get `429`. Turns need ledger format 17, so there
are none until an upgrade has finished.

**Test.** `reworking_rows_that_fit_only_one_at_a_time_are_not_taken_at_once`,
`no_more_batches_that_reserve_are_taken_at_once_than_in_turn` and
`the_price_is_unknown_while_an_acknowledged_limit_is_on_its_way`.
