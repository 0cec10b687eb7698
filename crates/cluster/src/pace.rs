//! How fast this node is, in terms that the leader can compare with the others'.
//!
//! A slow machine is never silent, so failure detection cannot see it. Both measures are chosen
//! not to depend on where the job's hot keys happen to be: moving those would cure nothing.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::context::Context;
use crate::message::Body;
use crate::neighbourhood::Neighbourhood;

const ROUND_TRIPS_KEPT: usize = 8;
/// The weight of one tick in the running average of the load: about three seconds are remembered.
const TICK_WEIGHT: f64 = 1.0 / 40.0;
/// Queues come in bursts, so they are forgotten slowly: by half in about three seconds.
const QUEUES_REMEMBERED: f64 = 0.95;
/// With fewer workers than this, one hot worker looks just like a slow machine.
const MIN_WORKERS_TO_JUDGE: usize = 3;

/// What a node reports of its speed.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    /// The usual round trip to other nodes. Zero until it is known.
    pub round_trip_micros: u64,
    /// How long a good share of its round trips have lately been, which is what queues add.
    pub queued_micros: u64,
    /// The usual share of its workers that are running, or waiting for a thread.
    pub load_percent: u64,
}

#[derive(Default)]
pub(crate) struct Stopwatch {
    round_trips: VecDeque<Duration>,
    queued: Duration,
    turn: usize,
    load: f64,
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
        }
    }
}

impl Pace {
    /// The median of each measure.
    pub fn typical(paces: impl Iterator<Item = Pace>) -> Pace {
        let paces: Vec<Pace> = paces.collect();
        let of = |measure: fn(&Pace) -> u64| median(paces.iter().map(measure).collect());
        Pace {
            round_trip_micros: of(|it| it.round_trip_micros),
            queued_micros: of(|it| it.queued_micros),
            load_percent: of(|it| it.load_percent),
        }
    }

    /// How long a sound node might go unheard, behind such queues. The worst is far above the usual.
    pub fn innocent_silence(self) -> Duration {
        20 * Duration::from_micros(self.queued_micros)
    }

    fn round_trip(self) -> Duration {
        Duration::from_micros(self.round_trip_micros)
    }

    /// Whether these round trips cost more than an election would, or a new generation.
    pub fn is_distant(self, typical: Pace) -> bool {
        typical.round_trip_micros > 0
            && self.round_trip() > 3 * typical.round_trip() + Duration::from_millis(50)
    }

    /// Whether this is both far worse than is `typical`, and bad enough to matter.
    pub fn lags(self, typical: Pace) -> bool {
        let is_far = typical.round_trip_micros > 0
            && self.round_trip_micros > 3 * typical.round_trip_micros + 3000;
        is_far || self.load_percent > (3 * typical.load_percent).max(50)
    }
}

fn median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
