# Avro schemas that Java writes stopped the connector

**Fixed.**

**How it showed.** An independent test of the connector used a namespace with a hyphen, a field `größe`, a null `doc`
and the like. No option read their records.

**Cause.** The library checks names, which a reader has no need to do.

**Fix.** It is given escaped names, and no documentation or aliases. Its validators are global, and so could not have
kept the rules of older rounds.

**Tests.** `a_schema_is_read_though_only_java_takes_its_names`.
