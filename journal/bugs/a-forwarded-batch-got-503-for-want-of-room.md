# A forwarded batch got `503` for want of room

**Fixed.** Two earlier checks saw it beside 1,000 producers. An independent record of clients' requests showed it with
24.

**How it showed.** With no fault, half of the batches of `ignored` got "no majority confirmed the request in time",
within milliseconds.

**Cause.** From eight producers on, small batches are forwarded to the leader. One that finds no room there is stored
again by its own node. The forwarded copy might still apply, so that node turned any refusal into a timeout.

**Fix.** A batch that needs a turn is not forwarded, and so gets a true refusal. Any other forwarded batch that finds no
room is [held](a-backlog-never-drained.md) like the rest. If that does not help, it gets `429` and the true reason, with
the outcome `unknown`.

**Test.** `a_small_batch_that_finds_no_room_is_told_so_though_others_are_forwarded`. In the finder's script, 2,062
batches got `200` and 201 got `429`, since two senders still take each other's turns.
