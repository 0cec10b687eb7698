//! A frontier: the earliest times that may still occur.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Time;

/// A set of times of which none is at or before another, kept sorted.
///
/// As a frontier it promises that whatever is still to come is at or after one of its times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Antichain {
    times: Vec<Time>,
}

impl Antichain {
    /// Adds `time` unless the set has one at or before it, and drops those that it comes before.
    pub fn insert(&mut self, time: &Time) {
        if self.has_passed(time) {
            self.times.retain(|kept| !time.at_or_before(kept));
            let place = self.times.partition_point(|kept| kept < time);
            self.times.insert(place, time.clone());
        }
    }

    /// Whether nothing at or before `time` can still occur.
    ///
    /// A `time` with fewer coordinates stands for every iteration of the loops that it leaves out:
    /// `has_passed(&epoch.into())` asks whether that whole epoch is over.
    pub fn has_passed(&self, time: &Time) -> bool {
        !self.times.iter().any(|pending| pending.at_or_before(time))
    }

    /// Whether this frontier has passed every time that `other` has.
    pub fn is_at_or_beyond(&self, other: &Self) -> bool {
        self.times.iter().all(|time| !other.has_passed(time))
    }

    /// The times, in ascending order.
    pub fn times(&self) -> &[Time] {
        &self.times
    }
}

impl<'a> FromIterator<&'a Time> for Antichain {
    fn from_iter<I: IntoIterator<Item = &'a Time>>(times: I) -> Self {
        let mut least = Self::default();
        times.into_iter().for_each(|time| least.insert(time));
        least
    }
}

impl From<Time> for Antichain {
    fn from(time: Time) -> Self {
        Self { times: vec![time] }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Epoch;

    fn any_time() -> impl Strategy<Value = Time> {
        (0..4u64, 0..4u32, 0..4u32).prop_map(|(epoch, a, b)| Time::at(Epoch(epoch), [a, b]))
    }

    proptest! {
        #[test]
        fn a_frontier_passes_exactly_the_times_that_nothing_precedes(
            times in prop::collection::vec(any_time(), 0..12),
            probe in any_time(),
        ) {
            let frontier: Antichain = times.iter().collect();
            let preceded = times.iter().any(|time| time.at_or_before(&probe));
            prop_assert_eq!(frontier.has_passed(&probe), !preceded);
            prop_assert_eq!(frontier, times.iter().rev().collect());
        }
    }
}
