# Two `add-node`s at once dropped a node from `cluster.toml`

**Fixed.**

**How it showed.** One command waited for its node to start while another added a second. The first then saved the file
as it had read it, and the second node could not be restarted with it.

**Fix.** `add-node` and `remove-node` change the file only while they hold a lock on its folder, and read it afresh
under that lock. They do not hold it while they wait for the change, so another command can still add to it or call it
off.

**Test.** `a_command_that_waits_keeps_what_was_written_to_the_configuration_meanwhile`, with a second command and an
edit by hand.

**Cost.** The folder must be on a file system that has locks. An editor takes none, so an edit that is saved during
`add-node`'s first request can still be lost.
