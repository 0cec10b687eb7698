//! Works out what the job would ask of many machines: the hops from close to completion, and what
//! the busiest machine has to do in each.
//!
//! `cargo run --release --example hops -- SHAPE SCALE EPOCHS RANKS LATE_PERCENT [SEED [WORKERS]]`
//!
//! `LATE_PERCENT` of each epoch's changes arrive with the close, and the rest in good time: up to
//! 60% before the cut-off. By default a rank has one worker. Every digest is checked at the end.

mod network;

use std::error::Error;

use tidewater::Epoch;
use tidewater_workload::{Part, Recipe, Workload, oracle};

use self::network::{Cost, Network};

const EARLY_PERCENT: usize = 60;
/// How many links of the initial graph are in flight at once.
const LOADED_TOGETHER: u64 = 16 << 20;

/// What one epoch cost.
struct Row {
    /// From the cut-off to the end of the early pass.
    early: Cost,
    /// From the close to the end of loosening, and from there to completion.
    late: [Cost; 2],
    bytes_a_change: f64,
}

type Column = (&'static str, fn(&Row) -> f64);

const COLUMNS: [Column; 7] = [
    ("hops", |row| row.after_close().hops),
    ("CPU of the median rank, ms", |row| row.after_close().median_ms),
    ("CPU of the busiest beyond that, ms", |row| row.after_close().excess_ms),
    ("MB of the busiest", |row| row.after_close().megabytes),
    ("estimate from the close, ms", |row| row.after_close().estimate_ms()),
    ("estimate for the early pass, ms", |row| row.early.estimate_ms()),
    ("bytes a change", |row| row.bytes_a_change),
];

impl Row {
    fn after_close(&self) -> Cost {
        self.late[0] + self.late[1]
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shape, scale, epochs, ranks, late, rest @ ..] = &arguments[..] else {
        return Err("give SHAPE SCALE EPOCHS RANKS LATE_PERCENT [SEED [WORKERS]]".into());
    };
    let seed = rest.first().map_or(Ok(1), |seed| seed.parse())?;
    let recipe = Recipe::new(shape.parse()?, scale.parse()?, seed);
    let (workload, late) = (Workload::new(recipe)?, late.parse()?);
    let mut network = Network::new(ranks.parse()?, rest.get(1).unwrap_or(ranks).parse()?)?;

    for part in workload.pieces(0, Part::WHOLE, LOADED_TOGETHER) {
        network.feed(Epoch(0), &workload.changes(0, part));
        network.settle();
    }
    let (mut digests, mut rows) = (vec![network.finish(Epoch(0)).0], Vec::new());
    for epoch in 1..=epochs.parse()? {
        let (digest_change, row) = run(&mut network, &workload, epoch, late);
        digests.push(digests[digests.len() - 1].wrapping_add(digest_change));
        eprintln!("{epoch}: early {}; loosen {}; rest {}", row.early, row.late[0], row.late[1]);
        rows.push(row);
    }
    for (what, figure) in COLUMNS {
        rows.sort_by(|a, b| figure(a).total_cmp(&figure(b)));
        let at = |percent: usize| figure(&rows[(rows.len() * percent).div_ceil(100) - 1]);
        let [p50, p90, p99, worst] = [50, 90, 99, 100].map(at);
        println!("{what}: p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, worst {worst:.1}");
    }
    drop(network);
    assert_eq!(digests, oracle::digests(&workload, 0..digests.len() as u64)?);
    println!("all {} digests are right", digests.len());
    Ok(())
}

/// Runs one epoch. Returns the change in the digest too.
fn run(network: &mut Network, workload: &Workload, epoch: u64, late_percent: usize) -> (u64, Row) {
    let (changes, epoch) = (workload.changes(epoch, Part::WHOLE), Epoch(epoch));
    let (late, early) = changes.split_at(changes.len() * late_percent / 100);
    let (early, middling) = early.split_at(early.len().min(changes.len() * EARLY_PERCENT / 100));
    let bytes_before = network.bytes_sent;
    if !early.is_empty() {
        network.feed(epoch, early);
        network.settle();
        network.cut_off();
    }
    let early = network.settle();
    network.feed(epoch, middling);
    network.settle();
    network.feed(epoch, late);
    let (digest_change, late) = network.finish(epoch);
    let bytes_a_change = (network.bytes_sent - bytes_before) as f64 / changes.len() as f64;
    (digest_change, Row { early, late, bytes_a_change })
}
