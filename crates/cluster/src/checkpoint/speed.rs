//! How long epochs will take to compute, going by how long the last few took.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidewater_progress::Epoch;

use crate::context::Context;

/// How fast one node is assumed to compute more input than has been timed. It is what the main job
/// does with one worker on a busy machine, since too high a guess lets in work that cannot be refused.
const UNTIMED_BYTES_PER_SECOND: f64 = 2.5e6;
/// Even an empty epoch costs a round of every worker, so each counts as this much more on each node.
const EMPTY_EPOCH_BYTES: u64 = 64 << 10;
const TIMINGS_REMEMBERED: usize = 16;

/// The latest timings: the weight of some epochs, in bytes, and what they took.
#[derive(Default)]
pub(super) struct Speed(VecDeque<(u64, Duration)>);

impl Speed {
    pub fn measured(&mut self, cx: &Context, epochs: Range<Epoch>, time: Duration) {
        self.0.push_front((weight(cx, epochs), time));
        self.0.truncate(TIMINGS_REMEMBERED);
    }

    /// For those of `epochs` that the ledger has, as they stand.
    pub fn time_for(&self, cx: &Context, epochs: Range<Epoch>) -> Duration {
        let (weight, (timed, seconds)) = (weight(cx, epochs) as f64, self.totals());
        let untimed = (weight - timed) / untimed_speed(cx);
        Duration::from_secs_f64((weight / timed * seconds).max(untimed))
    }

    /// The input that takes so long, once any has been timed.
    pub fn bytes_within(&self, cx: &Context, time: Duration) -> Option<u64> {
        let (time, (timed, seconds)) = (time.as_secs_f64(), self.totals());
        let bytes = (timed * time / seconds).min(timed + time * untimed_speed(cx));
        (!self.0.is_empty()).then_some(bytes as u64)
    }

    /// The weight that has been timed, which is never zero, and its seconds.
    fn totals(&self) -> (f64, f64) {
        let add = |(bytes, seconds), (more, time): &(u64, Duration)| {
            (bytes + *more as f64, seconds + time.as_secs_f64())
        };
        self.0.iter().fold((1.0, 0.0), add)
    }
}

pub(super) fn untimed_speed(cx: &Context) -> f64 {
    UNTIMED_BYTES_PER_SECOND * f64::from(cx.voters())
}

fn weight(cx: &Context, epochs: Range<Epoch>) -> u64 {
    weight_of_those(cx, epochs, |_| true)
}

/// The weight of those of `epochs` that have any input.
pub(super) fn weight_with_input(cx: &Context, epochs: Range<Epoch>) -> u64 {
    weight_of_those(cx, epochs, |&bytes| bytes > 0)
}

fn weight_of_those(cx: &Context, epochs: Range<Epoch>, counts: impl Fn(&u64) -> bool) -> u64 {
    let records = cx.state().epochs_from(epochs.start).take_while(|(it, _)| *it < epochs.end);
    let sizes = records.map(|(_, record)| record.bytes).filter(counts);
    sizes.map(|bytes| bytes + EMPTY_EPOCH_BYTES * u64::from(cx.voters())).sum()
}
