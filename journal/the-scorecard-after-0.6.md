# The scorecard after the work on speed

**The real machine.** A change takes a sixth to a third less CPU than in 0.6, and checkpoints send a third to a half as
many bytes. Latency and memory are about the same.

`scripts/scorecard.py --no-counts` ran release builds of `0a7c3023` and `ac791bc1` in turn, three times each, on 32
cores that ran nothing else. Every answer that it checked was right. Seed 769681 was 0.6's worst for checkpoints, and
ran the usual 36 epochs. The others were drawn for these runs, and ran 24. Cells are the median and the range.

| Seed | Build | CPU for a change, µs | Job's bytes | Checkpoints' bytes | Peak bytes for a link | CPU for a loaded row, µs | Median, ms | Worst, ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `ordinary` 769681 | 0.6 | 14.0 (13.6–16.8) | 70.2 (70.0–70.3) | 427 (407–428) | 254 (252–257) | 5.1 (4.8–6.5) | 46.5 (44.8–53.3) | 55.0 (51.4–58.3) |
| `ordinary` 769681 | After | 11.5 (11.5–12.4) | 70.2 (70.0–70.2) | 175 (175–176) | 246 (246–251) | 5.0 (4.8–5.1) | 45.0 (44.9–49.3) | 52.9 (50.7–55.2) |
| `ordinary` 338165 | 0.6 | 18.4 (16.8–18.8) | 89.6 (89.4–89.6) | 695 (640–696) | 318 (318–321) | 4.9 (4.7–5.3) | 51.2 (48.8–53.0) | 57.2 (56.0–58.3) |
| `ordinary` 338165 | After | 11.6 (11.4–12.2) | 89.9 (89.8–90.0) | 248 (248–248) | 327 (325–329) | 4.7 (4.6–4.9) | 46.9 (46.0–51.7) | 54.0 (50.7–58.1) |
| `ordinary` 167647 | 0.6 | 13.2 (12.8–14.4) | 35.6 (35.5–35.6) | 390 (372–403) | 255 (254–258) | 4.7 (4.4–4.8) | 38.6 (36.4–41.7) | 42.3 (38.5–50.9) |
| `ordinary` 167647 | After | 11.1 (10.8–11.3) | 34.8 (34.8–34.9) | 134 (134–134) | 256 (249–256) | 4.7 (4.6–4.9) | 39.2 (38.6–41.1) | 46.6 (45.2–53.4) |
| `team` 584553 | 0.6 | 74.8 (72.3–84.1) | 272 (272–272) | 730 (729–731) | 756 (755–769) | 15.0 (14.2–16.1) | 106 (104–120) | 114 (111–130) |
| `team` 584553 | After | 62.3 (60.3–64.6) | 272 (272–273) | 401 (401–402) | 748 (746–761) | 14.6 (14.2–14.9) | 106 (103–108) | 111 (109–114) |

The host delayed 0.6's runs more. In the quietest pair the CPU fell by 18, 32, 18 and 14%.

**The aim of 200 bytes of checkpoints is met on the seed that set it, and missed on a fresh one.** Each change's own
gain is in [coded numbers](coded-numbers.md), [fewer images](fewer-images.md),
[shards at the peak](shards-at-the-peak.md), [rounds of look-ups](rounds-of-look-ups.md) and
[a team's row](overheads-of-a-teams-row.md). [On 128 machines](where-the-time-goes.md#the-peak-again) latency has not
fallen.
