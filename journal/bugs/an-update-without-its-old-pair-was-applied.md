# An update that did not show its old pair was applied without keys

**Fixed.**

**How it showed.** SQL Server omits an unchanged `varchar(max)` from the old row, so the link counted twice. A sighting
whose old row was not logged stayed when its row moved.

**Cause.** A missing old id was taken to mean that there was nothing to take back.

**Fix.** Both stop the connector, until it is moved to keys or `--whole-old-rows` is given. A pair that is in the
record's key cannot move, and passes.

**Test.** `an_update_whose_old_pair_is_not_shown_needs_a_word_but_an_old_round_keeps_its_rows`.
