# Links that are too slow for heartbeats cause elections and generations

**Open.** It is what [the fixes for shared load](shared-load-causes-an-election-or-a-generation.md) leave. Answers
stay right. It has been seen in the simulator, with 16 machines on links of 1 or 2 Mbit/s, which is a twelfth or less of
the least that `--overload` draws for them.

**An election.** At 1 Mbit/s, with every node storing a batch, one frame takes a second. Nothing at all then arrives
within the election timeout, which is just what a node sees that has been cut off. That happened in 20 runs of 24, and
in one of 300 at 2 Mbit/s. Since [a leader's uploads excuse a second of silence](a-leaders-own-uploads-depose-it.md), no
seed of its test has an election: `links_on_which_no_frame_arrives_for_a_second_cause_no_election`. Slower links have
not been tried.

**What failed.** We halved a lane's first window, to its least. Elections then fell from 19 runs of 24 to none, but 20
machines still had one in 4 runs of 12. Worse, the gain was the simulator's alone. In the `saturate` model of the
transport's own tests, 15 real windows on one link of 1 Mbit/s still queued 2.9 s, where they had queued 3.7 s. So it
was taken out. The likely reason, which the simulator leaves out, is that a connection takes its quickest echo for the
empty path, though that too waited in the queue. To try: a least window and a path's delay that do not grow with the
number of busy connections.

**A generation, and wasted work.** Each connection gets an equal share of a link. Beside 64 uploads at 2 Mbit/s, the
leader's has about 3 KB/s, which is less than it sends. So the node falls ever further behind, and no timeout is long
enough. It loses its workers, and its writes time out and are uploaded again. In `cargo xtask sim cluster --link-mbit 2
--backfill-mib 16 --machines 16 --workers 16 --seed 7`, 4 MB were acknowledged in 440 s, and the run failed as `waste`.
That is the product's fault, and not the budget's. Three more of twelve such seeds had a generation after some minutes.
The test is `known_bug_uploads_that_leave_no_room_for_heartbeats_cause_a_generation`.

In the simulator it need not end by itself, and faster links only move the limit.
`--overload --backfill-mib 200 --lose-minority --seed 9300027 --observe 3300` sends 50 uploads to one node of three, on
links of 3 to 13 Mbit/s, far more than a backfill that is sized for 20 s. With no fault, it had twelve generations,
sealed no checkpoint after the first half minute, and acknowledged none of the backfill in its last 1,500 s, while 240
MB came to be queued. With `--streams 12` it ends in 1,189 s.

**On real nodes** we have not seen that stall. The simulator hands every batch that has arrived to the ledger, and has
each that times out uploaded again. The server too lets all 50 uploads begin. But it keeps what it has read, hands on
only a window's worth, which is two such batches, and refuses new uploads while a window's worth waits. We sent 50
batches at once to one of three processes, whose links were shaped by `tbf`:

| Link | Batch | Stored | After | Uploaded again | New generations |
|---|---|---|---|---|---|
| 13 Mbit/s | 4 MiB | 50 | 743 s | 4 | 2 |
| 5 Mbit/s, to the leader | 4 MiB | 34 | 1,319 s | 0 | 4 |
| 5 Mbit/s | 4 MiB | 30 | 1,315 s | 1 | 5 |
| 1 Mbit/s | 512 KiB | 30 | 1,012 s | 17 | 2 |

We stopped the last three there, so they do not show that it ends. Hardly any batch was stored while the uploads filled
the link, which took up to 7 minutes. There were later pauses too, and the second run was stopped in one of over 2
minutes. The last case stores nothing in 1,200 s in the simulator, for four seeds of four. That has no test, since it
would not show what the server does.

Seed 9300016 looks alike, at 208.7 of 209.7 MB for ever, but that is the simulator's doing. Two batches timed out and
committed all the same. Their repeats were held back for over 300 epochs, and then got `410`, at which their clients
stopped, while the run waits for an acknowledgement. The real server answers a repeated id before it asks whether input
must wait.

**What failed for uploads.** In that test the leader sends the node 12 KB/s of entries, where its share is under 0.5
KB/s. Raft may send a few entries again at every answer to a heartbeat. We spaced out all such resends, and also refused
uploads while late ones were arriving and a link was backed up. All 8 runs still had a generation, and both changes were
taken out. The 256 uploads have all begun before anything is late, and heartbeats alone are 2 KB/s.

**The fix to try.** Limit the uploads that may begin before anything is known of the link. Reading fewer bodies at once
is not enough, since a small body fits the kernel's receive buffer whole. So clients must ask first from the start, and
the answer must reserve a place. Those resends should also wait for an answer to a heartbeat that was sent behind them.
