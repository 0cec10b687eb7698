# Links that are too slow for heartbeats cause elections and generations

**Open.** It is what [the fixes for shared load](bug-shared-load-causes-an-election-or-a-generation.md) leave. Answers
stay right. It has been seen in the simulator, with 16 machines on links of 1 or 2 Mbit/s, which is a twelfth or less of
the least that `--overload` draws for them.

**An election.** At 1 Mbit/s, with every node storing a batch, one frame takes a second. Nothing at all then arrives
within the election timeout, which is just what a node sees that has been cut off. That happened in 20 runs of 24, and
in none of 48 at 2 Mbit/s. The test is `known_bug_links_on_which_no_frame_arrives_for_a_second_cause_an_election`. A
smaller first window would move the limit, and so should a longer `election_timeout`.

**A generation, and wasted work.** Each connection gets an equal share of a link. Beside 64 uploads at 2 Mbit/s, the
leader's has about 3 KB/s, which is less than it sends. So the node falls ever further behind, and no timeout is long
enough. It loses its workers, and its writes time out and are uploaded again. In `cargo xtask sim cluster --link-mbit 2
--backfill-mib 16 --machines 16 --workers 16 --seed 7`, 4 MB were acknowledged in 440 s, and the run failed as `waste`.
That is the product's fault, and not the budget's. Three more of twelve such seeds had a generation after some minutes.
The test is `known_bug_uploads_that_leave_no_room_for_heartbeats_cause_a_generation`.

**The fix to try.** Let only a few uploads begin while the node's links are backed up. Reading fewer bodies at once is
not enough, since a small body fits the kernel's receive buffer whole. They must be refused before they are sent.
