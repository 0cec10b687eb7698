# The test of chains assumes that the first save comes late

**Fixed.** On a busy machine, `payments_survive_every_way_of_restoring_a_chain` failed before its first fault, because
70 epochs passed with no save. With four copies on four cores, 2 runs of 40 did.

**Cause.** The test took for granted that the first save comes after 120 empty epochs, when the load has been compacted.
But a save is also due after 1.5 s of work. With one node paused for 1.9 s, a full save of 2.3 MB came at epoch 1, and
an increment at epoch 30 held 1.3 MB of compaction. Changes of over a third of the chain rule out increments until the
next full save halves the estimate, which was at epoch 150. The bounds of 120 epochs and 1.5 s of work still apply.

The first guess, that the first save fell at epoch 119 or 120, was wrong: the test passes then.

**Fix.** If the test sees an early save, it waits for increments to begin before it starts counting. Its faults, limits
and checks are as before. The schedule was left alone. It could discount the changes of an increment that covers no
input, but that would not help when an increment covers both compaction and input.
