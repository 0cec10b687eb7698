//! Counts progress traffic under three designs: naive broadcast, sums by machine, and our tree.
//!
//! ```sh
//! cargo run --release -p tidewater-sim --example progress_traffic                  # 8 to 1,000 workers
//! cargo run --release -p tidewater-sim --example progress_traffic -- 500 4000      # other sizes
//! cargo run --release -p tidewater-sim --example progress_traffic -- --one-by-one  # no overlap
//! ```
//!
//! The job is 20 epochs of 40 iterations, with 4 workers to a machine. At every iteration each
//! worker sends one record to another, and then waits for all.
//!
//! The tree's figures are the packets that the engine sent. For the other two, the same engine is
//! run with every reporter (each worker, or each machine) directly under the root, and each report
//! that it makes is counted once for every recipient that a broadcast would have on other
//! machines. That flatters them: they get our summing and pacing, and pay for no acknowledgements.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_dataflow::Pacing;
use tidewater_sim::progress::{OVERLAPPING, Size, Traffic, Volume};

const WORKERS_TO_A_MACHINE: u32 = 4;

fn main() -> Result<(), String> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let one_by_one = words.iter().any(|word| word == "--one-by-one");
    let gap = if one_by_one { Duration::from_secs(2) } else { OVERLAPPING };
    let mut sizes: Vec<u32> = words.iter().filter_map(|word| word.parse().ok()).collect();
    if sizes.is_empty() {
        sizes = vec![8, 64, 512, 1000];
    }
    let rows = sizes.into_par_iter().map(|workers| {
        let size = Size { machines: workers.div_ceil(WORKERS_TO_A_MACHINE).max(2), workers };
        let broadcasts = || {
            rayon::join(|| broadcast(size, workers, gap), || broadcast(size, size.machines, gap))
        };
        let ((naive, summed), tree) = rayon::join(broadcasts, || tree(size, gap));
        Ok([row(size, "naive broadcast", naive?), row(size, "sums by machine", summed?), tree?])
    });
    let rows: Vec<_> = rows.collect::<Result<_, String>>()?;

    println!("For each epoch. The busiest machine's figures count what it sends and receives.\n");
    println!(
        "| workers | machines | traffic | messages | bytes | busiest: messages | busiest: bytes |"
    );
    println!("|--:|--:|---|--:|--:|--:|--:|");
    rows.iter().flatten().for_each(|(row, _)| println!("{row}"));
    println!();
    rows.iter().flatten().flat_map(|(_, note)| note).for_each(|note| println!("{note}"));
    Ok(())
}

/// A line of the table, and perhaps a note to go under it.
type Row = (String, Option<String>);

fn row(size: Size, traffic: &str, [all, busiest]: [Volume; 2]) -> Row {
    let figures = [all.messages, all.bytes, busiest.messages, busiest.bytes];
    let figures = figures.map(|figure| format!("{figure:.0}")).join(" | ");
    (format!("| {} | {} | {traffic} | {figures} |", size.workers, size.machines), None)
}

/// The traffic in all, and at an average machine, if each of `reporters` told all the others.
fn broadcast(size: Size, reporters: u32, gap: Duration) -> Result<[Volume; 2], String> {
    let report_gap = Pacing::for_ranks(size.machines).report_gap;
    let pacing = Pacing {
        fan_in: reporters,
        report_gap,
        advance_gap: report_gap,
        ..Pacing::for_ranks(reporters)
    };
    let traffic = Traffic::measure(Size { machines: reporters, ..size }, pacing, gap)?;
    let (reporters, machines) = (f64::from(reporters), f64::from(size.machines));
    // The root's own reports are not seen on the wire, so it is taken to be like the others.
    let reports = traffic.total(|load| load.reports).times(reporters / (reporters - 1.0));
    let all = reports.times(reporters - reporters / machines);
    Ok([all, all.times(2.0 / machines)])
}

fn tree(size: Size, gap: Duration) -> Result<Row, String> {
    let traffic = Traffic::measure(size, Pacing::for_ranks(size.machines), gap)?;
    let [(progress, _), (data, _)] =
        [("tree", true), ("(records)", false)].map(|(name, progress)| {
            let kind = |load: &tidewater_sim::progress::Load| {
                if progress { load.progress } else { load.data }
            };
            // Each packet is in two machines' loads.
            row(size, name, [traffic.total(kind).times(0.5), traffic.busiest(kind)])
        });
    let peers = traffic.loads.iter().map(|load| load.peers.len()).max().unwrap_or(0);
    let note = format!(
        "{} machines: {} epochs in flight, done in {:.0?}, at most {peers} peers to a machine.",
        size.machines, traffic.in_flight, traffic.duration
    );
    Ok((format!("{progress}\n{data}"), Some(note)))
}
