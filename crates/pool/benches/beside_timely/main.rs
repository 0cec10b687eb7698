//! An empty loop barrier and a bulk exchange, on Tidewater and on `timely`, on the same cores.
//!
//! ```sh
//! cargo bench -p tidewater-pool --bench beside_timely                           # both, on 1, 2, 4 and 8 threads
//! taskset -c 0-3 cargo bench -p tidewater-pool --bench beside_timely -- 4       # both, on four chosen cores
//! cargo bench -p tidewater-pool --bench beside_timely -- barrier tidewater 4    # one side of one, for a profiler
//! ```
//!
//! Each side has one worker for each thread. Runs alternate, so that a noisy neighbour troubles
//! both alike, and each run's result is checked. A ratio below 1 means that Tidewater is faster.

mod barrier;
mod exchange;

use std::time::Duration;

/// The allocator that a node runs with. Both sides get it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUNS: usize = 5;

struct Benchmark {
    name: &'static str,
    /// What the time is divided by, and how many of them each worker does.
    unit: (&'static str, u64),
    tidewater: fn(usize) -> Duration,
    timely: fn(usize) -> Duration,
}

const BENCHMARKS: [Benchmark; 2] = [
    Benchmark {
        name: "barrier",
        unit: ("round", barrier::ROUNDS as u64),
        tidewater: barrier::on_tidewater,
        timely: barrier::on_timely,
    },
    Benchmark {
        name: "exchange",
        unit: ("record", exchange::RECORDS),
        tidewater: exchange::on_tidewater,
        timely: exchange::on_timely,
    },
];

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let named = |name: &str| words.iter().any(|word| word == name);
    let mut threads: Vec<usize> = words.iter().filter_map(|word| word.parse().ok()).collect();
    if threads.is_empty() {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        threads = [1, 2, 4, 8].into_iter().filter(|threads| *threads <= cores).collect();
    }

    println!("Nanoseconds on each thread: the median of {RUNS} runs (least-most).\n");
    println!("| benchmark | threads | Tidewater | timely | ratio |\n|---|--:|--:|--:|--:|");
    let all = !BENCHMARKS.iter().any(|benchmark| named(benchmark.name));
    for benchmark in BENCHMARKS.iter().filter(|benchmark| all || named(benchmark.name)) {
        for &threads in &threads {
            compare(benchmark, threads, [!named("timely"), !named("tidewater")]);
        }
    }
}

fn compare(benchmark: &Benchmark, threads: usize, wanted: [bool; 2]) {
    let Benchmark { name, unit: (unit, count), tidewater, timely } = benchmark;
    let time = |wanted, run: &fn(usize) -> Duration| match wanted {
        true => run(threads).as_nanos() as f64 / *count as f64,
        false => f64::NAN,
    };
    let pairs = (0..RUNS).map(|_| (time(wanted[0], tidewater), time(wanted[1], timely)));
    let mut times: [Vec<f64>; 2] = pairs.unzip().into();
    times.iter_mut().for_each(|times| times.sort_by(f64::total_cmp));
    let [ours, theirs] = times
        .each_ref()
        .map(|times| format!("{:.1} ({:.1}-{:.1})", times[RUNS / 2], times[0], times[RUNS - 1]));
    let ratio = times[0][RUNS / 2] / times[1][RUNS / 2];
    println!("| {name}, a {unit} | {threads} | {ours} | {theirs} | {ratio:.2} |");
}
