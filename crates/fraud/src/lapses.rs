//! Finds the sightings or the keys that lapse in an epoch, without reading all of a worker's table each time.
//!
//! It is a cache of the soonest to lapse. One pass over the table refills it, once a share of them are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::hash::Hash;

use tidewater::{Keyed, Record, Timestamp, Tuning};

/// A pass keeps about one sighting in this many, and in tests fewer than otherwise.
const KEPT_ONE_IN: usize = 8;
const FEWEST_KEPT: Tuning<usize> = Tuning::new(4096, 2);

/// How many records are fetched from memory together.
const AT_A_TIME: usize = 64;

fn kept_of(records: usize) -> usize {
    FEWEST_KEPT.get().max(records / KEPT_ONE_IN)
}

pub struct Lapses<K, V> {
    until_of: fn(&V) -> Option<Timestamp>,
    /// A key may have been sighted again since, or unlinked.
    soonest: BinaryHeap<Reverse<(Timestamp, K)>>,
    /// Every sighting that lapses before this time is in the heap.
    horizon: Option<Timestamp>,
    refilled_at: Timestamp,
}

impl<K: Record + Hash + Ord, V: Record> Lapses<K, V> {
    pub fn new(until_of: fn(&V) -> Option<Timestamp>) -> Self {
        Self {
            until_of,
            soonest: BinaryHeap::new(),
            horizon: None,
            refilled_at: Timestamp(i64::MAX),
        }
    }

    /// Call it when a key gains a sighting. One that is only extended needs no call.
    pub fn note(&mut self, key: K, until: Timestamp) {
        if Some(until) < self.horizon {
            self.soonest.push(Reverse((until, key)));
        }
    }

    /// While nobody is waiting: makes the pass that would otherwise fall between the `last` close and `soon`. Nothing
    /// may be due. If passes are that frequent, one more would not spare any.
    pub fn prepare(&mut self, (last, soon): (Timestamp, Timestamp), records: &Keyed<K, V>) {
        let is_rare = last.0.saturating_sub(self.refilled_at.0) > soon.0.saturating_sub(last.0);
        if is_rare && Some(soon) >= self.horizon && self.refill(last, records).is_none() {
            self.forget();
        }
    }

    /// Call it if what was last [due](Self::due) is left as it is.
    pub fn forget(&mut self) {
        (self.soonest, self.horizon) = Default::default();
    }

    /// The keys whose sightings have lapsed by `now`, unless they are too many to list.
    pub fn due(&mut self, now: Timestamp, records: &Keyed<K, V>) -> Option<Vec<K>> {
        if Some(now) >= self.horizon || self.soonest.len() > 2 * kept_of(records.len()) {
            self.refill(now, records)?;
        }
        let mut due = Vec::new();
        while self.soonest.peek().is_some_and(|it| it.0.0 <= now) {
            let next =
                || Some(PeekMut::pop(self.soonest.peek_mut().filter(|it| it.0.0 <= now)?).0.1);
            let some = Vec::from_iter(std::iter::from_fn(next).take(AT_A_TIME));
            records.prefetch(&some);
            for key in some {
                match records.get(&key).and_then(self.until_of) {
                    Some(until) if until > now => self.note(key, until),
                    until => due.extend(until.map(|_| key)),
                }
            }
        }
        due.sort_unstable();
        due.dedup();
        Some(due)
    }

    /// Returns `None` if more have lapsed than it keeps, and leaves those out.
    fn refill(&mut self, now: Timestamp, records: &Keyed<K, V>) -> Option<()> {
        let kept = kept_of(records.len());
        let sightings = || records.iter().filter_map(|(key, it)| Some(((self.until_of)(it)?, key)));
        let (mut later, mut lapsed) = (Vec::new(), 0);
        sightings()
            .for_each(|(until, _)| if until > now { later.push(until) } else { lapsed += 1 });
        let horizon = if later.len() > kept {
            *later.select_nth_unstable(kept).1
        } else {
            Timestamp(i64::MAX)
        };
        let is_kept = |until| until < horizon && (until > now || lapsed <= kept);
        let soonest = sightings().filter(|it| is_kept(it.0));
        self.soonest = soonest.map(|(until, key)| Reverse((until, key.clone()))).collect();
        (self.horizon, self.refilled_at) = (Some(horizon), now);
        (lapsed <= kept).then_some(())
    }
}
