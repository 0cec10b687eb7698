# Readers who hang up take a node past its memory budget

**Fixed.**

Two dozen clients asked for a large feed, and gave up early, again and again.

**Cause.** A request gave back its turn when its client hung up, but every member still answered it. The questions, the
answers and the work of turning them into CSV all queued without bound.

**Fix.** The bounds are now where the work is.

- A look-up that ends, for any reason, is withdrawn from the members that have yet to answer. They drop the question, or
  its answer if they have begun.
- A member works on a few questions at a time, and holds at most 4,096.
- The asker confirms each large answer. A member with too many bytes unconfirmed begins no more questions of that name
  for that asker, so a slow link does not fill with answers. After 5 s it takes an answer for lost.
- `compute` has eight turns, and a turn stays with its work until that ends.

A second reading found that the check of a resent batch shared those eight turns, so readers could have a producer
refused. It now takes only a parser's turn.

**Tests.** The stories in `readers.rs`, and over HTTP,
`questions_of_readers_who_have_gone_are_dropped_and_hold_no_batch_up` and `so_is_the_work_of_writing_their_replies`.

**Cost.** A new message between nodes, and so a new wire format. A question that has begun is still worked out to its
end. A long feed that gets no turn for 5 s is broken off.
