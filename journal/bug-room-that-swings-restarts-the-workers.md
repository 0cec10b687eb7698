# Room that swings restarts the workers without end

**Open.**

No checkpoint fitted, and every 7 s the disks had a tenth more room for a second. The workers started afresh 27 times in
five minutes, and 29 times during a job change. With swings of 4 KiB it was 2 and 3 times. While input waited, room that
rose by 16 bytes a second had them do so 17 times, since each rise is a new high. Jitter of under 3% did 15 times, for a
reason that we have not found.

**Cause.** Failures are forgotten once the room is a sixteenth more than the latest attempt had, however often it has
been that high before. The highest room is forgotten with them.

**Not tried.** To forget them only at a new high would end this. But one brief spike would then hide real growth below
it for up to an hour. To ask that the room stay higher for some time may do better.

**Test.** `known_bug_room_that_wavers_by_a_tenth_has_the_workers_start_afresh_without_end`
