# The Kafka connector waited for ever on a silent broker

**Fixed.**

Its open connections stopped passing data, while new ones worked. It applied nothing more, and said nothing.

**Cause.** No request to a broker had a time limit.

**Fix.** A connection that moves no byte for 10 s is dropped with all the idle ones, and the request goes to whoever
leads the partition now. The limit doubles with each attempt, up to 160 s, so a slow broker still gets through.

**Test.** In `acceptance/test_kafka.py`, `test_connections_that_fall_silent_are_replaced`.

**Cost.** A write that was only slow may land twice, which all three topics already allow.
