# An outside check on real machines

**Measuring and testing.** Check the promises from outside while real machines lose power and their clocks jump.

## The question

Do the five promises hold at scale 0.25 when machines lose their unsynced writes, all at once too, and when their clocks
jump? One machine cannot show that, since a killed process keeps its writes. Sixteen are the fewest that have two
replicas by default. The same machines then repeat [the run of sixteen at scale 1](traced-runs.md#sixteen-machines).
