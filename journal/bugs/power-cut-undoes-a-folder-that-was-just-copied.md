# A power cut undid a folder that had just been copied

**Fixed.**

**How it showed.** Data folders were moved with `cp`, as the runbook says. The nodes became ready and acknowledged a
batch, and the power was cut before the kernel had written the copies out. Each `owner` file was then empty, so every
node quarantined its sound log, and the cluster was gone.

**The cause.** A node synced what it wrote, and the log that it found, but no other file that it found.

**The fix.** Opening a folder that is claimed already syncs `owner`, every file of fragments, and the folders that hold
them, up to the root.

**The test** is `nor_any_of_a_folder_that_was_copied_without_a_sync_once_its_node_is_ready`, in `durable_files.rs`.

**The cost.** One sync for each file of fragments at every start. After a copy, the start waits for all of it to be
written out.

**What lost.** Syncing the whole file system, which would wait for other programs' writes too.
