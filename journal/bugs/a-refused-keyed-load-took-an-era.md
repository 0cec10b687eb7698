# A refused `load --key` barred versions from its source

**Fixed.**

**How it showed.** An independent test of the clients gave a bad `--at`. No row was sent, but the source refused
`--version` from then on.

**Cause.** The era and the key's columns were written before the last checks.

**Fix.** All checks come first, and write nothing.

**Tests.** `test_a_refused_keyed_load_leaves_its_source_as_it_was`.
