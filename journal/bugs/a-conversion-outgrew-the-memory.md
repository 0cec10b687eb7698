# An upgrade that converts the graph outgrew the memory

**Fixed.**

**How it showed.** An independent test at large sizes upgraded nearly full clusters of 0.5, with half of each node free.
Nodes were killed for memory if one started late. With no fault, the upgrade finished and all input was refused.

**Cause.** The conversion holds both graphs, often on fewer nodes, and the new graph can keep 1.6 times the old. The
trial compared only digests, and nothing stopped a job that reserves memory.

**Fix.** The ceiling on memory now holds for every job. With a late node, nodes of 1,212 MiB peaked at 1,198, none was
killed, and the upgrade was undone. The script that first showed it expects the upgrade to end, and so still fails: the
nodes of the new build stop, as they should, and it never starts the old program.

**The second fix.** A build that fitted, but whose forecast was over the limit, still passed its trial. A member that
has given every digest of a state before format 19 now waits half a second for a measurement. It fails the trial if that
state alone, with no guess in it, would have all input refused. Nodes of 1,211 MiB were told that they could need 1,380,
and 0.5 took the cluster back. With three quarters more memory the upgrade passed.

A rolling upgrade has the same check, but no real run has reached it: on eight nodes the ceiling undid the upgrade
first.

**Cost.** Such a trial takes half a second longer. `change-job`, a restore, and `node --upgrade` of a cluster that is
all saved have no trial. They can still leave input refused, and name the memory that it needs.

**Tests.** `an_upgrade_that_converts_leaves_a_full_cluster_refusing_input.py`, which needs release 0.5.
