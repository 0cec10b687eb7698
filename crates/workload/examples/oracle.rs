//! Times the oracle.
//!
//! `cargo run --release -p tidewater-workload --example oracle -- identity 1 1000`

use tidewater_workload::{Recipe, Workload, oracle};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let workload = Workload::new(Recipe::new(arguments[0].parse()?, arguments[1].parse()?, 1))?;
    let started = std::time::Instant::now();
    let digests = oracle::digests(&workload, 0..arguments[2].parse()?)?;
    println!(
        "{} digests in {:.1?}, ending {:016x?}",
        digests.len(),
        started.elapsed(),
        digests.last()
    );
    Ok(())
}
