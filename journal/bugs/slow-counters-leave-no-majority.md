# A cluster had no majority while the kernel's counters were slow to read

**Fixed.**

**How it showed.** In a check from outside, every `openat` of every node was delayed by 150 ms. There was no majority
until the delay ended. Delaying only those under `/proc`, even by 30 ms, did the same. Nothing was lost.

**Cause.** Twice a second the control thread read each thread's processor time, from some thirty files. Once that took
longer than half a second, it did little else.

**Fix.** A [thread of its own](../../crates/server/src/cpu_watch.rs) reads them, and the control thread takes its latest
figures. A delay of 30 ms is now harmless.

**Test.** `epochs_are_announced_while_processor_time_takes_seconds_to_measure`.

**Cost.** One more thread. Saturation and stolen time are up to half a second older.

**Memory.** The control thread went on measuring that itself, from five files, ten times a second. With the delay of 150
ms, a later check still had no majority for 39 s. Admission needs a fresh reading, so we left it on that thread. It now
reads one file, which stays open, as does the one with the machine's processor time. The test is
`epochs_are_announced_while_every_file_of_counters_takes_seconds_to_open`.
