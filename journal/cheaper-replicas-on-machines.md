# Cheaper replicas on real machines

**Measuring.** What `ordinary` graphs cost on 16 real machines and more, as the job and its checkpoints became cheaper.

## The first question

Checkpoints are half the size, no ordinary event adds a round, and an announcement takes one round of the ledger. Do 16
machines of 4 cores now keep up with `ordinary` at scale 1, with one replica? If not, where does their time go? Local
nodes have neither the cost of a packet nor the memory for that graph.
