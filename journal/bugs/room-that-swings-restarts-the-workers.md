# Room that swings restarts the workers without end

**Fixed.**

No checkpoint fitted, and every 7 s the disks had a tenth more room for a second. The workers started afresh 27 times in
five minutes, and look-ups wait for each replay. Room that crept up or jittered did the same.

**Cause.** Failures were forgotten once the room was a sixteenth more than the latest attempt had, however briefly, and
however often it had been that high before. And each new high, by even a byte, cut the wait to 15 s.

**Fix.** Failures are forgotten only when the room is a quarter more than any attempt has had. Less growth, of at least
a sixty-fourth, brings the next attempt once it has lasted for 5 s, and for four times as long each time that this was
in vain. A high-water mark alone would let one brief spike hide real growth below it for up to an hour.

| Room, from 1 MiB | Restarts in five minutes, before | After |
|---|--:|--:|
| Rises by 16 bytes a second | 17 | 1 |
| Rises by 500 bytes a second | 14 | 3 |
| Jitters by 3% | 5 | 1 |
| Jitters by 30% | 26 | 4 |
| Swings by 80%, for 10 s at a time | 3 | 3 |
| Swings by 20%, for 45 s at a time | 6 | 1 |

**Test.** `room_that_wavers_by_a_tenth_does_not_have_the_workers_start_afresh_without_end` and the two stories after it.

**Cost.** Growth of under a sixty-fourth waits for the next timed attempt, which may be an hour away. So may growth of
under a quarter, or back to an earlier level, once five such hopes have been false.
