# A keyed load could leave an old link, or remove a whole source

**Fixed.**

**How it showed.** An independent test loaded a source with `--key p,q` and then with `--key q,p`. The changed row was a
new key, and its old link stayed. It also gave `--replace` a file with only a header, as a failed export leaves, and
every key went.

**Cause.** Nothing remembered what a source's keys are made of, and no rows counted as a whole table.

**Fix.** A bookmark holds the key's names, and only `--replace` may change them. `--replace` needs a row. Python does
the same.

The test also expected `b,a` to delete `a,b` under `--key from,to`. They stay two keys, and the manual says so: a table
may have both rows, and deleting one must not unlink the other.

**Tests.** `test_a_source_takes_another_key_only_with_replace` and
`test_replace_removes_the_other_keys_of_its_own_source_only`.
