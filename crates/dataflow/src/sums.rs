//! A set that is changed by adding and removing, in any order.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use borsh::{BorshDeserialize, BorshSerialize};

/// The sum of the deltas of each item. An item is *present* while its sum is above zero.
///
/// Sums may go below zero, so a removal that overtakes its addition does no harm.
///
/// ```
/// let mut sums = tidewater_dataflow::Sums::default();
/// sums.extend([('b', -1), ('c', 2), ('a', 1), ('b', 1)]);
/// assert!(sums.present().eq(&['a', 'c']));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sums<T: Ord>(BTreeMap<T, i64>);

impl<T: Ord> Sums<T> {
    /// Adds `delta` to the sum of `item`. A sum of zero takes no room.
    pub fn add(&mut self, item: T, delta: i64) {
        let mut entry = match self.0.entry(item) {
            Entry::Vacant(entry) => entry.insert_entry(0),
            Entry::Occupied(entry) => entry,
        };
        *entry.get_mut() = entry.get().wrapping_add(delta);
        if *entry.get() == 0 {
            entry.remove();
        }
    }

    /// The items whose sums are above zero, smallest first.
    pub fn present(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter(|(_, sum)| **sum > 0).map(|(item, _)| item)
    }
}

impl<T: Ord> Default for Sums<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord> Extend<(T, i64)> for Sums<T> {
    fn extend<I: IntoIterator<Item = (T, i64)>>(&mut self, changes: I) {
        changes.into_iter().for_each(|(item, delta)| self.add(item, delta));
    }
}

/// Every item whose sum is not zero, with that sum.
impl<T: Ord> IntoIterator for Sums<T> {
    type Item = (T, i64);
    type IntoIter = std::collections::btree_map::IntoIter<T, i64>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
