# `status` advised ending a move to keys

**Fixed.**

**How it showed.** An outside check of release 0.6 ran `status` during `--move-to-keys`, and it advised
`load --abandon`. That ended `loading` while removed links still counted.

**Cause.** The move's bookmark passed for that of a load.

**Fix.** `status` names the move, and its steps. `load --abandon` leaves it alone, unless it is given
`--input keyed_links` and finds no load to end. That is the move's documented last step.

**Test.** `test_the_links_are_the_tables_once_epochs_cease_to_say_loading`.
