# The guards on latency failed by chance

**Fixed.** It was a bug of the tests.

**Found by** a review of the design.

**How it showed.** Each guard held one seed to bounds a few percent above its figures, though seeds differ by more. Any
change of timing acts as a new seed. With the rings job's wide labels, the long save's input waited for 41 s against a
bound of 40, where it had waited for 39. Two other seeds gave 28 and 27 s before, and 28 and 26 after.

**Fix.** The bounds are the same, and hold the median of three or five seeds. No seed may have an election or a new
generation. A guard for 128 machines in four replicas, today's default, is new.

**What failed.** A second reader found the median alone less strict, since a seed could be any amount late. So no seed
may be a quarter over a bound on time or packets. The same reader had the guard for two replicas put back, which the one
for four had replaced.

**Tests.** `crates/sim/tests/latency.rs`.
