# `load` linked other accounts if an Arrow stream was big-endian

**Fixed.**

**How it showed.** An independent test of a fraud team's daily work found it. None of 50 links was right.

**The cause.** The library checks a file's byte order, but not a stream's.

**The fix.** `load` checks the first message, as a node does.

**Tests.** `test_a_big_endian_stream_is_refused`.
