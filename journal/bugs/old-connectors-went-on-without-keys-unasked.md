# Old connectors went on without keys unasked

**Partly fixed.**

**How it showed.** A review of the known issues found that every Debezium connector of release 0.5 could miscount by
default. It printed one note at its start, and went on.

**Cause.** Without keys, a parallel, skipped or expired snapshot
[cannot be told from a sound topic](../moving-a-connector-to-keys.md#what-has-no-fix). A new connector had to be given
`--no-keys` for that risk, and an old one did not.

**Fix.** Both need it now. An old connector stops at its start, and names `--no-keys` and `--move-to-keys`.

**What is left.** With `--no-keys` it can miscount as before.

**Cost.** Such a connector needs one more option before the upgrade. Release 0.6 takes it too.

**Test.** `test_a_connector_that_has_sent_signed_rows_goes_on_with_them_only_if_told`.
