# What a change costs with ghosts

**Measuring and testing.** On five fresh `ordinary` seeds a change takes 31 to 59% less CPU than with segments, and
the job and its checkpoints send about a third of the bytes. A link takes more memory, and 76% more on `payments`. The
aims for CPU and bytes are still missed.

## The method

We compared 7501e45b, which has segments, with the code of e13b122d, which has ghosts with middles and the new saving.
The two took turns on a machine of 32 AMD EPYC cores that ran nothing else, though its host had other tenants. There
were three rounds, with no warm-up. The seeds were drawn at random after the builds' sources were fixed, and the script
and the generator are the same in both.

```sh
cargo build --release -p tidewater-program
scripts/scorecard.py --programs target/release --shapes SHAPE --seeds SEED --no-counts --json
```

That is the full size: eight nodes of 4 threads, 32 workers, one replica, scale 0.15, and the last 24 of 36 epochs.
**Only seed 972547 ran three times,** once in each round. Every other row ran once, so that five seeds would fit in the
time. For 512 workers, a copy of the script gave `init` that number, with the same threads. Every answer that was
checked was right, in all twenty runs.

## The figures

Cells are segments → ghosts, and no run is left out. CPU and bytes are for a change, unless the heading says otherwise.

| Run | CPU, µs | The job's bytes | Input and ledger | Checkpoints | Written |
|---|--:|--:|--:|--:|--:|
| 972547, first | 23.5 → 12.4 | 113 → 34.0 | 41.3 → 40.4 | 774 → 267 | 889 → 367 |
| 972547, second | 22.4 → 10.3 | 113 → 34.1 | 41.4 → 40.2 | 775 → 261 | 890 → 346 |
| 972547, third | 23.0 → 12.4 | 113 → 34.2 | 41.7 → 40.2 | 777 → 271 | 897 → 375 |
| 304346 | 31.3 → 21.6 | 200 → 93.2 | 43.0 → 40.7 | 1,620 → 605 | 1,742 → 876 |
| 428229 | 32.0 → 13.1 | 154 → 52.6 | 41.2 → 40.3 | 1,066 → 297 | 1,216 → 470 |
| 221244 | 25.7 → 14.2 | 132 → 39.1 | 41.7 → 40.7 | 1,164 → 364 | 1,289 → 520 |
| 504467 | 32.3 → 18.7 | 182 → 60.5 | 41.9 → 41.4 | 1,428 → 458 | 1,645 → 602 |
| 972547, 512 workers | 37.8 → 17.4 | 132 → 45.2 | 43.3 → 40.8 | 729 → 250 | 844 → 345 |
| `payments` | 18.5 → 8.8 | 111 → 41.0 | 41.3 → 40.2 | 645 → 87.0 | 470 → 180 |
| `team` | 89.8 → 79.2 | 391 → 286 | 269 → 268 | 1,892 → 673 | 2,309 → 1,128 |

| Run | Peak memory for a link, bytes | CPU for a loaded row, µs | p50, ms | Worst, ms |
|---|--:|--:|--:|--:|
| 972547, first | 311 → 334 | 5.8 → 5.6 | 77.3 → 52.7 | 104 → 62.3 |
| 972547, second | 312 → 334 | 4.9 → 4.5 | 73.2 → 46.0 | 93.4 → 47.9 |
| 972547, third | 311 → 329 | 5.0 → 5.8 | 77.8 → 53.6 | 93.8 → 63.5 |
| 304346 | 265 → 292 | 5.2 → 6.3 | 70.7 → 52.7 | 79.8 → 65.7 |
| 428229 | 269 → 300 | 4.8 → 4.7 | 81.7 → 40.5 | 93.3 → 48.1 |
| 221244 | 233 → 250 | 4.3 → 4.9 | 64.3 → 46.5 | 72.2 → 54.1 |
| 504467 | 244 → 250 | 4.4 → 6.2 | 80.2 → 50.5 | 96.9 → 61.8 |
| 972547, 512 workers | 336 → 326 | 9.3 → 5.3 | 96.3 → 50.0 | 109 → 54.3 |
| `payments` | 72.8 → 128 | 3.9 → 4.4 | 60.7 → 41.7 | 66.5 → 53.7 |
| `team` | 798 → 848 | 15.4 → 14.8 | 115 → 109 | 125 → 118 |

On the seed that was repeated, CPU differed by a fifth between the runs of ghosts, and the bytes sent by 4% or less. So
read a single run's CPU as good to about a fifth. The cores waited 25, 1 and 13 s in all for their host in the rounds of
segments, and 13, 24 and 3 s in those of ghosts.

## Beside the aims

| For a change, on the worst seed | Aim | Segments | Ghosts | Over by | Seeds that meet it |
|---|--:|--:|--:|--:|--:|
| CPU, µs | 6 | 32.3 | 21.6 | **3.6 times** | 0 |
| The job's bytes | 70 | 200 | 93.2 | **1.3 times** | 4 |
| Bytes for checkpoints | 250 | 1,620 | 605 | **2.4 times** | 0 |

The CPU is that of the whole node, with HTTP, the ledger and saving. Seed 304346 is the worst for ghosts in all three.

## What got worse, or no better

- **Memory is higher on every seed,** by 2 to 12%. `payments` takes 76% more, and `team` 6% more. Only the run with 512
  workers took less. These are peaks with plenty of memory free, and we did not measure the state itself.
- **A load is no cheaper with 32 workers.** A row took 4.5 to 6.3 µs on `ordinary`, against 4.3 to 5.8.
- **`team` gains only 12% in CPU,** which is within the spread of single runs. Its checkpoints did fall by two thirds.

## What this leaves out

We did not run `identity-skewed`, and took no counts after the close. Saving changed along with the job, and nothing
here says which gained what. At scale 0.15 the top is not the limit, so these runs do not say whether a cluster keeps up
at scale 1. [Where the time goes](where-the-time-goes.md) does.

## The last release's table

The manual had this until ghosts came. It is one run of release 63785029, with the worst of five other seeds.

| | Floor | `ordinary` | `payments` | `identity-skewed` | `team` |
|---|--:|--:|--:|--:|--:|
| CPU for a change, µs | 0.9 | 41.3 | 20.0 | 21.9 | 97.5 |
| Bytes sent for a change: the job | 34 | 284 | 122 | 130 | 516 |
| Bytes sent for a change: input and ledger | 34 | 43.5 | 42.3 | 42.7 | 268 |
| Bytes sent for a change: checkpoints | 78 | 2,253 | 957 | 1,077 | 2,086 |
| Bytes written for a change | 112 | 2,356 | 911 | 1,071 | 2,304 |
| Peak memory for a link, bytes | 16 | 335 | 76.7 | 204 | 945 |
| CPU for a loaded row, µs | 0.4 | 5.0 | 4.0 | 5.1 | 18.4 |
| Latency here at p50, ms |  | 98.0 | 55.3 | 70.8 | 181 |
| Latency here at worst, ms |  | 242 | 62.5 | 78.8 | 202 |
| Barriers after the close | 1 | 5.0 | 2.0 | 2.0 | - |
| Hops after the close | 5 | 31.4 | 15.0 | 16.2 | - |
| MB to the busiest ranks after the close | 0.13 | 7.3 | 1.9 | 2.7 | - |
| Foretold latency on 128 machines, ms |  | 602 | 347 | 363 | - |
| Foretold time for an epoch once behind, ms |  | 1,359 | 680 | 823 | - |
