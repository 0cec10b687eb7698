# Two nodes of five on thin links hold up all input

**Fixed.**

**How it showed.** While we wrote the stories for [checkups](../checkups.md), two followers of five could receive only 2
Mbit/s. Storing 40 MB of batches then took 85 s.

**Cause.** A batch is coded so that four nodes of five must hold it, and a holder was left out only if it made no
progress at all. [Saves](two-slow-disks-hold-up-a-save.md) had been taught to do without slow holders, but batches had
not.

**Fix.** The same rule now applies to batches, with a higher bar. A holder is slow if it takes over 2 s to confirm a
fragment, and ten times as long as a majority, [for 5 s on end](busy-holders-passed-for-slow-ones.md). Batches are then
coded for the rest, including those that are already waiting.

**Test.** `input_does_not_wait_for_two_holders_of_five_on_thin_links`

**Cost.** Those batches take as much room as if the slow nodes were down, so the rule is off for an hour after any disk
was full. Each writer sorts its holders' times at each heartbeat. Holders that take under 2 s a batch still set the
pace.
