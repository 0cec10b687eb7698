//! One small part of a keyed state: its entries end to end, and a hash table of their positions.
//!
//! A hash table is on average over a third empty. Here what stands empty is four-byte positions
//! and not whole entries, which at 400 million accounts saves about 8 GB.

use super::blocks::Blocks;
use crate::PositionTable;

pub(super) struct Segment<K, V> {
    positions: PositionTable,
    entries: Blocks<(K, V)>,
}

impl<K: Eq, V> Segment<K, V> {
    pub fn new() -> Self {
        Self { positions: PositionTable::default(), entries: Blocks::new() }
    }

    pub fn len(&self) -> usize {
        self.positions.len()
    }

    pub fn entries(&self) -> &Blocks<(K, V)> {
        &self.entries
    }

    #[inline]
    pub fn find(&self, hash: u64, key: &K) -> Option<usize> {
        let position = self.positions.find(hash, |at| self.entries[at as usize].0 == *key)?;
        Some(position as usize)
    }

    #[inline]
    pub fn positions(&self) -> &PositionTable {
        &self.positions
    }

    /// The key must not be changed.
    #[inline]
    pub fn entry_mut(&mut self, position: usize) -> &mut (K, V) {
        &mut self.entries[position]
    }

    /// Makes room for so many more entries.
    pub fn reserve(&mut self, more: usize, hash_of: impl Fn(&K) -> u64) {
        self.positions.reserve(more, |at| hash_of(&self.entries[at as usize].0));
    }

    /// Adds a key that is not here, and returns its position.
    pub fn push(&mut self, hash: u64, entry: (K, V), hash_of: impl Fn(&K) -> u64) -> usize {
        let position = self.len();
        self.entries.push(entry);
        let short = u32::try_from(position).expect("a worker holds fewer than 2^40 keys");
        self.positions.insert(hash, short, |at| hash_of(&self.entries[at as usize].0));
        position
    }

    /// Removes a key, and returns its position and entry. The last entry takes its place.
    pub fn remove(
        &mut self,
        hash: u64,
        key: &K,
        hash_of: impl Fn(&K) -> u64,
    ) -> Option<(usize, (K, V))> {
        let position = self.positions.remove(hash, |at| self.entries[at as usize].0 == *key)?;
        let entry = self.entries.swap_remove(position as usize);
        let last = self.len();
        if let Some((moved, _)) = self.entries.get(position as usize) {
            let stale = self.positions.find_mut(hash_of(moved), |at| at as usize == last);
            *stale.expect("every entry has a position") = position;
        }
        self.positions.shrink(|at| hash_of(&self.entries[at as usize].0));
        Some((position as usize, entry))
    }
}
