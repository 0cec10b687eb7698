# A salvage kept a close that never committed, and so refused the resend that it asked for

**Fixed.**

**How it showed.** An independent test of the operator's tools salvaged the disk of a leader that had logged a close of
epoch 1 as it lost its majority. The others had gone on to acknowledge a flag in that epoch. The report said to resend
from epoch 1, but the new cluster announced it without the flag, and the resend got `409 epoch-closed`.

**Cause.** [An earlier fix](salvage-names-too-late-an-epoch-to-resend.md) left such a close out of the report, but not
out of the state. Only a batch that was listed as missing reopened an epoch.

**Fix.** With manual epochs, a salvage takes back every close that is not known to have committed. A close is known to
have if a log says so, if a majority of the logs have it, or if its epoch is announced or saved. The reopened epoch
takes any batch, as if the survivor had stopped a moment sooner. `grow` keeps every close, since its one log lacks
nothing. On a timer the close stands too, since batches are then resent without their epochs.

**Not chosen.** Treating it like an epoch with a listed hole would send any unlisted batch that lacks `?epoch`, or that
follows another, on to the next epoch.

**Cost.** An epoch whose close did commit, unknown to the survivors, must be closed again. Resending does that anyway.

**Tests.** `with_manual_epochs_such_a_close_is_taken_back_so_that_its_epoch_can_be_resent`, and its control
`a_close_that_a_majority_of_the_logs_have_is_kept`.
