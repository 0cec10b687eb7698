# Rot in a log could go unseen for over 10 s

**Fixed,** as far as a schedule can.

**How it showed,** in a check from outside. Rot in a log was mended after 13.2 s, at a load average of 184. The
documents said that the file is read every 10 s. They were first changed to fit, which was no fix.

**The cause.** The [scrub](../../crates/server/src/disk/log_scrub.rs) rested for 10 s *after* each pass, or for seven
times as long as the pass took if that was more. A pass compares its checksum only at its end. So even quick passes
missed the 10 s, and with passes of 3 s, damage could wait for 27.

**The fix.** A pass begins 5 s after the last one *began*, or at once if that took longer. The long rest now only spares
the disk the passes that probes ask for.

At first, once passes took over 5 s, every probe that had come meanwhile got a pass of its own, and a stop waited behind
them all. A pass now answers them together, which `a_pass_that_overruns_answers_all_the_requests_that_came_meanwhile`
shows.

**The test** is `damage_is_found_within_10_s_though_passes_take_seconds`, with passes of up to 5 s. It tests the
schedule alone, with no clock. The run at that load was not repeated.

**The cost.** The file is read twice as often, and without rest on a disk that needs 5 s for it.

**What cannot be bounded.** No schedule makes a disk or a processor deliver. If a pass takes over 5 s, damage is found
within two passes. The node is not ready from the moment that it is found, but the mending reads the file again and
writes a new one, which takes as long as the disk does.
