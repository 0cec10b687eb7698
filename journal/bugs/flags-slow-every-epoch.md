# Every epoch takes time for each flagged account

**Open.**

**How it showed.** An independent test of the core flagged 2 million accounts. An empty epoch then took 0.9 s of CPU,
where it had taken 0.01. Release 0.5 does the same.

**Cause.** `Watch::work` walks all flagged accounts in each epoch, and tells each one's holder, whether or not anything
has changed.

**A fix to try.** Keep the flagged accounts by ring, and visit only those of the rings that the epoch has changed.

**Test.** `flags_slow_every_epoch.py`.
