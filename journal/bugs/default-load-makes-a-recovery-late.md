# A failure during a default `load` makes the recovery late

**Fixed.** A producer that chooses [one large epoch](failure-repeats-a-bulk-load.md) still has it repeated.

**Found by** a developer, who tried the script of that bug with `load` in place of `bench`.

**How it showed.** Three nodes of two workers loaded 30M links, and one was killed during a save. With manual epochs,
those that had closed were announced 32.9 s later. With the timer, that took 29.6 s.

**Cause.** `load` sized its slices by the number of workers, which says little of their time. The first slice of an
empty job held 4M rows for each, or 24M here. Under a timer it did not slice at all, and the cluster took 30 s of work
in three seconds, before it had timed any.

**Fix.** `load` waits for each slice's announcement, and sizes the next to take 3 s, but at most twice the last
(`tidewater/src/load/slices.rs`). The first has 125,000 rows for each worker, of which four on a node count, or four
times that if the job is empty. The cluster's [limit on unsaved work](unsaved-work-has-no-limit.md) does the rest. A
timer of up to a second closes the slices, and under a slower one `load` does.

These are single runs on four cores of a busy machine, with the same nodes' program. All gave the same digest.

| Epochs | `load` | Recoveries | Time to load, with no fault | Sum of the nodes' peaks |
|---|---|--:|--:|--:|
| Manual | Before | 32.9 s | 44 s | 3.4 GiB |
| Manual | After | 4.6 and 9.5 s | 94 s | 6.5 GiB |
| Timer | Before | 29.6 s | 103 s | 6.8 GiB |
| Timer | After | 9.9 and 12.3 s | 100 s | 6.3 GiB |

**The first version broke a load that had worked.** One node of 3 GiB had taken 10M links as one manual epoch, in 12 s.
In slices [their history](../load.md#each-format) filled it, and the load failed after eight minutes. History expires
only as epochs pass, and `load` closed just one for each refused batch, after 10 s. Once it has closed any, it now
closes another each second while an idle cluster refuses it, as a timer would. That load takes 95 s, and 84 s under the
timer. With the 10 s kept for each batch, it took 192 s.

**Tests.** `by_default_no_epoch_of_a_load_is_large_before_a_smaller_one_has_been_timed`, those in `slices.rs`, and
`test_a_load_goes_on_closing_epochs_until_the_history_that_fills_the_memory_has_expired`.

**Cost.** A load into an empty job with manual epochs now costs what it does under the timer: twice the time and memory,
and more time if memory is tight. A large `--epoch-rows` gives that back, with the late recovery. Where the default
slices end differs from run to run. `--epoch-rows` now acts under a timer too.

**What it does not cover.** `load` cannot end a slice in an epoch that another producer has voted on, nor under a slow
timer with a token that may not close. The first slice is a guess, which is too large if a row costs an empty job over
about 30 µs of a core.
