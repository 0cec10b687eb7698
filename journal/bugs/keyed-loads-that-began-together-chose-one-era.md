# Keyed loads that began together chose one era

**Fixed.**

**How it showed.** On a busy machine, one of five racing loads with `--key` failed. Its error was not kept, so the cause
was found by reading, and then shown with a proxy.

**Cause.** A load read the clock, and then the source's last era. If a quicker load had taken a later era in between,
two others both chose the number after it. One was then told to run again. No row was wrong.

**Fix.** The clock is read after the last era, as Python already did.

**Test.** `test_keyed_loads_that_a_quicker_one_has_passed_do_not_refuse_each_other`.
