//! Running many seeds side by side, and reporting on them.

use std::any::Any;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::Options;

/// How one seed ended: well, or with a description of the promise that was broken.
pub type Outcome = Result<(), String>;

/// A seed that broke a promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What went wrong.
    pub violation: String,
}

/// Runs every seed, on all cores, and returns those that failed, in order. A panic is a failure.
pub fn run_seeds(seeds: Range<u64>, run: impl Fn(u64) -> Outcome + Sync) -> Vec<Failure> {
    let attempt = |seed| {
        let outcome = catch_unwind(AssertUnwindSafe(|| run(seed)));
        let violation = outcome.unwrap_or_else(|panic| Err(describe(&*panic))).err()?;
        Some(Failure { seed, violation })
    };
    // Seeds differ a thousandfold in cost, so they are handed out one at a time.
    let mut failures: Vec<Failure> = seeds.par_bridge().filter_map(attempt).collect();
    failures.sort_by_key(|failure| failure.seed);
    failures
}

fn describe(panic: &(dyn Any + Send)) -> String {
    let owned = panic.downcast_ref::<String>().map(String::as_str);
    format!("panic: {}", owned.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message"))
}

/// The last line of a simulator's output.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// How many seeds were run.
    pub seeds: u64,
    /// How many of them broke a promise.
    pub violations: usize,
    /// Progress messages that the busiest machine sent and received, without faults, if measured.
    pub progress_messages_per_epoch: Option<f64>,
    /// The bytes in those messages.
    pub progress_bytes_per_epoch: Option<f64>,
    /// Whatever else this simulator measured.
    #[serde(flatten)]
    pub more: Map<String, Value>,
}

impl Summary {
    /// Prints each failure with the command that repeats it, and then this summary.
    pub fn print(&self, simulator: &str, options: &Options, failures: &[Failure]) {
        for Failure { seed, violation } in failures {
            let repeat = options.command_to_repeat(simulator, *seed);
            if options.json {
                println!("{}", json!({ "seed": seed, "violation": violation, "repeat": repeat }));
            } else {
                println!("seed {seed}: {violation}\n  repeat with: {repeat}");
            }
        }
        if options.json {
            println!("{}", json!(self));
            return;
        }
        self.more.iter().for_each(|(name, value)| println!("{}: {value}", name.replace('_', " ")));
        let traffic = self.progress_messages_per_epoch.zip(self.progress_bytes_per_epoch);
        let traffic = traffic.map_or(String::new(), |(messages, bytes)| {
            format!(
                "; the busiest machine handles {messages:.0} progress messages and {bytes:.0} \
                 bytes an epoch"
            )
        });
        println!("{} seeds, {} violations{traffic}", self.seeds, self.violations);
    }
}
