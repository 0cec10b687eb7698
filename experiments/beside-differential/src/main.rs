//! Times five jobs on both systems, alternately and each in a new process, and compares their digests.
//!
//! ```sh
//! cargo run --release -- RUNS THREADS NODES [JOB…]
//! ```

use std::process::Command;
use std::time::Duration;

use beside_differential::workload::Workload;
use beside_differential::{ours, theirs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOBS: [&str; 5] = ["distances", "components", "cycles", "join", "pagerank"];
const EPOCHS: usize = 20;
const CHANGES: u64 = 1000;

fn run_once(system: &str, job: &str, threads: usize, nodes: u64) {
    let workload = Workload { nodes, changes: CHANGES, epochs: EPOCHS as u64 };
    let pace = theirs::Pace { rest: Duration::ZERO, longest: Duration::MAX };
    let mut outcome = match system {
        "ours" => ours::run(job.to_owned(), threads, workload),
        _ => theirs::run(job.to_owned(), timely::Config::process(threads), workload, pace),
    };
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
            let run = Command::new(program)
                .args([runs, threads, nodes, job])
                .env("SYSTEM", system)
                .output();
            let line = String::from_utf8(run.unwrap().stdout).unwrap();
            let (figures, digest) = line.split_once(';').expect("the run failed");
            println!("{job:10} {system:6} {figures}");
            digests.push(digest.to_owned());
        }
        assert!(digests.iter().all(|it| *it == digests[0]), "the answers differ: {digests:?}");
    }
}
