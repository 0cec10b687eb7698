# One node's hung reading threads hold up every look-up

**Partly fixed.**

**How it showed.** An independent test of the core froze only the `reads` threads of one node of three. Look-ups on all
nodes went unanswered for up to a minute at a stretch. Announcements went on.

**Cause.** Checkups test the workers, and only while an epoch is overdue. Nothing judges a node by its answers.

**Fix.** A node watches its two pools of reading threads. If tasks have waited for 2 to 4 s while some threads had none
and took none, those have hung, and as many new ones are started. A long look-up cannot cause that, and no workers move.

**Cost.** Two threads that wake every 2 s.

**What is left.** A thread that hangs in the middle of an answer keeps that answer's turn. If it has a worker's lock,
epochs stall too, and a checkup finds the node. Otherwise it looks like a job's own look-up, which may take any time. To
move workers for that would let a reader cause recoveries, so it was not tried.

**Tests.** `frozen_reading_threads_hold_up_every_look_up.py`, and for what is left
`known_bug_a_member_whose_reading_threads_hang_holds_up_every_nodes_look_ups`.
