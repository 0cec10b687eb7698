//! Weighs and times one checkpoint of the job, with no ledger or network around it.
//!
//! `cargo run --release --example checkpoint -- SHAPE SCALE WORKERS BEFORE DURING [SEED]`
//!
//! The cut is made after `BEFORE` epochs, and saved only after `DURING` more. It is then restored
//! into a second engine. All the times are those of one thread.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};
use std::{env, thread};

use tidewater::{Epoch, Saved, SegmentSet, WorkerId};
use tidewater_pool::Standalone;
use tidewater_rings::{Change, LINKS, dataflow};
use tidewater_workload::{Part, Recipe, Workload};

const BACKLOG_BYTES: usize = 64 << 20;
const THREADS: usize = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [shape, scale, workers, before, during, seed @ ..] = &arguments[..] else {
        return Err("give SHAPE SCALE WORKERS BEFORE DURING [SEED]".into());
    };
    let seed = seed.first().map_or(Ok(1), |seed| seed.parse())?;
    let workload = Workload::new(Recipe::new(shape.parse()?, scale.parse()?, seed))?;
    let (workers, cut) = (workers.parse()?, Epoch(before.parse()?));
    let run = Standalone::start(dataflow, workers, THREADS)?;
    for epoch in 0..=cut.0 + during.parse::<u64>()? {
        feed(&run, &workload, epoch);
        run.engine().close(Epoch(epoch), epoch == cut.0);
        run.wait_for(Epoch(epoch));
    }

    let started = Instant::now();
    let chunks: Vec<_> = (0..workers).map(|it| save(&run, WorkerId(it), cut)).collect();
    println!("saved in {:.2?}", started.elapsed());
    weigh(&chunks)?;

    let (second, started) = (Standalone::start(dataflow, workers, 1)?, Instant::now());
    for (worker, chunk) in (0..).map(WorkerId).zip(&chunks) {
        second.engine().restore(worker, chunk.as_ref(), SegmentSet::ALL)?;
    }
    println!("restored in {:.2?}", started.elapsed());
    Ok(())
}

fn feed(run: &Standalone, workload: &Workload, epoch: u64) {
    for piece in workload.pieces(epoch, Part::WHOLE, 50_000) {
        while run.engine().backlog_bytes() > BACKLOG_BYTES {
            thread::sleep(Duration::from_millis(1));
        }
        let changes = workload.changes(epoch, piece).into_iter();
        let changes = changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta });
        run.feed(LINKS, Epoch(epoch), &changes.collect::<Vec<_>>());
    }
}

/// One worker's state, as one chunk.
fn save(run: &Standalone, worker: WorkerId, cut: Epoch) -> impl AsRef<[u8]> + use<> {
    match run.engine().save(worker, cut, usize::MAX) {
        Saved::Chunk { bytes, last: true, .. } => bytes,
        other => panic!("a complete epoch is saved whole, but this gave {other:?}"),
    }
}

/// Prints the bytes of each keyed state.
fn weigh(chunks: &[impl AsRef<[u8]>]) -> std::io::Result<()> {
    let mut states = BTreeMap::<String, usize>::new();
    for chunk in chunks {
        for (name, bytes) in Saved::bytes_by_state(chunk.as_ref(), SegmentSet::ALL)? {
            *states.entry(name).or_default() += bytes;
        }
    }
    states.iter().for_each(|(name, bytes)| println!("{name:>24} {:8.1} MB", *bytes as f64 / 1e6));
    Ok(())
}
