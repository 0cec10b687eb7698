//! Measures this node's [`Signals`].

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::overlay::Neighbourhood;
use crate::protocol::{Body, Signals};

const ROUND_TRIPS_KEPT: usize = 8;
/// The weight of one tick in the running average of the load: about three seconds are remembered.
const TICK_WEIGHT: f64 = 1.0 / 40.0;
/// Queues come in bursts, so they are forgotten slowly: by half in about three seconds.
const QUEUES_REMEMBERED: f64 = 0.95;
/// With fewer workers than this, one hot worker looks just like a slow machine.
const MIN_WORKERS_TO_JUDGE: usize = 3;
/// With this much input on its way to the disks, a node may be filling its own link.
const UPLOADING_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Meter {
    /// The latest round trips, each with whether this node was uploading input at the time.
    round_trips: VecDeque<(Duration, bool)>,
    /// The last time that it was.
    uploaded_at: Option<Duration>,
    queued: Duration,
    turn: usize,
    load: f64,
    pub stolen_percent: u8,
}

impl Meter {
    /// Pings one neighbour, a different one each time, so that a slow peer spoils few samples.
    pub fn ping(&mut self, cx: &mut Context) {
        let neighbours = Neighbourhood::of(cx).neighbours();
        self.turn += 1;
        let long = ranked(self.round_trips.iter().map(|it| it.0), ROUND_TRIPS_KEPT * 2 / 3);
        self.queued = self.queued.mul_f64(QUEUES_REMEMBERED).max(long);
        if let Some(index) = (self.turn + cx.node().index()).checked_rem(neighbours.len()) {
            let sent_micros = Some(cx.now.as_micros() as u64);
            cx.send(neighbours[index], Body::Ping { sent_micros });
        }
    }

    pub fn answered(&mut self, cx: &Context, sent_micros: u64) {
        if self.round_trips.len() == ROUND_TRIPS_KEPT {
            self.round_trips.pop_front();
        }
        let round_trip = cx.now.saturating_sub(Duration::from_micros(sent_micros));
        // If our own input made the queue that the ping waited in, it was sent no earlier than this.
        let was_uploading = self.uploaded_at.is_some_and(|at| cx.now <= at + 2 * round_trip);
        self.round_trips.push_back((round_trip, was_uploading));
    }

    pub fn note_uploads(&mut self, cx: &Context) {
        if cx.ledger.pending_bytes() >= UPLOADING_BYTES {
            self.uploaded_at = Some(cx.now);
        }
    }

    pub fn sample_load(&mut self, busy_workers: usize, workers: usize) {
        let can_judge = workers >= MIN_WORKERS_TO_JUDGE;
        let load = if can_judge { busy_workers as f64 / workers as f64 } else { 0.0 };
        self.load += (load - self.load) * TICK_WEIGHT;
    }

    pub fn signals(&self) -> Signals {
        // A queue behind a producer's input is no fault of the link, and moving workers cannot cure it.
        let counted = |&(time, was_uploading)| if was_uploading { Duration::ZERO } else { time };
        // Just under the median, since in a cluster of three a slow peer is half the samples.
        let usual = ranked(self.round_trips.iter().map(counted), ROUND_TRIPS_KEPT / 2 - 1);
        Signals {
            round_trip_micros: usual.as_micros() as u64,
            queued_micros: self.queued.as_micros() as u64,
            load_percent: (self.load * 100.0) as u64,
            stolen_percent: self.stolen_percent.into(),
        }
    }
}

/// Samples that have yet to be taken count as zero.
fn ranked(times: impl Iterator<Item = Duration>, rank: usize) -> Duration {
    let mut times = Vec::from_iter(times);
    times.resize(ROUND_TRIPS_KEPT, Duration::ZERO);
    times.sort_unstable();
    times[rank]
}
