# One node's hung reading threads hold up every look-up

**Open.**

**How it showed.** An independent test of the core froze only the `reads` threads of one node of three. Look-ups on all
nodes went unanswered for up to a minute at a stretch. Announcements went on.

**Cause.** Checkups test the workers, and only while an epoch is overdue. Nothing judges a node by its answers.

**Not tried.** A quick question that runs for long could cost the node its workers. But a job's own look-up may take any
time, so a reader could then cause recoveries. The tester knew of no ordinary fault that hangs only these threads.

**Test.** `known_bug_a_member_whose_reading_threads_hang_holds_up_every_nodes_look_ups`.
