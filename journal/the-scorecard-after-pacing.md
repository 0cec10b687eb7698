# The scorecard after pacing and the one formula

**Measuring and testing.** Pacing input and the new admission cost under 5% of CPU, bytes and memory.

This compares 62b7ccef, which lacks the last fixes of prices and ids, with 44df8bb4. **All 24 measurements exited 0, so
every answer that was checked was right.** The medians of CPU, bytes and memory are within 5% of the earlier commit's.
The worst latency rose on two seeds of four, and on one of them by more than the noise.

## Method

Release builds on 32 AMD EPYC cores of a virtual machine that ran nothing else, on a shared host. Three runs of each
commit in turn, 44df8bb4 first, with no warm-up. Each measurement starts 8 node processes of 4 threads. The script is
the same in both commits. Seed 886504 was drawn at random for this comparison, and the other three were measured before.

```sh
CARGO_TARGET_DIR=target CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release -p tidewater-program --bin tidewater
card() { python3 scripts/scorecard.py --programs target/release --no-counts --json "$@"; }
card --port 12100 --shapes ordinary --seeds 769681    # the default 36 epochs
card --port 12200 --shapes ordinary --seeds 338165 --epochs 24
card --port 12300 --shapes ordinary --seeds 886504 --epochs 24
card --port 12400 --shapes team --team-seeds 584553 --epochs 24
```

Runs took 177, 166 and 164 s for 44df8bb4, and 178, 166 and 169 s for 62b7ccef. The CPUs waited for their host for 68, 9
and 10 s in the former, and 122, 8 and 15 s in the latter. So the first pair was noisy, and 62b7ccef had the worse of
it. Not run: the counts after the close, `payments`, `identity-skewed`.

## Medians (ranges)

The job's, checkpoints', input and written bytes are for one change.

| Seed | Commit | CPU for a change, µs | Job's bytes | Checkpoints' bytes | Peak bytes for a link | CPU for a loaded row, µs | Median latency, ms | Worst latency, ms | Input bytes | Written bytes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ordinary` 769681 | 44df8bb4 | 12.2 (11.0–12.6) | 70.0 (69.9–70.2) | 175 (174–176) | 250 (243–251) | 5.0 (4.7–6.2) | 50.5 (43.0–52.4) | 55.6 (48.8–58.1) | 40.1 (40.1–40.1) | 268 (261–268) |
| `ordinary` 769681 | 62b7ccef | 12.6 (10.8–14.7) | 70.1 (70.0–70.2) | 176 (174–186) | 253 (246–254) | 5.1 (4.9–5.3) | 49.6 (42.4–59.2) | 66.3 (47.7–69.4) | 40.2 (40.1–40.3) | 268 (261–305) |
| `ordinary` 338165 | 44df8bb4 | 12.7 (12.4–13.0) | 89.9 (89.8–89.9) | 249 (248–249) | 329 (318–334) | 4.9 (4.9–5.0) | 53.0 (50.6–53.2) | 57.5 (57.0–60.4) | 40.1 (40.1–40.1) | 281 (280–282) |
| `ordinary` 338165 | 62b7ccef | 13.2 (12.0–14.3) | 89.9 (89.8–90.0) | 248 (248–248) | 326 (323–328) | 5.1 (4.8–5.3) | 56.0 (50.1–61.4) | **64.3 (63.4–65.0)** | 40.1 (40.1–40.1) | 281 (280–281) |
| `ordinary` 886504 | 44df8bb4 | 10.1 (9.5–11.1) | 58.4 (58.4–58.5) | 148 (148–148) | 349 (339–353) | 5.4 (5.2–5.5) | 50.8 (48.0–60.1) | 59.3 (57.1–65.5) | 40.2 (40.2–40.2) | 263 (262–263) |
| `ordinary` 886504 | 62b7ccef | 10.0 (9.7–10.1) | 58.3 (58.1–58.3) | 146 (146–148) | 347 (341–348) | 5.3 (5.2–5.3) | 50.3 (48.9–53.9) | 56.3 (55.2–58.1) | 40.4 (40.2–40.4) | 261 (261–263) |
| `team` 584553 | 44df8bb4 | 68.6 (65.6–79.7) | 271 (271–272) | 426 (409–433) | 737 (735–755) | 16.0 (15.8–16.7) | 114 (108–139) | 120 (120–146) | 262 (260–262) | 943 (933–982) |
| `team` 584553 | 62b7ccef | 69.2 (68.4–71.4) | 272 (272–272) | 416 (414–424) | 741 (741–742) | 15.6 (15.4–15.8) | 117 (116–122) | 124 (124–138) | 261 (261–261) | 968 (959–975) |

## What got worse

- **The worst latency on 338165 rose by 12%, from 57.5 to 64.3 ms.** It is the only figure for which every run of
  62b7ccef was worse than every run of 44df8bb4. It is one epoch of each run, there were only three runs, and no cause
  was sought.
- The worst latency on 769681 rose by 19%, from 55.6 to 66.3 ms, but the ranges overlap: in the quietest pair it fell
  from 55.6 to 47.7 ms. On 886504 it fell by 5% and on `team` it rose by 3%.
- On 338165, both CPU figures and the median latency are 4% to 6% higher, a little above the earlier commit's range.
  The ranges overlap, and all three were lower in the quietest pair.
- Four more medians lie above the earlier range, by 1% or less: checkpoints' bytes and peak memory on 769681, and input
  bytes on 769681 and 886504.
