# Python resent a wrapped iterator without its rows

**Partly fixed.**

**How it showed.** An independent test of the clients sent `tqdm(csv.reader(...))` again after a refusal, and after an
interruption. `send` returned with none and with half of the rows saved.

**Cause.** Anything with a length and no `__next__` was taken for a container, and only an iterator itself was refused
when half read.

**Fix.** A container must also be indexable, or be a set or a view. Any other source but a table is refused once it has
been left half read.

**What is left.** A second tester wrapped the used iterator in a new bar. The client never sees the iterator, and cannot
tell that call from a program that goes on to its next, shorter batch:
`test_a_new_wrapper_passes_for_new_rows`.

**Cost.** An iterable of one's own that would start afresh must be made anew after an interruption.

**Test.** `test_a_wrapper_does_not_hide_that_its_iterator_is_used`.
