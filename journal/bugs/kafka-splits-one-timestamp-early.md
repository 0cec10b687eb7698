# Records with one timestamp were split between epochs within 200 ms

**Fixed.**

**How it showed.** An independent test of the Kafka connector sent the two halves of a move 110 ms apart, and saw rings
that never existed.

**Cause.** The wait began only once a second record with the timestamp had been seen.

**Fix.** The latest timestamp waits for five polls, or for a later one.

**Test.** `a_record_waits_four_polls_for_another_with_its_timestamp`.

**Cost.** On a quiet topic the last record is 200 ms later.
