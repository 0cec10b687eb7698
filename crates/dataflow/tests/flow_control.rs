//! A sender is paced by what its receivers have finished, and queues stay small meanwhile.

use std::sync::Arc;
use std::time::Duration;

use tidewater_dataflow::{
    Dataflow, Engine, Epoch, Generation, Limit, Pacing, Polled, Rank, Scope, Scratch, Setup, Watch,
    WorkerId, encode_batch,
};

const QUEUE_BYTES: usize = 1 << 20;
const WINDOW_BYTES: usize = 512 << 10;

/// What each rank makes, which is far more than fits in the queues: 16 MB.
const RECORDS: u64 = 1_000_000;

/// One worker on each rank. The last rank gets a step for every 20 that the others get.
struct Cluster {
    engines: Vec<Engine>,
    scratch: Scratch,
    turns: u64,
    /// By rank, the largest backlog that it had.
    most_held: Vec<usize>,
}

/// Every record goes to the last worker, then `laps` times to the next, and is then counted.
fn job(laps: u64) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        let workers = scope.workers();
        // The input is only a signal, so that the backlog holds nothing but frames.
        let mut left = None;
        let signals = scope.input::<u8>("start");
        let records = signals.unary("source", Watch::Nothing, move |input, output, step| {
            input.for_each(|(capability, _)| left = Some((capability, RECORDS)));
            if let Some((capability, count @ 1..)) = left.take() {
                output.send(&capability, vec![(0u64, 0u64); 5000]);
                left = Some((capability, count - 5000));
                step.run_again();
            }
        });
        let visited = records.iterate("laps", Limit::Unlimited, |records| {
            let unfinished = records.filter(move |(lap, _)| *lap <= laps);
            let worker =
                move |(lap, _): &(u64, u64)| WorkerId((workers - 1 + *lap as u32) % workers);
            unfinished.send_to(worker).map(|(lap, padding)| (lap + 1, padding))
        });
        visited.unary::<()>("count", Watch::Nothing, |input, _, step| {
            input.for_each(|(capability, batch)| {
                step.add_to_digest(&capability, batch.len() as u64)
            });
        });
    })
}

impl Cluster {
    fn new(ranks: u32, laps: u64, pacing: Pacing) -> Self {
        let engine = |rank| {
            let placement = (0..ranks).map(Rank).collect();
            let (generation, first_epoch) = (Generation(0), Epoch(0));
            let setup = Setup { generation, ranks, rank, placement, secret: 1, first_epoch };
            let engine = Engine::with_pacing(&job(laps), setup, pacing, Arc::new(Polled)).unwrap();
            engine.start();
            engine.feed("start", Epoch(0), encode_batch(&[0u8]));
            engine.close(Epoch(0), false);
            engine
        };
        let engines = (0..ranks).map(Rank).map(engine).collect();
        Self { engines, scratch: Scratch::default(), turns: 0, most_held: vec![0; ranks as usize] }
    }

    /// Returns how many records were counted.
    fn finish(&mut self) -> u64 {
        while self.turns < 100_000 {
            self.turn();
            if let Some(completion) = self.engines[0].take_completed().pop() {
                return completion.digest_change;
            }
        }
        panic!("deadlock: {:?}", self.engines[0].blockers());
    }

    fn turn(&mut self) {
        self.turns += 1;
        for (rank, engine) in self.engines.iter().enumerate() {
            if rank + 1 < self.engines.len() || self.turns.is_multiple_of(20) {
                engine.work(&mut self.scratch);
            }
            self.most_held[rank] = self.most_held[rank].max(engine.backlog_bytes());
            for (to, packet) in engine.flush(Duration::from_millis(self.turns)).packets {
                self.engines[to.index()].receive(Rank(rank as u32), packet);
            }
        }
    }

    fn most_held(&self) -> usize {
        self.most_held.iter().copied().max().unwrap()
    }
}

fn small(ranks: u32) -> Pacing {
    Pacing { queue_bytes: QUEUE_BYTES, window_bytes: WINDOW_BYTES, ..Pacing::for_ranks(ranks) }
}

/// A rank's own queues, and a window and a packet for each of `peers`.
fn bound(peers: usize) -> usize {
    QUEUE_BYTES + peers * (WINDOW_BYTES + (320 << 10))
}

#[test]
fn without_limits_a_slow_receiver_would_be_sent_everything() {
    let unlimited = Pacing { queue_bytes: usize::MAX, window_bytes: usize::MAX, ..small(3) };
    let mut cluster = Cluster::new(3, 0, unlimited);
    assert_eq!(cluster.finish(), 3 * RECORDS);
    assert!(cluster.most_held() > 10 * bound(2), "{:?}", cluster.most_held);
}

#[test]
fn a_slow_receiver_paces_its_senders() {
    let mut cluster = Cluster::new(3, 0, small(3));
    assert_eq!(cluster.finish(), 3 * RECORDS);
    assert!(cluster.most_held() < bound(2), "{:?}", cluster.most_held);
}

#[test]
fn a_slow_receiver_paces_its_senders_through_a_relay() {
    // Seven ranks make a grid whose last row is short.
    let mut cluster = Cluster::new(7, 0, Pacing { most_direct: 0, ..small(7) });
    assert_eq!(cluster.finish(), 7 * RECORDS);
    assert!(cluster.most_held() < bound(4), "{:?}", cluster.most_held);
}

#[test]
fn a_loop_through_full_queues_finishes() {
    let mut cluster = Cluster::new(3, 4, small(3));
    assert_eq!(cluster.finish(), 3 * 5 * RECORDS);
    // The records on their way cannot be refused, so one rank may come to hold those of all three.
    assert!(cluster.most_held() < 3 * bound(2), "{:?}", cluster.most_held);
}

#[test]
fn all_that_one_step_sends_travels_in_order_and_in_packets_of_a_bounded_size() {
    const ROWS: u64 = 6000;
    let job: Dataflow = Arc::new(|scope: &Scope| {
        let signals = scope.input::<u8>("start");
        let rows = signals.unary("source", Watch::Nothing, |input, output, _| {
            let rows = || Vec::from_iter((0..ROWS).map(|row| (row, vec![0u8; 10_000])));
            input.for_each(|(capability, _)| output.send(&capability, rows()));
        });
        let (arrivals, mut next) = (rows.send_to(|_| WorkerId(1)), 0);
        arrivals.unary::<()>("count", Watch::Nothing, move |input, _, step| {
            for (capability, batch) in input {
                for (row, _) in batch {
                    assert_eq!(row, next);
                    next += 1;
                    step.add_to_digest(&capability, 1);
                }
            }
        });
    });
    let engines = [0, 1].map(|rank| {
        let (placement, generation) = (vec![Rank(0), Rank(1)], Generation(0));
        let (rank, first_epoch) = (Rank(rank), Epoch(0));
        let setup = Setup { generation, ranks: 2, rank, placement, secret: 1, first_epoch };
        Engine::new(&job, setup, Arc::new(Polled)).unwrap()
    });
    engines[0].feed("start", Epoch(0), encode_batch(&[0u8]));
    engines.iter().for_each(Engine::start);
    engines.iter().for_each(|engine| engine.close(Epoch(0), false));
    let mut scratch = Scratch::default();
    let completion = (0..1000).find_map(|turn| {
        for (rank, engine) in (0..).zip(&engines) {
            engine.work(&mut scratch);
            for (to, packet) in engine.flush(Duration::from_millis(turn)).packets {
                assert!(packet.len() < 17 << 20, "a packet of {} bytes", packet.len());
                engines[to.index()].receive(Rank(rank), packet);
            }
        }
        engines[0].take_completed().pop()
    });
    assert_eq!(completion.unwrap().digest_change, ROWS);
}
