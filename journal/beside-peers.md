# The rings job beside its peers and its past

**The rings job.** Time every contender with one script, on one file and the same cores, and compare every digest.

## The problem

Our figures for differential-dataflow, one thread and recomputation came from different graphs, cores and days. The
programs were not in the repository, and differential's printed a checksum that could not be compared with ours.

## The choices

- **The peers are a crate outside the workspace,** in `experiments/peers`, so the tests do not build differential.
- **Each epoch is given whole.** The peers cannot use rows as they arise, and a paced run would hide most of our work
  before the close. So these latencies are not those of the target.
- **Scale 0.02.** Differential already takes 22 GiB there, and two and a half minutes for `payments`.
- **The union-find judges.** It starts afresh in every epoch, and shares no code with the job.

## The runs

The two shapes ran side by side, on 8 cores each of an idle machine of 32, with seed 9301. "Now" is `73fa34e9`. Our own
time limit ended differential's second run of `payments`. All 41 digests agreed in every other run. In the last two
rounds the machine waited for its host, which shows in `edfac79`'s third.

| `payments` | Load, s | p50, ms | Worst, ms | CPU an epoch, ms | Peak, MiB |
|---|--:|--:|--:|--:|--:|
| Now | 9.9, 11.3, 10.1 | 36, 37, 37 | 78, 73, 82 | 239, 246, 256 | 1972, 1969, 1941 |
| `edfac79` | 13.9, 15.7, 19.8 | 41, 44, 81 | 72, 84, 142 | 257, 278, 443 | 1714, 1839, 1802 |
| `1f219e0` | 23.7, 26.2, 28.4 | 31, 53, 39 | 20358, 21621, 21125 | 4650, 5225, 5052 | 7931, 7275, 8183 |
| Differential | 27.6, 26.8 | 2640, 2719 | 14691, 18403 | 25768, 29052 | 22243, 21286 |
| Forest | 7.4, 7.6, 7.6 | 21, 23, 25 | 32, 36, 37 | 22, 24, 25 | 1070, 1070, 1070 |
| Union-find | 4.0, 4.3, 5.8 | 143, 155, 153 | 157, 173, 173 | 1129, 1221, 1183 | 1042, 1040, 1042 |

| `identity` | Load, s | p50, ms | Worst, ms | CPU an epoch, ms | Peak, MiB |
|---|--:|--:|--:|--:|--:|
| Now | 4.6, 5.5, 4.8 | 32, 34, 33 | 50, 47, 55 | 194, 209, 198 | 1561, 1555, 1531 |
| `edfac79` | 5.1, 5.6, 5.4 | 31, 37, 36 | 53, 66, 58 | 185, 223, 230 | 1549, 1578, 1553 |
| `1f219e0` | 3.7, 3.7, 4.1 | 34, 36, 38 | 586, 512, 649 | 306, 304, 323 | 2611, 2566, 2520 |
| Differential | 11.3, 13.4, 13.4 | 451, 471, 571 | 1862, 1907, 2497 | 4073, 4315, 5135 | 2824, 2836, 2808 |
| Forest | 3.1, 3.2, 3.4 | 10, 11, 11 | 15, 16, 15 | 11, 12, 12 | 866, 867, 866 |
| Union-find | 2.4, 2.4, 3.7 | 50, 53, 62 | 54, 62, 81 | 395, 421, 498 | 523, 521, 540 |

## What they say

- **On one node, the median has not improved since the first version.** The worst epoch and the memory have.
- **We are barely ahead of `edfac79` here,** and a tenth larger on `payments`. Our loads gained less time than CPU,
  perhaps because one producer reads the file.
- **One thread wins at this size,** with about 0.55 µs a change against our 6. An earlier run of it at scale 1 took 2.5
  s an epoch for `payments`, and 1.1 s for `identity`.
- **Differential is far slower on `payments` than we had measured before,** which was about 100 ms at half this size on
  16 cores, with a graph whose largest ring kept its name. We have not found all of that gap. Its workers spin, which
  counts as CPU. It runs its library's general algorithm, and one written for this job could do better.
