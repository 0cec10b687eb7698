# A look-up failed if workers moved in the middle of it

**Fixed.**

**Found by** [an outside check](../outside-check-of-working-ahead.md).

**How it showed.** A look-up of several steps got `503` from a node that could have answered, if a recovery came between
two of them.

**Cause.** All steps must go to one generation, and only the client began again.

**Fix.** The node begins the route again, up to twice, if it is a read and has sent nothing yet. A reply that is being
streamed still breaks off.

**Cost.** A copy of each read's head. In three alternating runs of `lookup-bench.py` at saturation on a busy machine, a
look-up took 127 to 130 µs of CPU before, and 121 to 162 after. The threads that did not change rose and fell with the
rest, so most of that is noise.

**Test.** `a_look_up_is_answered_though_the_workers_move_in_the_middle_of_it`.
