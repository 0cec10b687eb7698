//! Changes to the counts of pointstamps.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Location, Time, counts};

/// A time at a location: where and when some work is outstanding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Pointstamp {
    /// Where the work is.
    pub location: Location,
    /// Its logical time.
    pub time: Time,
}

/// A sum of changes to counts. Changes to one pointstamp cancel; those to different ones never do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Deltas {
    sums: BTreeMap<Pointstamp, i64>,
}

impl Deltas {
    /// Adds `delta` to the count of `time` at `location`.
    pub fn add(&mut self, location: Location, time: Time, delta: i64) {
        counts::add(&mut self.sums, Pointstamp { location, time }, delta);
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
        } else {
            other.into_iter().for_each(|(at, delta)| self.add(at.location, at.time, delta));
        }
    }

    /// The net change at one pointstamp.
    pub fn get(&self, pointstamp: &Pointstamp) -> i64 {
        self.sums.get(pointstamp).copied().unwrap_or(0)
    }

    /// Whether everything has cancelled out.
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// Each pointstamp with its net change.
    pub fn iter(&self) -> impl Iterator<Item = (&Pointstamp, i64)> {
        self.sums.iter().map(|(pointstamp, delta)| (pointstamp, *delta))
    }
}

impl IntoIterator for Deltas {
    type Item = (Pointstamp, i64);
    type IntoIter = std::collections::btree_map::IntoIter<Pointstamp, i64>;

    fn into_iter(self) -> Self::IntoIter {
        self.sums.into_iter()
    }
}
