# A node aborted if the system refused it one more thread

**Fixed.**

**How it showed.** In the search for [another bug](two-nodes-had-no-majority-without-a-fault.md), `pthread_create`
was made to fail for some seconds, as it does at a container's limit on tasks. The first batch of over 16 KiB aborted
the node that took it. In a cluster of two, the other then had no majority. Nothing was lost.

**Cause.** Such a batch is parsed on one of Tokio's spare threads, which start on demand and end when idle. With none
running and none to be had, Tokio panics, and a panic outside the job's code ends the process. The feed, `/v1/dataflow`
and the look-up of a peer's name used those threads too.

**Fix.** All go through `on_spare_thread`, which makes that an error. A request gets `503`, and a call to a peer is made
again later. The work is handed over only once a thread is sure, since Tokio keeps the task that it could not start,
and that would hold its turn.

**Tests.** `work_that_gets_no_thread_is_turned_away_and_gives_its_turn_back` and
`a_call_by_name_merely_fails_while_no_thread_can_be_started`.

**Cost.** One more channel for each such task. Each refusal still logs Tokio's panic.
