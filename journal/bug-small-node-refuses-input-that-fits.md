# A small node refuses input that would fit, with `429` for ever

**Open.**

**How it showed.** On one node of 256 MiB with two workers:

- `bench --scale 0.00024`, a load of 240,000 rows, waits for ever at a peak of 87 MiB. The load does fit: with a larger
  budget it peaks at 114 MiB, as it does at cef0337, which took it within 256.
- An empty cluster gives `413` above 225,000 rows, but took no batch from 150,000 to 220,000. Those get `429`, with
  nothing to wait for.
- Adding and removing the same 20,000 links, in one batch for each epoch, was refused from epoch 5, at a peak of 139
  MiB. At cef0337 it was from epoch 18, at 187. With 60,000 links and 400 MiB, it was from epoch 2 and from epoch 5. We
  tried each refused batch for 6 s.

**Cause.** The forecast goes by the size of the whole process, so it takes buffers for the job's growth. That includes
those which have just read the batch in question. It multiplies them for the close, and expects as much again from the
next rows. `413` is judged without any of that. Since
[a batch counts before it is taken](bug-large-batches-kill-the-nodes-at-every-replay.md), the refusal comes a batch
sooner. Nothing acknowledged is at risk.

**Tests.** `known_bug_a_small_node_refuses_the_rest_of_a_load_that_would_fit` and
`known_bug_a_batch_just_under_the_largest_size_is_told_to_wait_by_an_empty_cluster`, in the cluster's stories.

**Argued only.** To give `413` whenever an idle cluster refuses a batch would make a passing shortage final: reading one
refused batch took the forecast of an empty node from 61 MiB to 183, of 191 allowed. To ignore the measurements until
there is input cures only the first batch. What is left to try is to measure the node's buffers apart from its workers,
which needs the sweep of every shape again.
