# A revoked token's waiting reads stayed open

**Fixed.**

An independent test of the operator's tools resumed 4,000 subscriptions after an epoch that was far ahead. They outlived
their token, and a node of 384 MiB refused input for good.

**Cause.** A token was checked only when its request made progress.

**Fix.** A read is checked every second that it waits, for its handler or for its client. Connections also
[follow the budget](unsent-replies-were-not-counted.md).

**Tests.** `test_a_revocation_ends_a_read_that_waits_for_an_epoch` and
`test_a_revocation_ends_a_read_that_waits_for_its_client`.

**Cost.** A timer for each connection, and one for each read that waits.
