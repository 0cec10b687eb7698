# The feed of a large epoch could not be read on another node

**Fixed.**

**How it showed.** With 280 MB of changes on one worker, `/changes` gave `503` for ever on every node but that worker's.

**The cause.** A worker's share of a feed is one answer, and the transport dropped any message of over 256 MiB.
Delivering it is not enough: a look-up asked again after 250 ms, and gave up after 5 s, while its answer was still
crossing the link.

**The fix.** The transport [takes any length](epoch-never-ends-after-one-large-step.md). It also shows the node the
start of an unfinished bulk message, every 50 ms. While that is an answer, its question is not repeated, and no look-up
gives up on that member. An answer of 4 MiB or more takes no relay, since its asker could not see it coming.

**The tests.** `crates/tidewater/tests/large_feed.rs` on real processes, the stories in `long_answers.rs`, and
`a_long_bulk_message_is_seen_coming`.

**What it cost.** A look-up may outlast its timeout while long answers come from its member. In a cluster that uses
relays, a long answer needs the direct link.

**A second reading** found two more ways for a large feed to fail every time. A member said only once that it was at
work, so an answer that took over 11 s got `503`. And a feed asks sixteen workers ahead, so at 2 s an answer a lone
reader got `429` for waiting behind its own questions. The word is now repeated every 2.5 s, and up to sixteen questions
may wait behind one of their own asker and name. The tests are `an_answer_that_takes_long_to_work_out_is_given` and
`a_lone_reader_of_a_long_feed_…`. The cost: a look-up of a worker that has hung waits ten minutes for its `503`.

**What remains.** A look-up that is queued behind another's long answer still asks again, at doubling pauses.
