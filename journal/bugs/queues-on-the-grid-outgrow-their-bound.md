# A machine's queues outgrow their bound

**Fixed.**

**How it showed,** in the simulator only, and first with `--overload --sparse`, which keeps a small cluster to the grid
of one of over 128. While caps differed and machines crashed, one had up to a third more queued than twice
`max_pending_bytes`, on the grid and off it. Nothing was lost, and no answer was wrong.

**The causes.** We listed what lay in the fullest machine's lanes.

1. A group took batches until it had 1 MiB, whatever its coding. With a bare majority usable, each fragment is the whole
   group, and every holder may be sent one beyond its window. That was nearly all of the bytes off the grid.
2. On the grid, a relay held up to five copies of one fetched fragment. A control message whose receipt is late is sent
   again by another way, and the holder answered every copy of a fetch.
3. Probes [overtook their fragments](backfill-on-the-grid-sends-too-much.md) there.

**The fix.** Once a group's coding is chosen, afresh too, it gives back the batches that would make its fragments large.
So they come to at most a quarter of `max_pending_bytes`, unless it is one batch. A fetch carries the time at which it
was asked, and a holder ignores a copy of any of its last 1,024.

| Nine machines, small queues, 6 Mbit/s, a minute of crashes | Runs | Over the bound | The fullest |
|---|--:|--:|--:|
| Before, off the grid | 10 | 6 | 136% |
| After | 17 | 0 | 49% |
| Before, on the grid, stopped at the bound | 10 | 6 | |
| With the third cause and the first mended | 17 | 1 | 116% |
| With all three | 117 | 0 | 91% |

**What failed.** Keeping fragments to a relay that the leader has lost sight of, but that still gives receipts, changed
nothing in 69 runs (89% against 91%), and was taken out. So when a route really changes, what is still queued on the old
one can be sent a second time.

At first a batch that was given back took its group's time, which is that of the youngest. While no write could finish
and batches kept coming, it was then made young again at every regrouping, and was still not refused after 23 s. It now
keeps its own time and its place in the queue.

**The tests** are `on_the_grid_no_machine_queues_more_than_its_bound` and `off_the_grid_…`, with 16 seeds each,
`a_batch_that_its_group_gives_back_is_still_refused_in_time` and
`a_fetch_that_arrives_several_times_is_answered_once`.

**The cost.** A fetch has 8 more bytes, which changes the protocol. While few nodes are usable, or budgets are small,
fewer batches share a blob, so the same input takes more packets and descriptors.

**It came back** in one seed on the grid, at 103% of the bound, once checkpoints had fragments of 64 KiB. Most of the
fullest machine's bytes were in the payload lane. Keeping restores in the bulk lane gave 100.1%, and fewer reads at once
changed nothing. We guessed that the machine was a relay, and bounded what a relay holds for others. That bound was
never reached, so it was taken out again. Our next guess, a holder's answers to many readers, was wrong too.

**That cause** showed when we listed the lanes again. Three quarters of the bytes were the machine's own fragments, with
up to three copies of one for the same holder. On its slow link, bytes were seen to cross only once in a second or two,
and a relay was given up 0.4 s after the last such sign. A probe then went directly, overtook its fragment, and found it
missing. By then the relay was trusted again, so the copy was queued behind the first.

**That fix.** A link that has lately been backed up gets its whole 3 s. And a lane that has gone round a relay returns
only once the relay has confirmed its last bundle, or an empty one behind that. With fragments of 64 KiB, 32 seeds then
passed. The fullest reached 91%, with no fragment queued twice. The test above is unchanged, and
`bulk_that_has_gone_round_a_relay_returns_only_once_the_old_bundles_have_left_the_link` is new. A holder's answers are
still bounded only by each reader's window.
