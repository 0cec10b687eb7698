# The forecast of memory stayed several times too high until a load was complete

**Fixed.**

**How it showed.** A node that peaked at 1,760 MiB forecast 8,596 from the close of its load until that was complete.
Near the limit, that leaves the next epoch's input no room.

**The cause.** A node stopped measuring at the close, so that what a close adds would not count twice. But workers are
often far behind then, and their uncomputed rows were guessed at five times what a load's rows cost.

**The fix.** The node goes on measuring that epoch, and believes a measurement only if it lowers the forecast. The same
load now gives 2,822 MiB. The test is `input_that_is_computed_after_its_close_is_no_longer_guessed_at`.

An older build on 16 machines also refused input for 0.2 s just as its load completed. Sampling three times a second, we
saw no such rise in five loads on one machine, so we do not know that this had the same cause.
