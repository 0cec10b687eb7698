# Python's default `send` showed no id, so its batches could not be sent again after a salvage

**Fixed.**

**How it showed.** By reading. The runbook has producers resend under the same ids, but `send` made an id up and
returned only the epoch. Resending under new ids doubles whatever the salvage kept.

**Fix.** `send` returns a `Receipt`: the epoch, as an `int` like before, with `batch_id`. A made-up id that a caller
gives back has been sent before, so a failure to send it again is `Unknown`, and not `Refused`.

**Test.** `test_batches_with_made_up_ids_can_be_sent_again_after_a_salvage`, on a real salvage that keeps one batch and
loses another.

**Cost.** None. A session that began after the surviving log ends is taken only once the new cluster has reached that
epoch.
