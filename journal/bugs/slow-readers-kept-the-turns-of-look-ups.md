# Slow readers of exports kept the turns of look-ups

**Fixed.**

**Found by** an independent test of a cluster under reads.

**How it showed.** With 256 workers or more and text ids, a few clients that read an export slowly delayed their node's
look-ups by seconds.

**Cause.** A node has 1,024 turns for questions to workers. An export asks every worker for names, and each question
kept its turn until the export took the answer. While its reader was slow, it took none.

**Fix.** A turn now belongs to whatever waits for the workers: a task of its own, or the round that carries quick
questions. It ends when they have answered.

**Cost.** One more task for each question that no round carries. A round takes one turn, where it took one for each of
its readers' steps.

**Test.** `a_reply_that_waits_for_its_reader_keeps_no_turn_from_other_look_ups`. In the finder's run, with 512 workers
and eight readers, look-ups had taken up to 4 s, and none now took half a second.
