# The test of unfinished uploads failed one run in 33

**Fixed.**

**How it showed.** `unfinished_uploads_are_bounded_and_their_room_is_given_back` gave up "waiting until uploads are
refused", on a busy machine.

**Cause.** The test was wrong. It filled a node's room with eight uploads, and expected a ninth to be refused. But an
upload that has stalled for a second [is evicted](../slow-clients.md) to make room, so if the eight took over a second
to send, the ninth was taken, and one of the eight got the `429`.

**Fix.** The test now demands that one of the nine is refused, and runs twice: at once, and after a pause of 1.5 s, with
which the old test always failed. Its second half had also become too weak, since eviction lets a small batch in even if
no room is ever given back. It now needs room for seven more uploads of the largest size.

**Cost.** None; the product is unchanged.
