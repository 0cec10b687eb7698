# `load` read the uncommitted parts of a Databricks folder

**Fixed.**

**How it showed.** A new user's test made a folder by hand, with `_started_222` and a part, but no `_committed_222`. The
part was loaded.

**Cause.** The markers were passed over, as all names with an underscore are.

**Fix.** A part is refused if its job has a marker and has not listed it as added, or if any job lists it as removed. It
is not skipped, since we know the layout only from descriptions, and have not tried Databricks itself.

**Tests.** `test_parts_that_databricks_has_not_committed_or_has_replaced_are_refused`.
