# After a salvage without the checkpoint, partial epochs were announced as whole

**Fixed.**

An independent follow-up of suspected losses loaded the earlier input as the runbook said. An alert without `loading`
had 51 accounts in place of 1, and a cleared account was flagged for good.

**Cause.** Each `load` closes an epoch. And the batches that were kept came before the earlier input.

**Fix.** The salvage sets the bookmark `loading-salvage`, which the operator ends. It reports the batches as missing
from the first epoch with rows whose order matters. To hold them in later epochs instead would be wrong as soon as the
loads had closed that many.

**Cost.** Those batches must be resent, though they could be read.

**Tests.** `test_without_the_checkpoint_epochs_say_loading_and_no_clearing_comes_before_its_flag`.
