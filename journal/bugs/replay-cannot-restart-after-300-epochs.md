# A `replay --part` producer could not be restarted after epoch 300

**Fixed.**

**How it showed.** The runbook says to restart a producer that has not voted. It sent everything again from epoch 0, got
`410` for its first batch, and exited, so the others waited for ever. Its subscription from epoch 0 got `410` too.

**Fix.** A batch that gets `410`, and whose epoch had closed before the run began, is passed over: nothing can be added
to that epoch. It is not taken for applied. Such batches are counted in a warning, and a run that did nothing else
fails. Every batch that the cluster still remembers is compared as before, so another file meets a conflict. Epochs that
had closed are not paced, or catching up would take as long as the first run. Reports begin at the latest announcement
if that of epoch 0 is gone.

**Test.** `a_replay_carries_on_after_its_first_ids_are_forgotten_but_vouches_for_nothing_that_old`.

**Cost.** None to a first run. A restart still uploads the whole file, and a file that differs only in forgotten epochs
gets just the warning.
