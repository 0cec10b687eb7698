//! One replica's engines, which work and exchange packets in beats.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use tidewater_dataflow::{
    Dataflow, Engine, Epoch, Generation, Horizons, Pacing, Polled, Rank, Scratch, Setup,
    encode_batch,
};
use tidewater_rings::{Change, LINKS, Limits, dataflow_within};

/// As many as a replica has on 128 machines.
pub const RANKS: u32 = 52;
const WORKERS_AT_SCALE_1: f64 = 512.0;

/// A phase of the job, and a round of that phase. All workers must finish one before any begins the next.
pub type Turn = (u32, u32);

/// What happened in one beat.
pub struct Beat {
    /// The earliest turn of the oldest epoch that was not over when it began.
    pub turn: Option<Turn>,
    /// Whether a quarter of the ranks or more were sent records.
    pub is_wide: bool,
    /// What the busiest rank was sent, and what all were.
    pub busiest_bytes: u64,
    pub bytes: u64,
    pub is_idle: bool,
}

pub struct Ranks {
    engines: Vec<Engine>,
    inboxes: Vec<Vec<(Rank, Bytes)>>,
    /// The ranks whose inboxes have something from a rank that has sent records.
    receivers: BTreeSet<Rank>,
    now: Duration,
    batches: usize,
    /// The digest of each epoch that is complete.
    pub digests: Vec<u64>,
}

impl Ranks {
    /// Each worker has the load that it has at scale 1. The limits that all workers share shrink with the scale.
    pub fn new(scale: f64) -> Ranks {
        let workers =
            (WORKERS_AT_SCALE_1 * scale / f64::from(RANKS)).round().max(1.0) as u32 * RANKS;
        let (usual, shrunk) = (Limits::default(), |limit: usize| (limit as f64 * scale) as usize);
        let limits = Limits {
            born: shrunk(usual.born as usize).max(1) as u32,
            top_full: shrunk(usual.top_full as usize).max(64) as u32,
            ..usual
        };
        let dataflow: Dataflow = Arc::new(move |scope| dataflow_within(scope, limits));
        let pacing = Pacing {
            most_direct: RANKS,
            rest_per_packet: Duration::ZERO,
            longest_rest: Duration::ZERO,
            report_gap: Duration::ZERO,
            advance_gap: Duration::ZERO,
            window_bytes: 64 << 20,
            ..Pacing::for_ranks(RANKS)
        };
        let engine = |rank| {
            let setup = Setup {
                generation: Generation(0),
                ranks: RANKS,
                rank: Rank(rank),
                placement: (0..workers).map(|worker| Rank((worker + 1) % RANKS)).collect(),
                secret: 7,
                first_epoch: Epoch(0),
            };
            let engine = Engine::with_pacing(&dataflow, setup, pacing, Arc::new(Polled));
            engine.inspect(Engine::start).expect("the job is a valid dataflow")
        };
        let (engines, inboxes) = (0..RANKS).map(|rank| (engine(rank), Vec::new())).unzip();
        let (receivers, now, batches, digests) = Default::default();
        Ranks { engines, inboxes, receivers, now, batches, digests }
    }

    /// The first epoch that is not complete.
    pub fn unfinished(&self) -> Epoch {
        Epoch(self.digests.len() as u64)
    }

    /// Gives one of the ranks a batch of that epoch.
    pub fn feed(&mut self, batch: &[Change]) {
        self.batches += 1;
        let engine = &self.engines[7 * self.batches % RANKS as usize];
        engine.feed(LINKS, self.unfinished(), encode_batch(batch));
    }

    pub fn close(&self) {
        self.engines.iter().for_each(|engine| engine.close(self.unfinished(), false));
    }

    /// Runs one beat, which `takes` so long by the engines' clocks.
    pub fn beat(&mut self, takes: Duration) -> Beat {
        self.now += takes;
        let (turn, now) = (self.earliest_turn(), self.now);
        let inboxes = std::mem::replace(&mut self.inboxes, vec![Vec::new(); RANKS as usize]);
        let size = |inbox: &Vec<(Rank, Bytes)>| inbox.iter().map(|it| it.1.len() as u64).sum();
        let sizes = Vec::from_iter(inboxes.iter().map(size));
        let is_wide = 4 * std::mem::take(&mut self.receivers).len() >= RANKS as usize;
        let ranks = self.engines.par_iter().zip(inboxes).with_max_len(1);
        let outcomes: Vec<_> = ranks.map(|(engine, inbox)| work(engine, inbox, now)).collect();
        let is_idle = outcomes.iter().all(|it| !it.has_worked && it.packets.is_empty());
        for (from, outcome) in (0..).map(Rank).zip(outcomes) {
            for (to, packet) in outcome.packets {
                self.receivers.extend(outcome.has_sent_records.then_some(to));
                self.inboxes[to.index()].push((from, packet));
            }
        }
        self.note_completions();
        let busiest_bytes = sizes.iter().copied().max().unwrap_or(0);
        Beat { turn, is_wide, busiest_bytes, bytes: sizes.iter().sum(), is_idle }
    }

    fn earliest_turn(&self) -> Option<Turn> {
        let frontiers = self.engines[0].frontiers();
        let times = frontiers.iter().flat_map(|(_, frontier)| frontier.times());
        let turns = times.filter(|it| it.epoch() == self.unfinished());
        turns
            .filter_map(|it| it.iterations().first_chunk().map(|&[phase, round]| (phase, round)))
            .min()
    }

    fn note_completions(&mut self) {
        self.engines[1..].iter().for_each(|engine| drop(engine.take_completed()));
        for done in self.engines[0].take_completed() {
            self.digests.push(self.digests.last().unwrap_or(&0).wrapping_add(done.digest_change));
            self.engines.iter().for_each(|it| it.set_horizons(Horizons::behind(done.epoch)));
        }
        assert_eq!(self.engines.iter().find_map(Engine::failure), None);
    }
}

struct Outcome {
    packets: Vec<(Rank, Bytes)>,
    has_worked: bool,
    has_sent_records: bool,
}

/// One rank's part in a beat.
fn work(engine: &Engine, inbox: Vec<(Rank, Bytes)>, now: Duration) -> Outcome {
    let (before, scratch) = (engine.traffic().data_packets, &mut Scratch::default());
    inbox.into_iter().for_each(|(from, packet)| engine.receive(from, packet));
    let (mut packets, mut has_worked) = (Vec::new(), false);
    loop {
        while engine.work(scratch) {
            has_worked = true;
        }
        let flush = engine.flush(now);
        packets.extend(flush.packets);
        if engine.busy_workers() == 0 && flush.again.is_none_or(|it| it > now) {
            let has_sent_records = engine.traffic().data_packets > before;
            return Outcome { packets, has_worked, has_sent_records };
        }
    }
}
