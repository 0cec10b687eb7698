# Removals were added if the field named for `delta` was absent

**Fixed.**

**How it showed.** An independent test of inputs gave `--columns delta=…` a field that the table lacked. Each removal in
that outbox added its link again.

**Cause.** A table's row without `delta` counts once, even when the user had named that column.

**Fix.** A field that was named and is absent stops the connector.

**Test.** `a_delta_that_was_named_has_no_default`.
