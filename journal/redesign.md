# The redesign: real modules, standard names, fewer mechanisms

The crates had grown by patches, in a vocabulary of their own, and a cluster that was short of network, disk or CPU
could collapse. We treated the two as one problem, since most of the patches were timers that cured lateness with more
work.

- [engine-modules](engine-modules.md): the check for import cycles, and the engine's parts.
- [exchange-flow-control](exchange-flow-control.md): pacing the records between workers.
- [cluster-modules](cluster-modules.md): the cluster crate's layout, its lines and timers, and why three kinds of relay
  stay.
- [straggler-rule](straggler-rule.md): one rule for relieving a slow node, which shared load does not set off.
- [background-budget](background-budget.md): pacing checkpoints by what has been finished.
