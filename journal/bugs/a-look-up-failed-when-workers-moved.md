# A look-up failed if workers moved in the middle of it

**Fixed.**

**Found by** [an outside check](../outside-check-of-working-ahead.md).

**How it showed.** A look-up of several steps got `503` from a node that could have answered, if a recovery came between
two of them.

**Cause.** All steps must go to one generation, and only the client began again.

**Fix.** The node begins the route again, up to twice, if it is a read and has sent nothing yet. A reply that is being
streamed still breaks off.

**Cost.** A copy of each read's head.

**Test.** `a_look_up_is_answered_though_the_workers_move_in_the_middle_of_it`.
