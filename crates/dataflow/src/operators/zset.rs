//! A Z-set: a set whose items have whole-number weights, so that it can be changed by adding and
//! removing in any order.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The sum of the deltas of each item. An item is *present* while its sum is above zero.
///
/// Sums may go below zero, so a removal that overtakes its addition does no harm.
///
/// ```
/// let mut sums = tidewater_dataflow::ZSet::default();
/// sums.extend([('b', -1), ('c', 2), ('a', 1), ('b', 1)]);
/// assert!(sums.present().eq(&['a', 'c']));
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZSet<T: Ord>(BTreeMap<T, i64>);

impl<T: Ord> ZSet<T> {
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

    /// Whether every sum is zero.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every item whose sum is not zero, with that sum, smallest first.
    pub fn iter(&self) -> impl Iterator<Item = (&T, i64)> {
        self.0.iter().map(|(item, sum)| (item, *sum))
    }

    /// The items whose sums are above zero, smallest first.
    pub fn present(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter(|(_, sum)| **sum > 0).map(|(item, _)| item)
    }
}

/// It is saved as a list of pairs, because borsh refuses a map whose keys take no room, like `()`.
impl<T: Ord + BorshSerialize> BorshSerialize for ZSet<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(&self.0).serialize(writer)
    }
}

impl<T: Ord + BorshDeserialize> BorshDeserialize for ZSet<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<(T, i64)>::deserialize_reader(reader).map(Self::from_iter)
    }
}

impl<T: Ord> Default for ZSet<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord> Extend<(T, i64)> for ZSet<T> {
    fn extend<I: IntoIterator<Item = (T, i64)>>(&mut self, changes: I) {
        changes.into_iter().for_each(|(item, delta)| self.add(item, delta));
    }
}

impl<T: Ord> FromIterator<(T, i64)> for ZSet<T> {
    fn from_iter<I: IntoIterator<Item = (T, i64)>>(changes: I) -> Self {
        let mut sums = Self::default();
        sums.extend(changes);
        sums
    }
}

/// Every item whose sum is not zero, with that sum.
impl<T: Ord> IntoIterator for ZSet<T> {
    type Item = (T, i64);
    type IntoIter = std::collections::btree_map::IntoIter<T, i64>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
