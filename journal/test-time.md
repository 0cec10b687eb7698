# Where the test command's time goes

**Measuring and testing.** Compile the product once for all the tests. A cold run on two cores still takes 21 minutes.

Compile the product once and take the debug checks out of one dependency, which saves a quarter of the CPU without
touching a seed, a fault or a limit.

## The problem

From a fresh clone, `.ci/run` took 41 minutes of CPU, and 27 in all on two cores. We timed each crate with
`cargo build --timings` and each test program with `time`, and profiled the slowest. The machine was busy with other
work throughout, so the figures are rough.

| What we found | CPU before | After | The change |
|---|--:|--:|---|
| The product was compiled twice. The tests turn on more features of `serde` and others than `cargo build` does, so 58 crates differed. | 330 s | 0 | The later steps run the programs that the tests built ([`programs.rs`](../xtask/src/programs.rs)). |
| 44% of the cluster simulator's tests was one function of the Reed-Solomon library, a fixed cost of every decoding. | 235 s | 135 s | That library is built without debug checks. Our own crates keep theirs. |
| The ledger's tests, by the same change | 52 s | 29 s | |
| Compiling `timely` and the one test that uses it | 116 s | 46 s | It is not optimised. The test runs a second longer. |

We had expected the simulator's time to be in its event queue or its checkers. Neither reached 3%.

## What it costs

No test now *runs* the program exactly as it ships. The one that is tested has the ledger's planted bugs compiled in,
with nothing to switch them on, as the tests of real processes always had. The shipping features are linted instead,
which they were not before, and benchmarks and checks on real machines use a release build. Nor does the check of the
README go through `cargo run` any more.

## What we left

The whole now takes 31 minutes of CPU, and 21 in all on two cores: 3 to lint, 8 to compile the tests, 6 to run them, and
4 for the documents, the acceptance tests and the black-box checker.

Tests of real processes mostly wait, so running them beside the simulators would save a few minutes more. We did not try
it: on two cores it would starve fault tests that have deadlines. Optimising the server less would do the same.

## Side by side

The command had grown to 25 minutes on 32 cores, nearly all of it waiting for one test at a time. It now runs in stages,
with `cargo-nextest` and `pytest-xdist`. These times are from a fresh clone, while other builds kept the load average
near 40:

| Stage | Its steps, in seconds |
|---|---|
| Compile and install | tests 279, release 184, lints 142, nextest 123, Python 118 |
| Test | reproductions 349, core tests 313, acceptance 252, other Rust tests 215, checker 177 |

That run took 645 s in all. Tests are now separate processes, so each claims its block of ports with a UDP socket.

**It was wrong to run the checker beside the reproductions.** In two later runs it reported recoveries of 32 to 49 s,
and the documents' commands took 165 and 236 s, though the demo runs for ten. In the second, processes were waiting for
the disk 40% of the time. Beside everything but the reproductions and the documents it passed in 88 s. It now has a
stage of its own again, with its limits unchanged.

## Upgrades from the last release

The command now builds release 0.5 in its first stage, and upgrades running clusters of it in the last. That build has a
folder of its own, the lowest level of optimisation above none, and no assertions. It took 25 to 29 minutes of CPU on a
busy machine, which is under a minute of 32 cores. The upgrades took 95 s and mostly wait, so they run beside the
checker.

We did not try to share the dependencies' build products. Cargo would make the two builds take turns, and the tests turn
on other features of many dependencies. Nor did we try the release unoptimised, since the rolling upgrade may delay no
epoch past 2 s.

The source is pinned as an archive, so that a checkout without history passes too.
