# Memory under a steady load, for over an hour

**The real machine.** Memory levelled off in both runs, and neither had a lasting refusal.

Independent tests had left two leads. One node under steady sightings had grown from 246 to 384 MiB in 31 minutes. And
three nodes of 2 GiB had refused input from about epoch 92,000 on, once for 100 s.

We imitated each load with `reproductions/steady_memory.py`, once, on one core of a busy machine. The build was
c993eccb, in which [a worker's histories share one allowance](bugs/each-output-spends-all-of-keep-bytes.md). Each node
had 2 GiB.

| Load | Minute | Epoch | Largest node, MiB | Forecast | Replies of `429` so far |
|---|--:|--:|--:|--:|--:|
| Sightings, with `keep = "30s"` | 4 | 4,800 | 188 | 217 | 0 |
| | 36 | 42,753 | 192 | 222 | 3 |
| | 68 | 80,548 | 192 | 220 | 5 |
| Epochs of 10 ms | 8 | 27,532 | 244 | 461 | 5 |
| | 24 | 84,779 | 488 | 1,012 | 10 |
| | 32 | 112,510 | 628 | 1,209 | 13 |
| | 48 | 166,028 | 590 | 1,296 | 18 |
| | 64 | 222,213 | 614 | 1,305 | 21 |

A refused batch was sent again every 0.1 s, so the refusals came to about 2 s in all. Their reasons were not kept.

Neither lead repeated. We did not run the earlier build under these loads, so this does not show what cured them. In the
second run, history and buffers alone took the forecast to 85% of its limit, so the earlier refusals were probably
history.
