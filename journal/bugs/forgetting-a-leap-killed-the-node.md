# Forgetting what an outage had lapsed killed the node at every replay

**Fixed.**

**Found by** an independent test of the fraud job.

**How it showed.** A node of 384 MiB with text ids took a million sightings that had lapsed within an outage. It then
forgot the leap, and that epoch took it to 470 MiB, in every replay.

**Cause.** The epoch listed all dormant rows, and made two messages for each before any was handled. The stage after
solving then made a message for every id that might be unused, again before it handled any.

**Fix.** Dormant rows leave one of 128 parts at a time, between messages, and so do the checks of unused ids. All of it
still happens in the one epoch, so no answer changes, and a log of 0.6 that killed its nodes now replays. A lapse of
sightings among text ids gains from the second change too.

**What failed.** The first change alone: the node was still killed 24 times. To forget over many epochs was not built.
It would change when codes are released, and so needs a new format, and it would not mend old logs.

**Test.** [A script](../../reproductions/fixed/forgetting_what_an_outage_has_lapsed_kills_the_node_at_every_replay.py).
