# Python took a local time for UTC

**Fixed.**

**How it showed.** In Los Angeles, a sighting until `datetime.now()` plus an hour was acknowledged, and linked nothing.

**The cause.** A time with no zone is local to Python, and UTC to a node.

**The fix.** The client refuses such a time, in rows, tables and `close`, unless the machine's zone is UTC. There both
readings agree, so programs that were right keep working. Taking it for local time would misread the many frames that
hold UTC with no zone.

**Tests.** `test_python_takes_no_local_time_for_utc`.
