//! One small part of a keyed state: its entries end to end, and a hash table of their positions.
//!
//! A hash table is on average over a third empty. Here what stands empty is four-byte positions
//! and not whole entries. The entries are in blocks of one size, so growing copies none of them
//! and leaves the allocator no holes that nothing else fits.

use hashbrown::HashTable;

const BLOCK: usize = 128;

pub(super) struct Segment<K, V> {
    positions: HashTable<u32>,
    entries: Blocks<(K, V)>,
}

/// Every block is full but the last, which is not empty.
struct Blocks<T>(Vec<Vec<T>>);

impl<K: Eq, V> Segment<K, V> {
    pub fn new() -> Self {
        Self { positions: HashTable::new(), entries: Blocks(Vec::new()) }
    }

    pub fn entries(&self) -> impl Iterator<Item = &(K, V)> {
        self.entries.0.iter().flatten()
    }

    /// The position of `key`, and its entry.
    #[inline]
    pub fn find(&self, hash: u64, key: &K) -> Option<(u32, &(K, V))> {
        let &position = self.positions.find(hash, |&at| self.entries.get(at).0 == *key)?;
        Some((position, self.entries.get(position)))
    }

    #[inline]
    pub fn value_mut(&mut self, position: u32) -> &mut V {
        &mut self.entries.get_mut(position).1
    }

    /// Adds a key that is not here, and returns its position.
    pub fn push(&mut self, hash: u64, entry: (K, V), hash_of: impl Fn(&K) -> u64) -> u32 {
        let position = u32::try_from(self.positions.len()).expect("a worker has under 2^40 keys");
        self.entries.push(entry);
        self.positions.insert_unique(hash, position, |&at| hash_of(&self.entries.get(at).0));
        position
    }

    /// Removes a key. The last entry takes its place.
    pub fn remove(&mut self, hash: u64, key: &K, hash_of: impl Fn(&K) -> u64) -> Option<V> {
        let found = self.positions.find_entry(hash, |&at| self.entries.get(at).0 == *key);
        let (position, _) = found.ok()?.remove();
        let (mut entry, len) = (self.entries.pop(), self.positions.len());
        if position as usize != len {
            let stale = self.positions.find_mut(hash_of(&entry.0), |&at| at as usize == len);
            *stale.expect("every entry has a position") = position;
            std::mem::swap(&mut entry, self.entries.get_mut(position));
        }
        if len * 8 + 16 < self.positions.capacity() {
            self.positions.shrink_to(len * 2, |&at| hash_of(&self.entries.get(at).0));
        }
        Some(entry.1)
    }
}

impl<T> Blocks<T> {
    #[inline]
    fn get(&self, position: u32) -> &T {
        &self.0[position as usize / BLOCK][position as usize % BLOCK]
    }

    #[inline]
    fn get_mut(&mut self, position: u32) -> &mut T {
        &mut self.0[position as usize / BLOCK][position as usize % BLOCK]
    }

    fn push(&mut self, item: T) {
        match self.0.last_mut() {
            Some(last) if last.len() < BLOCK => last.push(item),
            Some(_) => self.0.push_mut(Vec::with_capacity(BLOCK)).push(item),
            // Most maps are small, and must not pay for a whole block in every segment.
            None => self.0 = vec![vec![item]],
        }
    }

    fn pop(&mut self) -> T {
        let item = self.0.last_mut().and_then(Vec::pop).expect("only an entry is removed");
        self.0.pop_if(|last| last.is_empty());
        item
    }
}
