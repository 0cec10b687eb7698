# One lagging schema registry stopped the Kafka connector

**Fixed.**

**How it showed.** An independent test of the Kafka connector gave two registries, of which the first lacked a schema.
The connector offered to drop the valid record.

**Cause.** The first 404 decided.

**Fix.** A schema is missing only if every registry says so.

**Test.** `test_a_schema_that_one_registry_lacks_is_taken_from_another`.
