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
