//! Measures this node's [`Pace`].

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::overlay::neighbourhood::Neighbourhood;
use crate::protocol::message::Body;
use crate::protocol::signals::Pace;

const ROUND_TRIPS_KEPT: usize = 8;
/// The weight of one tick in the running average of the load: about three seconds are remembered.
const TICK_WEIGHT: f64 = 1.0 / 40.0;
/// Queues come in bursts, so they are forgotten slowly: by half in about three seconds.
const QUEUES_REMEMBERED: f64 = 0.95;
/// With fewer workers than this, one hot worker looks just like a slow machine.
const MIN_WORKERS_TO_JUDGE: usize = 3;

#[derive(Default)]
pub(crate) struct Stopwatch {
    round_trips: VecDeque<Duration>,
    queued: Duration,
    turn: usize,
    load: f64,
    pub stolen_percent: u8,
}

impl Stopwatch {
    /// Pings one neighbour, a different one each time, so that a slow peer spoils few samples.
    pub fn ping(&mut self, cx: &mut Context) {
        let neighbours = Neighbourhood::of(cx).neighbours();
        self.turn += 1;
        self.queued =
            self.queued.mul_f64(QUEUES_REMEMBERED).max(self.ranked(ROUND_TRIPS_KEPT * 2 / 3));
        if let Some(index) = (self.turn + cx.node().index()).checked_rem(neighbours.len()) {
            let sent_micros = Some(cx.now.as_micros() as u64);
            cx.send(neighbours[index], Body::Ping { sent_micros });
        }
    }

    pub fn answered(&mut self, sent_micros: u64, now: Duration) {
        if self.round_trips.len() == ROUND_TRIPS_KEPT {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(now.saturating_sub(Duration::from_micros(sent_micros)));
    }

    pub fn sample_load(&mut self, busy_workers: usize, workers: usize) {
        let can_judge = workers >= MIN_WORKERS_TO_JUDGE;
        let load = if can_judge { busy_workers as f64 / workers as f64 } else { 0.0 };
        self.load += (load - self.load) * TICK_WEIGHT;
    }

    fn ranked(&self, rank: usize) -> Duration {
        let mut round_trips = Vec::from(self.round_trips.clone());
        round_trips.sort_unstable();
        round_trips.get(rank).copied().unwrap_or_default()
    }

    pub fn pace(&self) -> Pace {
        // Just under the median, since in a cluster of three a slow peer is half the samples.
        let usual = self.ranked(ROUND_TRIPS_KEPT / 2 - 1);
        Pace {
            round_trip_micros: usual.as_micros() as u64,
            queued_micros: self.queued.as_micros() as u64,
            load_percent: (self.load * 100.0) as u64,
            stolen_percent: self.stolen_percent,
        }
    }
}
