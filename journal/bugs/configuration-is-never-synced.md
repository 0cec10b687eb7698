# The configuration, keys and `salvage.json` are never synced

**Fixed.**

`strace` showed `init`, `add-node` and `salvage` report success with their files still in the page cache. A power cut
could leave an empty key beside acknowledged data, or take back `committed`.

**Cause.** Each wrote its files in its own way, and none synced.

**Fix.** One module, `durable`, writes every such file: a draft, a sync, a rename, and a sync of the folder. It also
syncs the parent of each folder that it makes, data folders included. `salvage` now saves its report before any new
folder gets its name, so there is never a salvaged cluster without one.

**Test.** `a_power_cut_takes_back_nothing_that_init_add_node_or_salvage_wrote` preloads a library that notes what each
sync covered, and checks every file and name against that. It cuts no power.

**Cost.** Two syncs for each file, so four for each node in `init --hosts`.
