# The stream of alerts goes silent in a rolling upgrade

**Fixed.**

An independent test of upgrades saw four readers of four hang.

**Cause.** A node of the other build retried for ever.

**Fix.** That failure ends the stream, as any does after 30 s.

**Test.** It has none yet.

**Cost.** Readers reconnect during a long recovery.
