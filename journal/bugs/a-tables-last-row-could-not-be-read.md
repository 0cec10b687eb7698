# The last row of a history's table could not be read

**Fixed,** before any release had it.

**Found by** the guards on latency, and on real nodes by an independent test of the rings job.

**How it showed.** With no fault, feeds and past look-ups got `500`, and the job halted at its first checkpoint.

**Cause.** A reader takes two words at a number's place. A change for speed narrowed the writer's word, and so the
padding after the last number. It was merged before its tests had run.

**Fix.** A column is padded with two words again.

**Tests.** The guards on latency panicked without it.
