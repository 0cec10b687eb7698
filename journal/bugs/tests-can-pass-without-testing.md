# Three tests could pass without reaching their case

**Partly fixed.**

- The fuzzer of HTTP requests took silence for a pass, so a request that hung its handler went unseen. One whose length,
  end of head and body are intact must now be answered. The others may be unfinished, and still get only 20 ms. A `5xx`
  is now noticed in a reply over HTTP/1.0 too.
- The test of look-ups in a backlog accepted a backlog of any length, even none, if its stall ended early. It now
  [makes sure](test-of-a-backlog-fails-on-slow-disks.md) that all 60 epochs were held back.
- The test of a restart on slow disks never looked at the clock. It now asserts the 30 s, and takes 12 to 13 s.

The auditor of the tests on real processes prints the seed by which it picks nodes, and takes one in `FUZZ_SEED`.

The test of a slow network and the checker's `full-disk` still only print a line when they lack the privileges that they
need. To fail instead would stop the test command for every contributor who is not root.
