# Labels that do not fit in 32 bits

**The rings job.** A label that does not fit in 32 bits is stored apart, so format 19 opens as it is, and nothing wraps.

[Labels wrapped](bugs/labels-wrapped-on-a-crowded-shard.md). The answer had to become right at any size that memory
allows, with up to 16,384 workers, and the checkpoints of format 19 had to open.

| Option | Why not |
|---|---|
| Check the product, and halt | The input is valid, so the job would halt at every replay. |
| Only fall back on ports of other classes | A shard then has `2^32 / workers` labels, which is 262,144 with the most workers. |
| Store every label in 64 bits | A tree grows from 48 bytes to 56, and every slot by four. It needs a conversion, with both states in memory, and ends the way back to 0.6 for everyone. |
| **Store a label as before if it fits, and otherwise apart** | Chosen. A graph that never needs a wide label saves just what 0.6 saved. |

These were weighed by reasoning, and only the last was built.

In memory and in messages a label is six bytes, a port and a worker, so most of the divisions by the number of workers
have gone. On the wire it takes four bytes as before, up to 512 workers and four million ports.

A tree has no room for a wider field, and a column beside it would have had to reach every witness. But a tree stores
only its own worker's labels, so of each `workers` numbers all but one were unused. Those now stand for the wide ports.

**Ports are dense now.** A port takes 20 bytes whether it is used or not, so trees of one class took 380 bytes each.
From two million ports on, a shard with under a quarter of them in use gives out another class. That also keeps ports
far from the 537M that the journal can name. Smaller shards place their labels as they did.

## Finding a state that has wrapped

The trees that wrapped may be gone by the time of the checkpoint, and the damage remain. But a shard uses every port of
a class before it takes a higher one, and a middle never frees a page of labels. So a state that has ever wrapped has a
page that reaches the end of the 32 bits. This build stores such a page as wide, so a narrow one can only be from 0.6.
The test errs on one side: it also refuses a shard that came within 256 trees of wrapping.

We chose to refuse such a state, and not to rebuild it. Its announced digests, feeds and alerts are wrong too, and an
upgrade's trial would undo any build that gave other digests than 0.6.
