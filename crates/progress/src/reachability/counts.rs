//! Signed counts of times, and the frontier of those that are positive.
//!
//! A count goes below zero when a record's retirement is heard of before its creation. It must
//! be kept, so that the creation cancels it, and must not be mistaken for work.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::{Antichain, Time};

/// Adds `delta` to the count under `key`, keeping no zeros, and returns the new count.
pub(crate) fn add<K: Ord>(counts: &mut BTreeMap<K, i64>, key: K, delta: i64) -> i64 {
    match counts.entry(key) {
        Entry::Vacant(_) if delta == 0 => 0,
        Entry::Vacant(entry) => *entry.insert(delta),
        Entry::Occupied(mut entry) => {
            let count = entry.get().wrapping_add(delta);
            if count == 0 {
                entry.remove();
            } else {
                entry.insert(count);
            }
            count
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Counts {
    counts: BTreeMap<Time, i64>,
    frontier: Antichain,
    /// Whether a count has crossed zero since `frontier` was worked out.
    unsettled: bool,
}

impl Counts {
    pub fn update(&mut self, time: Time, delta: i64) {
        let count = add(&mut self.counts, time, delta);
        self.unsettled |= (count > 0) != (count.wrapping_sub(delta) > 0);
    }

    /// Brings the frontier up to date, and returns the times that joined (+1) and left (-1) it.
    pub fn settle(&mut self) -> Vec<(Time, i64)> {
        if !std::mem::take(&mut self.unsettled) {
            return Vec::new();
        }
        let new: Antichain = self.positive().map(|(time, _)| time).collect();
        let old = std::mem::replace(&mut self.frontier, new);
        let (old, new) = (old.times(), self.frontier.times());
        let joined = new.iter().filter(|time| !old.contains(time)).map(|time| (time.clone(), 1));
        let left = old.iter().filter(|time| !new.contains(time)).map(|time| (time.clone(), -1));
        joined.chain(left).collect()
    }

    /// The frontier as of the last `settle`.
    pub fn frontier(&self) -> &Antichain {
        &self.frontier
    }

    pub fn positive(&self) -> impl Iterator<Item = (&Time, i64)> {
        self.counts.iter().filter(|(_, count)| **count > 0).map(|(time, count)| (time, *count))
    }
}
