//! Counts what the job would ask of a network: the hops from close to completion, and the bytes.
//!
//! `cargo run --release --example hops -- SHAPE SCALE EPOCHS SEATS LATE_PERCENT [SEED]`
//!
//! Seats of one worker each take turns: all work until idle, then all packets arrive. One turn is
//! one hop, so a wait for the frontier counts as two. `LATE_PERCENT` of each epoch's changes
//! arrive with the close, and the rest in good time: up to 70% before the last call. Every digest is checked at the end.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tidewater::*;
use tidewater_rings::{Change, LINKS, dataflow};
use tidewater_workload::{Part, Recipe, Workload, oracle};

const EARLY_PERCENT: usize = 70;

struct Network {
    engines: Vec<Engine>,
    now: Duration,
    /// The bytes of records that each seat has sent or received.
    bytes: Vec<usize>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shape, scale, epochs, seats, late, seed @ ..] = &arguments[..] else {
        return Err("give SHAPE SCALE EPOCHS SEATS LATE_PERCENT [SEED]".into());
    };
    let seed = seed.first().map_or(Ok(1), |seed| seed.parse())?;
    let recipe = Recipe::new(shape.parse()?, scale.parse()?, seed);
    let (workload, late) = (Workload::new(recipe)?, late.parse::<usize>()?);
    let mut network = Network::new(seats.parse()?)?;

    let (mut digests, mut rows) = (Vec::<u64>::new(), Vec::new());
    for epoch in 0..=epochs.parse()? {
        let changes = workload.changes(epoch, Part::WHOLE);
        let (late, early) = changes.split_at(changes.len() * late / 100);
        network.bytes.fill(0);
        let (early, middling) =
            early.split_at(early.len().min(changes.len() * EARLY_PERCENT / 100));
        network.feed(Epoch(epoch), early);
        if !early.is_empty() {
            network.engines.iter().for_each(Engine::last_call);
        }
        network.feed(Epoch(epoch), middling);
        while network.turn() {}
        network.feed(Epoch(epoch), late);
        let (done, stages) = network.finish(Epoch(epoch));
        digests.push(digests.last().unwrap_or(&0).wrapping_add(done.digest_change));

        let (hops, bytes) = (stages.iter().sum(), network.bytes.iter().sum::<usize>());
        let busiest = network.bytes.iter().max().unwrap_or(&0) * network.bytes.len();
        let row = [hops, bytes / 2 / changes.len(), 100 * busiest / bytes];
        eprintln!("{epoch}: {row:?}, hops by stage {stages:?}");
        rows.extend((epoch > 0).then_some(row));
    }
    for (column, what) in ["hops", "bytes a change", "busiest seat, % of mean"].iter().enumerate() {
        rows.sort_by_key(|row| row[column]);
        let at = |percent: usize| rows[(rows.len() * percent).div_ceil(100) - 1][column];
        println!("{what}: p50 {}, p99 {}, worst {}", at(50), at(99), at(100));
    }
    assert_eq!(digests, oracle::digests(&workload, 0..digests.len() as u64)?);
    println!("all {} digests are right", digests.len());
    Ok(())
}

impl Network {
    fn new(seats: u32) -> Result<Self, BuildError> {
        let job: Dataflow = Arc::new(dataflow);
        let engines = (0..seats).map(Seat).map(|seat| {
            let (generation, placement) = (Generation(0), (0..seats).map(Seat).collect());
            let setup =
                Setup { generation, seats, seat, placement, secret: 1, first_epoch: Epoch(0) };
            let pacing = Pacing { most_direct: seats, ..Pacing::for_seats(seats) };
            Engine::with_pacing(&job, setup, pacing, Arc::new(Polled))
        });
        let engines: Vec<Engine> = engines.collect::<Result<_, _>>()?;
        engines.iter().for_each(Engine::start);
        Ok(Self { bytes: vec![0; engines.len()], engines, now: Duration::ZERO })
    }

    fn feed(&self, epoch: Epoch, changes: &[tidewater_workload::Change]) {
        let batches = changes.chunks(changes.len().div_ceil(self.engines.len()).max(1));
        for (engine, batch) in self.engines.iter().zip(batches) {
            let batch = batch.iter().map(|it| Change { from: it.from, to: it.to, delta: it.delta });
            engine.feed(LINKS, epoch, encode_batch(&batch.collect::<Vec<_>>()));
        }
    }

    /// Closes `epoch` and runs it to its end. Returns the hops spent in each of the four stages.
    fn finish(&mut self, epoch: Epoch) -> (Completion, [usize; 4]) {
        self.engines.iter().for_each(|engine| engine.close(epoch, false));
        let mut stages = [0; 4];
        loop {
            let frontiers = self.engines[self.engines.len() - 1].frontiers();
            let earliest =
                frontiers.iter().filter_map(|(_, frontier)| frontier.times().first()).min();
            stages[earliest.map_or(0, |time| time.iterations()[0] as usize % 4)] += 1;
            self.turn();
            if let Some(done) = self.engines[0].take_completed().pop() {
                return (done, stages);
            }
        }
    }

    /// One hop. Returns whether anything was sent.
    fn turn(&mut self) -> bool {
        self.now += Duration::from_millis(10);
        let work = |scratch: &mut Scratch, engine: &Engine| {
            while engine.work(scratch) {}
            engine.flush(self.now).packets
        };
        let sent: Vec<_> = self.engines.par_iter().map_init(Scratch::default, work).collect();
        let any = sent.iter().any(|packets| !packets.is_empty());
        for (from, packets) in sent.into_iter().enumerate() {
            for (to, packet) in packets {
                self.bytes[from] += packet.len();
                self.bytes[to.index()] += packet.len();
                self.engines[to.index()].receive(Seat(from as u32), packet);
            }
        }
        any
    }
}
