# A copy of a keyed source took loads that did nothing

**Fixed.**

**How it showed.** Independent tests of the clients and of the operator's tools moved a source without versions by
`export` and `load`. The new cluster took `--version`, said that the rows were saved, and kept the old links.

**Cause.** A source's era and its key's columns are bookmarks, which no export carried. So another key passed too, and a
loader whose clock had once been ahead left an era that later loads lost to.

**Fix.** The export `keyed_horizons` has those bookmarks, as horizons of version 0, and `load` sets them again. Python
reads the same bookmarks. An export that release 0.6 wrote has none, so export again after the upgrade.

**Tests.** `test_a_copy_of_a_keyed_source_knows_its_versions_and_its_keys_columns`.
