# What a change costs after the lean job

**Measuring and testing.** On two fresh `ordinary` seeds a change takes a sixth less CPU, and its checkpoints a quarter
fewer bytes. A patch that has not shipped gains as much again, or more. The aims are missed either way.

## The method

We compared a7304482, from before the job and its checkpoints were made leaner, with 07e7d74d, which has what is now
`experiments/catching-up.patch`. The two took turns on a machine of 32 AMD EPYC cores that ran nothing else, though its
host had other tenants. Each ran three times, with no warm-up. The seeds were drawn at random, and the script is the
same in both commits.

```sh
cargo build --release -p tidewater-program -p tidewater-sim
for seed in 49412 822472; do
    scripts/scorecard.py --programs target/release --shapes ordinary --seeds $seed --no-counts --json
done
```

That is the full size: eight nodes of 4 threads, one replica, scale 0.15, and the last 24 of 36 epochs. The answers were
right in all twelve runs.

## The figures

Each cell is the median of three runs, with their range. No run is left out.

| | 49412, before | 49412, after | 822472, before | 822472, after |
|---|--:|--:|--:|--:|
| CPU for a change, µs | 27.4 (26.7–28.8) | 20.1 (19.4–23.2) | 31.9 (29.8–33.0) | 22.9 (22.1–24.6) |
| Bytes for a change: the job | 245 (244–245) | 144 (143–146) | 196 (196–197) | 124 (124–124) |
| Input and ledger | 41.7 (41.7–42.0) | 40.4 (40.2–42.6) | 42.1 (42.0–42.4) | 40.8 (40.4–42.1) |
| Checkpoints | 1,028 (1,028–1,033) | 288 (287–300) | 1,447 (1,441–1,450) | 501 (410–502) |
| Written | 1,142 (1,137–1,148) | 299 (299–322) | 1,691 (1,686–1,693) | 600 (445–608) |
| Peak memory for a link, bytes | 269 (266–274) | 248 (247–251) | 282 (279–287) | 258 (257–263) |
| CPU for a loaded row, µs | 5.2 (4.9–6.1) | 5.0 (5.0–5.2) | 4.9 (4.7–5.2) | 4.8 (4.7–5.5) |
| Latency at p50, ms | 104 (98–108) | 87 (84–157) | 75 (68–78) | 65 (64–112) |
| Latency at worst, ms | 124 (115–136) | 107 (102–336) | 88 (77–96) | 76 (68–279) |

For CPU a change, the bytes of the job, of checkpoints and written, and memory, every run after is better than every run
before. Input and loading cost what they did.

## Beside the aims

The aims are for the worst of five seeds. These are the worse of two, so five would be no better.

| For a change | Aim | Before, median | After, median | After, worst run | The median is over by |
|---|--:|--:|--:|--:|--:|
| CPU, µs (issue 70) | 6 | 31.9 | 22.9 | 24.6 | **3.8 times** |
| The job's bytes (issue 70) | 70 | 245 | 144 | 146 | **2.1 times** |
| Bytes for checkpoints (issue 72) | 250 | 1,447 | 501 | 502 | **2.0 times** |

All three are missed, on both seeds. CPU is the furthest off.

## The worse runs

The last round of 07e7d74d was the slowest on both seeds: 157 and 112 ms at p50, and **336** and 279 ms at worst. It
also gave the highest CPU and memory, and the low end of the bytes for checkpoints. During it the machine's cores waited
909 s in all for their host, against 2 to 27 s in each of the other five rounds. So other tenants are the likely cause.
But a7304482 met no such round, so we cannot say how it would have fared. The other two rounds had a p50 below any of
a7304482's on the same seed. The ranges of latency overlap, and we did not run again.

## Without the patch

The product has 3e779817's code, which lacks [the patch](catching-up.md). A second benchmark ran it in turn with
07e7d74d, in the same way, on a quiet host. All answers were right.

| | 49412, product | 49412, patch | 822472, product | 822472, patch |
|---|--:|--:|--:|--:|
| CPU for a change, µs | 23.2 (22.7–23.7) | 19.9 (18.3–19.9) | 26.9 (24.9–26.9) | 21.2 (20.3–22.6) |
| Bytes for a change: the job | 145 (144–147) | 146 (146–146) | 126 (125–126) | 124 (123–124) |
| Checkpoints | 764 (763–775) | 297 (283–311) | 1,025 (1,020–1,039) | 455 (416–484) |
| Written | 816 (809–821) | 311 (290–336) | 1,148 (1,138–1,165) | 511 (430–571) |
| Peak memory for a link, bytes | 260 (260–261) | 245 (244–251) | 266 (264–268) | 257 (257–261) |
| Latency at p50, ms | 86 (85–87) | 90 (82–92) | 64 (59–65) | 65 (61–65) |
| Latency at worst, ms | 98 (94–108) | 106 (98–111) | 78 (69–80) | 73 (67–80) |

So the patch alone more than halves the bytes of checkpoints, and saves 14 to 21% of the CPU. The product and a7304482
did not run in turn, so the gain between them is from two benchmarks.

## What this leaves out

We ran no other shape, and took no counts after the close. The manual's table for release 63785029 has other seeds, so
the gain cannot be read from it. Nothing here says which change gained what.
