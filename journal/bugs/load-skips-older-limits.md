# Loading older limits again did nothing, with exit 0

**Fixed.**

**How it showed.** A trial as a fraud team rolled back to yesterday's limits. `load` said that they were loaded already,
and today's stayed. A file with one line edited was refused as an overlap.

**The cause.** A file is applied once, so that a failed load can be run again. That looks just like a rollback.

**The fix.** When `load` skips a file of settings, it compares the job's output with it, and fails if they differ.
Applying the file again was rejected: a retry would then flag accounts that an analyst has cleared since. Settings are
no longer checked for overlap, since one that is applied twice is set once.

**Tests.** `test_an_older_file_of_settings_is_not_skipped_in_silence`.
