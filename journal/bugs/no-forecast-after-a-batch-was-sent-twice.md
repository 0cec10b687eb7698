# The leader did not forecast the close of an epoch in which a batch had been sent twice

**Fixed.** It cost only time, and was in no release.

**Symptom.** In a run of `payments` on 128 machines, 8 of the 28 slowest epochs had no
[forecast](../forecasting-the-close.md). Their input ended after 60 to 100 ms, in place of 25.

**Cause.** The leader counts each producer's batches against its vote, and forecasts only while it still awaits some. It
counted a batch's second copy too. Clients send such copies when replies are late, and in half of the traced epochs a
tenth of the replies were late enough. The reports do not list the copies, so some of the eight may have had another
cause.

**Fix.** The leader counts each sequence once.

**Test.** `a_close_is_forecast_though_an_earlier_batch_was_sent_twice`.
