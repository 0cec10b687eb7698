# Lapsed text ids filled the memory, with no sighting in force

**Fixed.**

**Found by** an independent test under load, in which 113 of 120 batches were refused after 500 idle epochs.

**Cause.** A released id stays as long as the alerts that may name it. Alerts give way when memory stays short, but only
if they are large, and their ids did not count.

**Fix.** The released ids count as the alerts' bytes, and the register is swept as soon as epochs give way.

**What is left.** History gives way only once input has been refused. In that test, 1 to 14 of each 120 batches are
still refused for a moment, and the nodes stay at about 220 of 512 MiB.

**Tests.** `lapsed_ids_give_way_when_memory_stays_short_though_there_is_no_alert`, and
[a script](../../reproductions/fixed/lapsed_text_ids_fill_the_memory.py).
