# Input that goes on during a slow save piles up, and the next wait is for all of it

**Fixed.** [A limit on all unsaved work](unsaved-work-has-no-limit.md) has replaced this fix, and mends what it left.

**How it showed.** In a story, a producer sent epochs of 4 s each as fast as they were taken. With saves of 18 s, its
input was refused for 44 s at a stretch, with no fault at all.

**Cause.** Input [waits 15 s for a save](each-recovery-is-longer-than-the-last.md). After that nothing held it back
but the limit of 20 epochs. The next checkpoint was cut behind all that had come in, and input waited for that one too.

**Fix.** Once the wait has been given up, input may run only 5 s ahead of the workers, until the checkpoint is sealed.
The test is `input_that_goes_on_during_a_slow_save_does_not_wait_over_30_s_for_the_next`. Over 30 such epochs:

| A save takes | Longest refusal, before | After | Most unsaved work, before | After |
|--:|--:|--:|--:|--:|
| 16 s | 26 s | 26 s | 20 s | 20 s |
| 18 s | 44 s | 28 s | 48 s | 36 s |
| 20 s | 58 s | 26 s | 60 s | 36 s |
| 24 s | 90 s | 22 s | 116 s | 36 s |

**Cost.** More refusals, each of them shorter. A wait also grows with the size of one epoch.

**What it left.** What is computed during a save is unsaved until the next, so with such saves a failure in the midst of
a load can still repeat over 30 s of work, and `status` warns of it. With saves of 20 s, a follower was killed after
each of eight epochs in turn: recovery took 19 to 39 s, and over 30 s three times. With saves of 8 s it took 15 s at
most. To hold input until the seal would only trade that for a refusal as long as the save, and for ever if that hangs.
The test is `a_failure_during_a_load_repeats_under_30_s_of_work_though_a_save_takes_20_s`.

**What failed.** With 10 s in place of 5, a wait still took 32 s.
