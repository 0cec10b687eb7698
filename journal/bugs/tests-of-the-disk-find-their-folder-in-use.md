# The disk's tests now and then found their own folder in use

**Fixed.**

**How it showed.** `the_last_write_to_the_log_is_made_again_if_its_record_is_gone` failed in one of twelve runs of the
disk's tests, with "another node is using the data folder".

**The cause.** The [tests under a quota](quota-stops-a-large-log.md) start other processes. Until such a child has
started, it has a copy of every file that is open, and so of the other tests' locks. A folder's lock was only ever
closed, and lasts until its last copy is.

**The fix.** The lock is given up before it is closed, by the node and by the commands that work on a stopped one's
folder. Of runs of just those tests that start a child or open a folder again, 53 in 96 had failed. Now none in 192 did.

**The test** is `a_folder_that_is_closed_is_free_though_a_child_process_has_a_copy_of_its_lock`. No other test has
changed, and the fix costs nothing.
