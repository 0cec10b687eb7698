# Runs on hundreds of small machines

**Measuring and testing.** Find what limits a cluster of 250 machines that have one core each.

## The first question

At edfac79 an epoch took 3.6 s on 250 machines of one core, and most of each core went on packets. Increments, spares
and pacing by cost have landed since. Which messages now fill those cores, how much does the size of a replica matter,
and what does the bare network allow? Processes on one machine do not pay for packets as these machines do. The ledger
changes to a grid above 128 nodes, and every machine votes, so the run needs all 250.
