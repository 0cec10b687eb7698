//! While no client waits, small deliveries are gathered, so that steps and packets follow the records.

use std::sync::Arc;
use std::time::Duration;

use tidewater_dataflow::{
    Dataflow, Engine, Epoch, Generation, Pacing, Polled, Rank, Scope, Scratch, Setup, Watch,
    WorkerId, encode_batch,
};

const TICK: Duration = Duration::from_micros(100);

/// Each record goes to the worker that it names, and is counted there.
struct Cluster {
    engines: Vec<Engine>,
    now: Duration,
    steps: u64,
}

impl Cluster {
    /// The first epoch has been completed.
    fn new(ranks: u32, workers: u32, pacing: Pacing) -> Self {
        let job: Dataflow = Arc::new(move |scope: &Scope| {
            let records = scope.input::<u32>("in").send_to(move |it| WorkerId(it % workers));
            records.unary::<()>("count", Watch::Nothing, |input, _, step| {
                input.for_each(|(time, batch)| step.add_to_digest(&time, batch.len() as u64));
            });
        });
        let engine = |rank| {
            let placement = (0..workers).map(|it| Rank(it % ranks)).collect();
            let (generation, first_epoch) = (Generation(0), Epoch(0));
            let setup = Setup { generation, ranks, rank, placement, secret: 1, first_epoch };
            Engine::with_pacing(&job, setup, pacing, Arc::new(Polled)).inspect(Engine::start)
        };
        let engines = (0..ranks).map(Rank).map(engine).collect::<Result<_, _>>().unwrap();
        let mut cluster = Self { engines, now: Duration::ZERO, steps: 0 };
        cluster.finish(0);
        (0..10).for_each(|_| cluster.tick());
        cluster
    }

    fn feed(&self, records: impl Iterator<Item = u32>) {
        self.engines[0].feed("in", Epoch(1), encode_batch(&Vec::from_iter(records)));
    }

    fn tick(&mut self) {
        self.now += TICK;
        for (rank, engine) in (0..).map(Rank).zip(&self.engines) {
            while engine.work(&mut Scratch::default()) {
                self.steps += 1;
            }
            for (to, packet) in engine.flush(self.now).packets {
                self.engines[to.index()].receive(rank, packet);
            }
        }
    }

    fn queued_bytes(&self) -> usize {
        self.engines.iter().map(Engine::queued_bytes).sum()
    }

    /// Returns how many records the epoch had, and how long it took after its close.
    fn finish(&mut self, epoch: u64) -> (u64, Duration) {
        let closed_at = self.now;
        self.engines.iter().for_each(|it| it.close(Epoch(epoch), false));
        while self.now < closed_at + Duration::from_secs(10) {
            self.tick();
            if let Some(completion) = self.engines[0].take_completed().pop() {
                return (completion.digest_change, self.now - closed_at);
            }
        }
        panic!("deadlock: {:?}", self.engines[0].blockers());
    }
}

#[test]
fn a_trickle_takes_few_steps_and_packets_and_does_not_delay_the_close() {
    let mut cluster = Cluster::new(2, 16, Pacing::for_ranks(2));
    for _ in 0..1000 {
        cluster.feed(0..16);
        cluster.tick();
    }
    // Without gathering there would be 16,000 steps and hundreds of packets.
    let (steps, packets) = (cluster.steps, cluster.engines[0].traffic().data_packets);
    assert!(steps < 400 && packets < 20, "{steps} steps and {packets} packets");
    let (records, took) = cluster.finish(1);
    assert!(records == 16_000 && took < Duration::from_millis(2), "{records} in {took:?}");
}

#[test]
fn a_flood_waits_for_no_timer_and_its_last_record_for_no_close() {
    let mut cluster = Cluster::new(2, 2, Pacing::for_ranks(2));
    for _ in 0..3 {
        cluster.feed(0..8000);
        (0..3).for_each(|_| cluster.tick());
        assert_eq!(cluster.queued_bytes(), 0);
    }
    for _ in 0..2 {
        cluster.feed(1..2);
        (0..300).for_each(|_| cluster.tick());
        assert_eq!(cluster.queued_bytes(), 0);
    }
}

/// Frames gain headers as they are sorted, and a window would stay shut if credit did not follow the bytes sent.
#[test]
fn frames_that_share_a_header_pass_a_small_window_and_a_relay() {
    let pacing = Pacing { window_bytes: 4 << 10, most_direct: 0, ..Pacing::for_ranks(4) };
    let mut cluster = Cluster::new(4, 256, pacing);
    for _ in 0..200 {
        cluster.feed(0..256);
        (0..5).for_each(|_| cluster.tick());
    }
    assert_eq!(cluster.finish(1).0, 200 * 256);
    let sent = cluster.engines[0].traffic().data_bytes;
    assert!(sent < 200 * 192 * 9, "a frame of one record took {} bytes", sent / (200 * 192));
}
