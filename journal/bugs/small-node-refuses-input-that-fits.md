# A small node refuses input that would fit, with `429` for ever

**Fixed.**

**How it showed.** On one node of 256 MiB with two workers, `bench` waited for ever with a load of 240,000 rows, which
cef0337 took. An empty cluster gave `413` above 225,000 rows, but `429` from 150,000. And adding and removing the same
20,000 links, one batch in each epoch, was refused from epoch 5, where cef0337 went on to epoch 18.

**Cause.** The forecast goes by the size of the whole process, so it took buffers for the job's growth, and multiplied
them for the close. And since [a batch counts before it is taken](large-batches-kill-the-nodes-at-every-replay.md),
at its dearest, that worst case had to fit under a limit which already leaves a quarter of the budget for errors.

**Fix.** Three rules.

- Until the job has had input, nothing that the process has grown by is state. So an empty cluster takes every batch
  that does not get `413`.
- Up to the first 32 MiB of a process's growth count once, as buffers, as far as even cheap rows would not explain them.
- An idle node has no measurement to wait for. While it is under the limit, the reservation for its next rows may borrow
  a sixth of the budget, and at most 64 MiB.

**Test.** Four stories in `memory.rs`, from `an_empty_cluster_tells_no_batch_to_wait`.

**Result.** The load is taken, at a peak of 108 MiB, and so is every batch up to 215,000 rows, at 175 to 222. The 20,000
links go on to epoch 15, at 173. With 60,000 links and 400 MiB it is epoch 3; it was 2, and 5 at cef0337. Neither of
those fits for long: the history of 300 epochs makes 20,000 such links take over 400 MiB. With 1 GiB they levelled off
at 647, and were still taken at epoch 360, when we stopped. The dearest rows, which join old pairs, in the largest
batches that were taken, peaked at 197 MiB of 256 and 319 of 400, replay included.

`scripts/load_until_refused.py` was right for all 37 shapes at 256 MiB, in epoch 0 and in epoch 1, with a highest peak
of 189 MiB. At 768 MiB we ran only some. These are millions of rows taken, and the peak in MiB;
[the last figures](acknowledged-chain-kills-nodes-for-memory-at-every-replay.md) were for 768.

| Shape | 256 MiB, epoch 0 | Epoch 1 | 768 MiB, epoch 0 | Epoch 1 |
|---|--:|--:|--:|--:|
| `payments` | 0.45, 171 | 0.31, 164 | 2.60, 341 | 2.20, 343 |
| `identity` | 0.36, 175 | 0.23, 163 | 1.89, 372 | 1.70, 397 |
| `path` | 0.39, 180 | 0.19, 136 | 1.68, 393 | 1.55, 422 |
| `caterpillar` | 0.49, 155 | 0.38, 159 | 2.62, 383 | 2.45, 399 |
| `late-graph` | 0.35, 154 | 0.26, 146 | 2.13, 405 | 1.78, 421 |
| `star` | 0.31, 137 | 0.31, 155 | 1.83, 370 | 2.05, 426 |

**Cost.** A small node runs closer to its budget. The smallest
[passed it](tiny-node-acknowledges-more-than-it-can-close.md), so the largest batch is now smaller than above.

**Not changed.** Once there is state, a batch that does not fit beside it gets `429`, for as long as that is so. To give
`413` would make a passing shortage final.
