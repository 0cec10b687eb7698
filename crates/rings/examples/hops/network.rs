//! Ranks that take turns: all work until idle, then all packets arrive. One turn is one hop, so a
//! wait for the frontier counts as two.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, ops};

use bytes::Bytes;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tidewater::*;
use tidewater_rings::{Change, LINKS, dataflow};

/// The machines of `docs/benchmarks.md`: their hop under load, their cores, how much slower those
/// are than the ones that we measure on, and their network.
const HOP_MS: f64 = 3.0;
const CORES: f64 = 4.0;
const SLOWDOWN: f64 = 2.0;
const MS_A_MEGABYTE: f64 = 5.0;

pub struct Network {
    ranks: Vec<Machine>,
    now: Duration,
    pub bytes_sent: usize,
}

struct Machine {
    engine: Engine,
    arriving: Vec<(Rank, Bytes)>,
}

/// Sums over some hops.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub hops: f64,
    /// The CPU time of the median rank, which its cores can share.
    pub median_ms: f64,
    /// What the busiest rank used beyond that. We take it to be one worker's, on one core.
    pub excess_ms: f64,
    /// The most that one rank took in or sent.
    pub megabytes: f64,
}

impl Network {
    pub fn new(ranks: u32, workers: u32) -> Result<Self, BuildError> {
        let job: Dataflow = Arc::new(dataflow);
        let machines = (0..ranks).map(Rank).map(|rank| {
            let placement = (0..workers).map(|worker| Rank(worker % ranks)).collect();
            let (generation, first_epoch) = (Generation(0), Epoch(0));
            let setup = Setup { generation, ranks, rank, placement, secret: 1, first_epoch };
            let pacing = Pacing { most_direct: ranks, ..Pacing::for_ranks(ranks) };
            let engine = Engine::with_pacing(&job, setup, pacing, Arc::new(Polled))?;
            engine.start();
            Ok(Machine { engine, arriving: Vec::new() })
        });
        let ranks = machines.collect::<Result<_, BuildError>>()?;
        Ok(Self { ranks, now: Duration::ZERO, bytes_sent: 0 })
    }

    pub fn feed(&self, epoch: Epoch, changes: &[tidewater_workload::Change]) {
        let batches = changes.par_chunks(changes.len().div_ceil(self.ranks.len()).max(1));
        self.ranks.par_iter().zip(batches).for_each(|(rank, batch)| {
            let batch = batch.iter().map(|it| Change { from: it.from, to: it.to, delta: it.delta });
            rank.engine.feed(LINKS, epoch, encode_batch(&batch.collect::<Vec<_>>()));
        });
    }

    pub fn cut_off(&self) {
        self.ranks.iter().for_each(|rank| rank.engine.cut_off());
    }

    /// Runs until nothing is sent.
    pub fn settle(&mut self) -> Cost {
        let mut cost = self.turn();
        while self.ranks.iter().any(|rank| !rank.arriving.is_empty()) {
            cost = cost + self.turn();
        }
        cost
    }

    /// Closes `epoch` and runs it to its end. Returns the change in the digest, and the costs of
    /// loosening and of the rest.
    pub fn finish(&mut self, epoch: Epoch) -> (u64, [Cost; 2]) {
        self.ranks.iter().for_each(|rank| rank.engine.close(epoch, false));
        let mut costs = [Cost::default(); 2];
        loop {
            let cost = self.turn();
            let frontiers = self.ranks[self.ranks.len() - 1].engine.frontiers();
            let times = frontiers.iter().filter_map(|(_, frontier)| frontier.times().first());
            let is_loosening = times
                .min()
                .is_some_and(|time| time.epoch() == epoch && time.iterations()[0] % 4 == 0);
            let sum = &mut costs[usize::from(!is_loosening)];
            *sum = *sum + cost;
            if let Some(done) = self.ranks[0].engine.take_completed().pop() {
                return (done.digest_change, costs);
            }
        }
    }

    /// One hop.
    fn turn(&mut self) -> Cost {
        self.now += Duration::from_millis(10);
        let now = self.now;
        let work = |scratch: &mut Scratch, rank: &mut Machine| {
            let (began, mut received) = (cpu_ms(), 0);
            for (from, packet) in rank.arriving.drain(..) {
                received += packet.len();
                rank.engine.receive(from, packet);
            }
            while rank.engine.work(scratch) {}
            (rank.engine.flush(now).packets, received, cpu_ms() - began)
        };
        let done: Vec<_> = self.ranks.par_iter_mut().map_init(Scratch::default, work).collect();
        let (mut times, mut most_bytes) = (Vec::new(), 0);
        for (from, (packets, received, time)) in (0..).zip(done) {
            let sent: usize = packets.iter().map(|(_, packet)| packet.len()).sum();
            self.bytes_sent += sent;
            most_bytes = most_bytes.max(sent).max(received);
            times.push(time);
            for (to, packet) in packets {
                self.ranks[to.index()].arriving.push((Rank(from), packet));
            }
        }
        times.sort_by(f64::total_cmp);
        let (median_ms, most) = (times[times.len() / 2], times[times.len() - 1]);
        Cost {
            hops: 1.0,
            median_ms,
            excess_ms: most - median_ms,
            megabytes: most_bytes as f64 / 1e6,
        }
    }
}

/// What this thread has used, so that other work on the machine counts for little.
fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

impl Cost {
    /// It errs on the slow side, since real hops overlap.
    pub fn estimate_ms(&self) -> f64 {
        let cpu_ms = self.median_ms / CORES + self.excess_ms;
        self.hops * HOP_MS + cpu_ms * SLOWDOWN + self.megabytes * MS_A_MEGABYTE
    }
}

impl ops::Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            hops: self.hops + other.hops,
            median_ms: self.median_ms + other.median_ms,
            excess_ms: self.excess_ms + other.excess_ms,
            megabytes: self.megabytes + other.megabytes,
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hops, median_ms, excess_ms, megabytes } = self;
        write!(out, "{hops} hops, {median_ms:.0} + {excess_ms:.0} ms, {megabytes:.1} MB")
    }
}
