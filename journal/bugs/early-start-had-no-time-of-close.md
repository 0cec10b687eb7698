# A replica that started on an epoch early gave the job no time of the close

**Fixed.** It was found by reading the code, and was in no release.

**Cause.** Two changes were made side by side. One gives the job each epoch's time as the member closes it. The other
ends the epoch's input as soon as the close is logged, which is earlier. On over 48 nodes, a job that read the time
would have found none in one replica, and so given a wrong answer. The simulator's nodes had no time of day.

**Fix.** A member gives the job the time that the log foretells, and closes the epoch only if the final time is the
same. A job can learn nothing else from a close: cuts, horizons and the next epoch all still wait for the final one.

**Tests.** `workers_finish_with_an_epoch_before_its_close_is_final` fails if the time is not given.
`sim cluster --guesses` adds the time to each digest, and loses some closes that have been logged. It passed 150 seeds
with 226 wrong guesses. With the time left unchecked, 10 of 24 seeds fail.
