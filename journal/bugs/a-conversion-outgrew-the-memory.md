# An upgrade that converts the graph outgrew the memory

**Partly fixed.**

**How it showed.** An independent test at large sizes upgraded nearly full clusters of 0.5, with half of each node free.
Nodes were killed for memory if one started late. With no fault, the upgrade finished and all input was refused.

**Cause.** The conversion holds both graphs, often on fewer nodes, and the new graph can keep 1.6 times the old. The
trial compared only digests, and nothing stopped a job that reserves memory.

**Fix.** The ceiling on memory now holds for every job. With a late node, nodes of 1,212 MiB peaked at 1,198, none was
killed, and the upgrade was undone. The script that first showed it expects the upgrade to end, and so still fails: the
nodes of the new build stop, as they should, and it never starts the old program.

**What is left.** A build that fits, but whose forecast is over the limit, still passes its trial. That was not tried:
the forecast of a generation that has only just replayed is not yet a measurement, so it would undo sound upgrades. It
needs a count of the state.

**Tests.** `an_upgrade_that_converts_leaves_a_full_cluster_refusing_input.py`, which needs release 0.5.
