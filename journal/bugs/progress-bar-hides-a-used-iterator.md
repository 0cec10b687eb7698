# Python resent a wrapped iterator without its rows

**Fixed.**

**How it showed.** An independent test of the clients sent `tqdm(csv.reader(...))` again after a refusal, and after an
interruption. `send` returned with none and with half of the rows saved.

**Cause.** Anything with a length and no `__next__` was taken for a container, and only an iterator itself was refused
when half read.

**Fix.** A container must also be indexable, or be a set or a view. Any other source but a table is refused once it has
been left half read.

**A second find.** Another tester wrapped the used iterator in a new bar. The client never sees the iterator, so it
cannot tell that call from one with the next, shorter batch. It now refuses both: after a failed call with an iterator,
that thread's next one must give the very same rows, or the caller must call `discard_unsent`.

**Cost.** An iterable of one's own that would start afresh must be made anew after an interruption. A program that skips
a refused iterator and goes on to another needs that one call.

**Tests.** `test_a_wrapper_does_not_hide_that_its_iterator_is_used` and `test_a_new_wrapper_does_not_pass_for_new_rows`.
