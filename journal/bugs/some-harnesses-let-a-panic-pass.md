# Some harnesses let a panic pass

**Fixed.**

**Found by** the second reader of the [weakened tests](../weakened-tests.md), by reading.

**Cause.** A cluster recovers from a panic, so a test that checks only answers can miss it. These did not look:

| Harness | What it now checks |
|---|---|
| The tests of commands and of the examples | The nodes' logs. |
| The cluster's stories, and tests whose nodes are threads | Every panic outside the tests' own files, even if it is caught. |
| The acceptance tests | Also the logs of `tidewater.local` in a test's folder, and errors that a test collects itself. |
| Four harnesses of the reproductions | The nodes' logs, and the commands' output. |
| The checker | The commands' logs, beside the nodes'. |

A reproduction that crashed after printing anything also counted as showing its open bug. It now says that it could not
reach its case.

**Tests.** We planted a panic in a story, in three acceptance tests and under each harness of the reproductions, and all
failed. No existing test that we ran had hidden one.

**Not covered.** A few Kafka tests discard their connector's errors, or never read them. A panic fails those only by
stopping the connector.
