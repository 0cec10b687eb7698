//! Finds the sightings that lapse in an epoch, without reading all of a worker's pairs each time.
//!
//! It is a cache of the soonest to lapse. One pass over the pairs refills it, once a share of them are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater::{Keyed, Timestamp};

use crate::pair::{Pair, Record};

/// A pass keeps about one sighting in this many, and in tests fewer than otherwise.
const KEPT_ONE_IN: usize = 8;
const FEWEST_KEPT: usize = if cfg!(debug_assertions) { 2 } else { 4096 };

#[derive(Default)]
pub struct Lapses {
    /// A pair may have been sighted again since, or unlinked.
    soonest: BinaryHeap<Reverse<(Timestamp, Pair)>>,
    /// Every sighting that lapses before this time is in the heap.
    horizon: Option<Timestamp>,
}

impl Lapses {
    /// Call it when a pair gains a sighting. One that is only extended needs no call.
    pub fn note(&mut self, pair: Pair, until: Timestamp) {
        if Some(until) < self.horizon {
            self.soonest.push(Reverse((until, pair)));
        }
    }

    /// The pairs whose sightings have lapsed by `now`, unless they are too many to list.
    pub fn due(&mut self, now: Timestamp, records: &Keyed<Pair, Record>) -> Option<Vec<Pair>> {
        let kept = FEWEST_KEPT.max(records.len() / KEPT_ONE_IN);
        if Some(now) >= self.horizon || self.soonest.len() > 2 * kept {
            self.refill(now, kept, records)?;
        }
        let mut due = Vec::new();
        while let Some(&Reverse((_, pair))) = self.soonest.peek().filter(|it| it.0.0 <= now) {
            self.soonest.pop();
            match records.get(&pair).and_then(|record| record.until()) {
                Some(until) if until > now => self.note(pair, until),
                until => due.extend(until.map(|_| pair)),
            }
        }
        due.sort_unstable();
        due.dedup();
        Some(due)
    }

    /// Returns `None` if over `kept` have lapsed, and leaves those out.
    fn refill(&mut self, now: Timestamp, kept: usize, records: &Keyed<Pair, Record>) -> Option<()> {
        let sightings = || records.iter().filter_map(|(&pair, it)| Some((it.until()?, pair)));
        let (mut later, mut lapsed) = (Vec::new(), 0);
        sightings()
            .for_each(|(until, _)| if until > now { later.push(until) } else { lapsed += 1 });
        let horizon = if later.len() > kept {
            *later.select_nth_unstable(kept).1
        } else {
            Timestamp(i64::MAX)
        };
        let is_kept = |until| until < horizon && (until > now || lapsed <= kept);
        self.soonest = sightings().filter(|it| is_kept(it.0)).map(Reverse).collect();
        self.horizon = Some(horizon);
        (lapsed <= kept).then_some(())
    }
}
