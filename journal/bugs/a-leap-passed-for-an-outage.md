# A leap of the clocks passed for an outage

**Partly fixed,** unless every machine has been rebooted.

**Found by** an independent record of clients.

**How it showed.** All nodes were stopped, and started with clocks that were far ahead. The next epoch lapsed every
sighting. Two stalls had the same cause. A node that returned with a slightly slow clock stopped the closes of a bare
majority. And if clocks had stepped back and the leader restarted, setting them right passed for a leap.

**Cause.** What a node knew of the time died with its process.

**A fault of the fix.** The note was at first closed to a group that had been let into the folder, which
`a_start_makes_old_files_private…` saw only now and then. That test now waits for it.

**Fix.** Linux has a clock that nobody can set, and that runs from the boot. A node notes the time that it expects
against that clock, with the boot's id, in the file `tidewater-clock`. A run in the same boot goes on as if it had only
been paused. So a true outage of any length is believed at once, and a leap is not. The note is written again only if
the time steps.

A follower whose clock returns to where it was before a step back now reports that as the time that it expects. So a
majority knows it, though the leader has been rebooted.

**The first fix took up undone leaps.** An independent test restarted all nodes after `set-time-back`. Each applied its
old log, followed the leap in it, and then held closes, or believed a second leap. The note now names the last entry
that it knew, and only later ones count. One of those that sets the time back voids it. Until a node has caught up, it
reports no time that is ahead of its own clock. The test is `a_restart_does_not_take_up_a_leap_that_has_been_undone`.

**Cost.** A virtual machine that is paused while its node is down loses that time from its boot clock. The cluster then
keeps its own time, with a warning, as it does if the nodes were running. Tests that stand in for an outage by shifting
the clocks must now void the note too.

**What is left.** After a reboot of all machines, only the clocks say how long they were off. We tried
[a refusal](../../experiments/long-outages-need-confirming.patch): an outage of over half an hour counts as a leap until
`at=now` confirms it. That ends the wrong answer, and breaks promise 5. Seven tests failed. After a true outage of a
day, closes were refused with no operator, and where one machine had run on they were a day late. Any other bound only
moves that to longer outages, and lets shorter leaps through.

**Tests.** `a_leap_while_every_node_is_down_is_not_believed_if_their_machines_have_run_on`, the three after it, and
`test_a_leap_while_every_node_is_down_lapses_nothing_if_the_machines_have_run_on`.
`known_bug_a_leap_during_a_reboot_of_every_machine_is_believed` shows what is left.
