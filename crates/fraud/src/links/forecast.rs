//! Guesses when the open epoch will close, and whether it pays to lapse sightings before all its rows have come.
//!
//! It is not stored, and no answer depends on it: a wrong guess only costs work.

use std::collections::VecDeque;

use hashbrown::HashSet;
use tidewater::{Epoch, SecretHasher, Timestamp};
use tidewater_rings::mix;

use crate::pair::Pair;

/// The guess adds the shortest of so many intervals to the last close, so it is seldom too late.
const INTERVALS: usize = 8;
/// One lapsed pair in so many is remembered, to see how many come straight back.
const SAMPLED_ONE_IN: u64 = 16;
/// A lapse that is taken back costs two changes to the rings, where a renewal costs none. So it stops paying if one
/// in so many is.
const WASTED_ONE_IN: u64 = 8;

pub struct Forecast {
    /// The latest closes, of consecutive epochs, oldest first.
    closes: VecDeque<(Epoch, Timestamp)>,
    pub lapses_ahead: bool,
    /// This epoch's lapses, and the sightings that came for a pair whose last one was about to lapse.
    lapses: u64,
    last_minute: u64,
    sample: HashSet<Pair, SecretHasher>,
}

fn is_sampled(pair: Pair) -> bool {
    mix(pair.0 ^ pair.1).is_multiple_of(SAMPLED_ONE_IN)
}

impl Forecast {
    pub fn new(hasher: SecretHasher) -> Self {
        let (closes, sample) = (VecDeque::new(), HashSet::with_hasher(hasher));
        Self { closes, lapses_ahead: true, lapses: 0, last_minute: 0, sample }
    }

    /// Returns when the epoch before closed, if that is known, and the guesses for this one and the next.
    pub fn begin_epoch(&mut self, epoch: Epoch) -> Option<[Timestamp; 3]> {
        self.lapses_ahead = self.last_minute * WASTED_ONE_IN <= self.lapses;
        (self.lapses, self.last_minute) = (0, 0);
        self.sample = HashSet::with_hasher(*self.sample.hasher());
        if self.closes.back()?.0.next() != epoch {
            self.closes.clear();
        }
        let times = || self.closes.iter().map(|it| it.1.0);
        let intervals = times().zip(times().skip(1)).map(|(a, b)| b.saturating_sub(a).max(0));
        // One interval alone may be a leap.
        let interval = intervals.min().filter(|_| self.closes.len() > 2).unwrap_or(0);
        let last = times().next_back()?;
        Some(
            [0, 1, 2].map(|epochs| Timestamp(last.saturating_add(interval.saturating_mul(epochs)))),
        )
    }

    pub fn note_close(&mut self, epoch: Epoch, time: Timestamp) {
        self.closes.push_back((epoch, time));
        if self.closes.len() > INTERVALS + 1 {
            self.closes.pop_front();
        }
    }

    pub fn note_lapse(&mut self, pair: Pair) {
        self.lapses += 1;
        if self.lapses_ahead && is_sampled(pair) {
            self.sample.insert(pair);
        }
    }

    pub fn note_new(&mut self, pair: Pair) {
        if is_sampled(pair) && self.sample.contains(&pair) {
            self.last_minute += SAMPLED_ONE_IN;
        }
    }

    pub fn note_last_minute_renewal(&mut self) {
        self.last_minute += 1;
    }
}
