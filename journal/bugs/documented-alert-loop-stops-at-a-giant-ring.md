# The manual's loop for alerts stops at a giant ring

**Fixed.**

An independent test of daily work filed no case after it.

**Cause.** Evidence was refused at every restart.

**Fix.** The loop files the alert itself.

**Test.** It has none yet.

**Cost.** Such a case has no evidence.
