//! Times five jobs on both systems, alternately and each in a new process, and compares their digests.
//!
//! ```sh
//! cargo run --release -- RUNS THREADS NODES [JOB…]
//! ```

mod ours;
mod theirs;

use std::process::Command;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOBS: [&str; 5] = ["distances", "components", "cycles", "join", "pagerank"];
const EPOCHS: usize = 20;
const CHANGES: usize = 1000;
const PAGERANK_ITERATIONS: u32 = 20;

type Edge = (u64, u64);
/// The load, and then each epoch's changes.
type Workload = Vec<Vec<(Edge, i64)>>;
/// Each epoch's time, and what it added to the digest.
type Outcome = Vec<(Duration, u64)>;

/// Two random edges for each node. Each later epoch replaces some of them.
fn workload(nodes: u64) -> Workload {
    let mut random = fastrand::Rng::with_seed(1);
    let mut edge = |_| ((random.u64(..nodes), random.u64(..nodes)), 1);
    let mut epochs = vec![Vec::from_iter((0..2 * nodes as usize).map(&mut edge))];
    for epoch in 0..EPOCHS {
        let removed = epochs[0][epoch * CHANGES..][..CHANGES / 2].iter().map(|it| (it.0, -1));
        epochs.push(removed.chain((0..CHANGES / 2).map(&mut edge)).collect());
    }
    epochs
}

fn run_once(system: &str, job: &str, threads: usize, nodes: u64) {
    let run = if system == "ours" { ours::run } else { theirs::run };
    let mut outcome = run(job.to_owned(), threads, workload(nodes));
    let digests = outcome.iter().fold(0u64, |all, it| all.rotate_left(3) ^ it.1);
    outcome[1..].sort();
    let [load, median, worst] = [0, EPOCHS / 2, EPOCHS].map(|it| outcome[it].0.as_secs_f64() * 1e3);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    let peak = peak.parse::<u64>().unwrap() / 1024;
    print!(
        "load {load:6.0} ms, epoch {median:7.1} ms, worst {worst:7.1} ms, {peak:5} MiB; {digests:x}"
    );
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let [program, runs, threads, nodes, named @ ..] = &arguments[..] else {
        return eprintln!("give RUNS THREADS NODES, and any of {JOBS:?}");
    };
    if let Ok(system) = std::env::var("SYSTEM") {
        return run_once(&system, &named[0], threads.parse().unwrap(), nodes.parse().unwrap());
    }
    for job in JOBS.into_iter().filter(|job| named.is_empty() || named.contains(&job.to_string())) {
        let mut digests = Vec::new();
        for system in ["ours", "theirs"].repeat(runs.parse().unwrap()) {
            let run =
                Command::new(program).args([runs, threads, nodes, job]).env("SYSTEM", system).output();
            let line = String::from_utf8(run.unwrap().stdout).unwrap();
            let (figures, digest) = line.split_once(';').expect("the run failed");
            println!("{job:10} {system:6} {figures}");
            digests.push(digest.to_owned());
        }
        assert!(digests.iter().all(|it| *it == digests[0]), "the answers differ: {digests:?}");
    }
}
