# A kill during a node's very first start raised an alarm about a quarantined copy

**Fixed.**

**How it showed.** `status` warned of a copy that held nothing, until an operator deleted it.

**The cause.** The log's witness and its draft are made before the log has its name. The next start found the log
missing from a folder that was not empty, and kept that folder.

**The fix.** With no fragments, and only those files, there is nothing to keep.

**The test** is `a_kill_during_the_very_first_start_raises_no_alarm`, in the server's `disk/tests/log.rs`.

**The cost.** A node that has no fragments and whose log is deleted now rejoins as an empty folder does, with no alarm.
