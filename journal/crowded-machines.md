# Latency on machines that are short of time

**The real machine.** Copy a late batch to a second node, and keep checkpoints out of queues and caches. Keeping cores
awake was much slower.

Our machines' hosts are short of CPU, so the tail comes from whichever machine is stalled; we route round stalls and
spend less, and keeping cores awake made things much worse.

## The problem

`identity` at scale 1 had a p99 well over 300 ms, although no node was busy on average. We patched the engine to log
every step of over 12 ms, and every packet that was 40 ms later than its link's quickest
([the patch](../experiments/latency/late-packets.patch)). All the figures below are single runs at scale 1 on virtual
machines, with TLS. Every digest was checked and right.

| At `3a45dc1` and `2b2d151`; ms | Epochs | p50 / p90 / worst | Last batch acknowledged, p50 / worst | Loosening, p50 |
|---|--:|--:|--:|--:|
| 18 machines of 8 cores, one replica | 80 | 171 / 305 / 819 | 35 / 200 | 73 |
| The same, two replicas | 70 | 155 / 214 / 305 | 58 / 188 | 42 |
| 60 of 4 cores, two replicas | 70 | 255 / 333 / 500 | 69 / 175 | 105 |

The logs showed four things.

1. **Whole machines stall,** for 50 to 300 ms, and it is mostly the same few. Of 18, three had 303 of the 480 stalls. No
   packet is lost; they queue.
2. **Most stalls come while a checkpoint is being saved.**
3. **A second replica hides a stall, unless it is on the way to the close,** which both share. That took up to 188 ms.
4. The worst epochs were the job's own doing: [large pieces](large-pieces.md).

## What we kept

**A late batch is sent to a second node.** The client used to wait 150 ms or more, for a probe to fail. Now a batch or a
close that has waited twice the usual time, plus 10 ms, is copied. There
is one copy for 16 batches at most, so an overloaded cluster gets little more. We did not time this by itself.

**A checkpoint may queue for 8 ms in the network, not 40.** In two runs on the 60 machines, one replica's machines had
30 stalls of over 100 ms before, and none after; latency was 227 / 304 / 375. The hosts may explain some of that. Saving
also seems to have become slower, from 24 s to 39, in a run that two restores disturbed.

**Checkpoints stay out of the page cache.** Three quarters of the time of the thread that writes them was the kernel
finding fresh pages. Four machines wrote 96 MB a second, each way twice:

| | Buffered | **Dropped after each sync** | Direct, 512 KiB at a time | Direct, 4 MiB |
|---|--:|--:|--:|--:|
| CPU, % of a core | 15 to 24 | 5 to 9 | 3 to 8 | 2 |
| A round trip to those machines, worst, ms | 22 | 25 | 23 | **95** |

Dropping needs no aligned buffers, and works on every file system. We had guessed that disk writes caused the stalls.
They do not.

**Up to 32 seats send records directly,** with longer rests. See the second table below.

## What failed: keeping cores awake

A hop wakes five threads or so, and waking a halted virtual core is slow. On 8 machines at scale 0.125, we ran a loop at
idle priority on every core, for five seconds in ten. The median epoch fell from **112 ms to 80.** So we built it
properly: a node forbade sleep, through `/dev/cpu_dma_latency`, whenever a client was waiting
([the patch](../experiments/latency/keep-awake.patch), at `33ad492`).

Then we tried it on 30 machines of 4 cores, with one replica. The epochs of one run took the settings in rotation, 22
each.

| | p50 / worst, ms |
|---|--:|
| **Cores may sleep** | **197 / 343** |
| Awake from 150 ms before the close | 255 / 386 |
| Awake from the last call | 283 / 405 |
| … and never relaying | 278 / 395 |
| … and rests of 60 µs a packet, not 150 | 347 / 572 |
| … and the last call 260 ms before the close, not 400 | 329 / 498 |

The likeliest reason is that a polling core is not free to its host, which also has to carry that machine's packets. The
small trial's one warning was its worst epoch, 171 ms against 142. On machines of one's own it may well help, but we
cannot show that, and dropped it.

If spending more hurts, spending less might help. Another rotation, with cores asleep, had only 9 epochs each before the
run was spoilt:

| | As before | Rests of 300 µs | Never relaying | **That, and rests of 250 µs** | Fewer reports | Idle threads listen 5 µs, not 30 | Last call at 520 ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50 / worst, ms | 264 / 370 | 253 / 339 | 240 / 329 | **225 / 296** | 244 / 435 | 250 / 453 | 229 / 407 |

That is hardly more than noise. We took the bold one because never relaying had been no worse in three rotations, and
longer rests had been better in all.

## How that run was spoilt

It is the worst that we have seen without a fault. Several machines lost a core or two to other tenants, and epochs took
up to 2 s. The leader relieved one, which with a single replica cost **30 s.** Before the backlog was gone it relieved
another, which had almost stopped, and that cost **73 s**: the checkpoint was by then 80 epochs old, and two more
machines had slowed, so replay ran at 1.6 epochs a second. A checkpoint there took 30 to 50 s, not the 20 that we plan
for.

Thirty such machines are under a quarter of the target's cores. They can carry its load, but have nothing to spare for a
recovery.

## Where that left us

On 30 machines of 8 cores with two replicas, 1,000 epochs of `identity` had
[p50 / p99 of 119 / 184 ms](runs.md#on-30-machines-of-8-cores). On 18 such machines we had begun with 155
/ 305, in 70 epochs. The machines differed, so that is no measure of these changes. We would have chosen 64 of 4 cores,
which are nearer the target and harder, but they could not be had again.

## A client that kept leaving the living

At the end of the long `payments` run, 13 of 28 nodes fell silent. The cluster recovered in 26 s, and yet epochs were
then up to **40 s** late, because one close in every few took 7 to 9 s.

When a request is late, the client turns to another node, and *prefers* that one from then on. It did so even if the
first then answered. A close is often late behind a backlog, so the client kept moving from a live node to dead ones,
and waited longer at each of those, by the square of their number. Copying sooner had made this likelier. Now the node
that answers becomes the preferred one, and a close's waits grow only in proportion. We then lost the same 13 nodes
again, earlier in the run. The backlog fell steadily, from 21 s to nothing, though one close still took over 6 s.
[We misread that.](checkpoint-age.md#the-client)
