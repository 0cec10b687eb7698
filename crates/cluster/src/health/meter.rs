//! Measures this node's [`Signals`].

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger::NodeId;
use tidewater_progress::Generation;

use crate::context::Context;
use crate::overlay::Neighbourhood;
use crate::protocol::{Body, Signals};
use crate::timing::{ROUND_TRIP_JITTER, SIGNALS_REMEMBERED};

const ROUND_TRIPS_KEPT: usize = 8;
/// The weight of one tick in the running average of the load: about three seconds are remembered.
const TICK_WEIGHT: f64 = 1.0 / 40.0;
/// Queues come in bursts, so they are forgotten slowly: by half in about three seconds.
const QUEUES_REMEMBERED: f64 = 0.95;
/// A round trip that stays longer is the network's own: the shortest follows it within minutes.
const PINGS_TO_FOLLOW: u32 = 1000;

#[derive(Default)]
pub(super) struct Meter {
    /// The latest round trips, oldest first, and to whom each was.
    round_trips: VecDeque<(NodeId, Duration)>,
    queued: Duration,
    /// The typical round trip when there are no queues, and until when it counts as being longer.
    shortest: Option<Duration>,
    queueing_until: Duration,
    turn: usize,
    load: f64,
    workers: usize,
    /// The last count of steps, when that was taken, and for how long it has been the same.
    steps: (Option<(Generation, u64)>, Duration),
    stalled: Duration,
    pub stolen_percent: u8,
    pub are_idle_threads_silent: bool,
}

impl Meter {
    /// Pings one neighbour, a different one each time, so that a slow peer spoils few samples.
    pub fn ping(&mut self, cx: &mut Context) {
        let neighbours = Neighbourhood::of(cx).neighbours();
        self.turn += 1;
        let long = self.ranked(ROUND_TRIPS_KEPT * 2 / 3);
        self.queued = self.queued.mul_f64(QUEUES_REMEMBERED).max(long);
        self.look_for_queues(cx.now);
        if let Some(index) = (self.turn + cx.node().index()).checked_rem(neighbours.len()) {
            let sent_micros = Some(cx.now.as_micros() as u64);
            cx.send(neighbours[index], Body::Ping { sent_micros });
        }
    }

    fn look_for_queues(&mut self, now: Duration) {
        if self.round_trips.len() == ROUND_TRIPS_KEPT {
            let typical = self.typical();
            let shortest = self.shortest.map_or(typical, |it| it.min(typical));
            self.shortest = Some(shortest + (typical - shortest) / PINGS_TO_FOLLOW);
            if typical > shortest + ROUND_TRIP_JITTER {
                self.queueing_until = now + SIGNALS_REMEMBERED;
            }
        }
    }

    /// Whether most pings have lately waited in queues.
    pub fn finds_queues(&self, now: Duration) -> bool {
        now < self.queueing_until
    }

    /// A slow peer's answers come in bunches, but may never be more than half of the samples.
    pub fn answered(&mut self, cx: &Context, from: NodeId, sent_micros: u64) {
        let mut theirs = (0..self.round_trips.len()).filter(|&at| self.round_trips[at].0 == from);
        if let Some(oldest) = theirs.next().filter(|_| 1 + theirs.count() >= ROUND_TRIPS_KEPT / 2) {
            self.round_trips.remove(oldest);
        } else if self.round_trips.len() == ROUND_TRIPS_KEPT {
            self.round_trips.pop_front();
        }
        self.round_trips
            .push_back((from, cx.now.saturating_sub(Duration::from_micros(sent_micros))));
    }

    pub fn sample_load(&mut self, busy_workers: usize, workers: usize) {
        self.load += (busy_workers as f64 / workers.max(1) as f64 - self.load) * TICK_WEIGHT;
        self.workers = workers;
    }

    /// `steps` counts those that this node's workers have finished, unless they have nothing to do.
    pub fn sample_steps(&mut self, cx: &Context, steps: Option<(Generation, u64)>) {
        // For a node without workers, to answer a call is the one step that its threads have.
        let is_called = self.workers == 0 && self.are_idle_threads_silent;
        let steps = steps.or(is_called.then(Default::default));
        let (before, at) = std::mem::replace(&mut self.steps, (steps, cx.now));
        // The time in which the whole node was held up is not the workers' fault.
        let elapsed = (cx.now - at).min(cx.config.heartbeat_interval);
        let is_stalled = steps.is_some() && steps == before;
        self.stalled = if is_stalled { self.stalled + elapsed } else { Duration::ZERO };
    }

    /// For how long the workers have had work, and finished no step.
    pub fn stalled(&self) -> Duration {
        self.stalled
    }

    pub fn signals(&self) -> Signals {
        Signals {
            round_trip_micros: self.typical().as_micros() as u64,
            queued_micros: self.queued.as_micros() as u64,
            load_percent: (self.load * 100.0) as u64,
            workers: self.workers as u32,
            stolen_percent: self.stolen_percent.into(),
        }
    }

    /// Just under the median, since in a cluster of three a slow peer is half the samples.
    pub fn typical(&self) -> Duration {
        self.ranked(ROUND_TRIPS_KEPT / 2 - 1)
    }

    /// Samples that have yet to be taken count as zero.
    fn ranked(&self, rank: usize) -> Duration {
        let mut round_trips = Vec::from_iter(self.round_trips.iter().map(|&(_, time)| time));
        round_trips.resize(ROUND_TRIPS_KEPT, Duration::ZERO);
        round_trips.sort_unstable();
        round_trips[rank]
    }
}
