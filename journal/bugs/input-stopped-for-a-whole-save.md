# Input stopped for the whole of a slow save

**Partly fixed.** Runs on 128 and 250 real machines found it, and a review of the design named the cause.

**How it showed.** After 63 machines of 128 froze, the survivors took no input for the run's last 44 s. In the simulator
a bare majority of 48 took none for 29 and 33 s, and 16 slow machines with no fault took none for up to 42 s.

**Cause.** Input ran at full speed up to the limit on unsaved work, and then waited for the seal. A small save was so
followed by one of a whole limit's work, beside which there was no room for any input.

**Fix.** [Input is paced](../pacing-input.md) while there is still room. It stops only at the limit, which one very
large epoch or a save that takes far longer than foreseen can still reach.

**Cost.** Input is slowed sooner than it used to stop, and a cluster that is limited by its saves catches up about a
tenth more slowly.

**Tests.** `saves_that_are_too_slow_for_the_input_never_stop_it_for_5_s`,
`every_node_gets_its_turn_whatever_it_estimates` and `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute`.
 What is left is `known_bug_input_still_stops_if_a_save_outlasts_the_room_that_was_kept_for_it`.
