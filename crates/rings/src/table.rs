//! A hash table from accounts, whose entries can be prefetched. It is never saved.
//!
//! Its hash has a secret key, since whoever opens accounts chooses their ids. It is in parts that grow apart, so that
//! no insertion holds the thread for long.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

const PARTS: usize = 256;

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct Entry<V: Copy> {
    id: u64,
    value: V,
}

/// Open addressing with linear probing. It has an unused entry, unless it has no entries.
#[derive(Clone, Default)]
struct Part<V: Copy> {
    entries: Vec<Entry<V>>,
    len: usize,
}

/// The default value means that the account is absent.
pub struct Table<V: Copy> {
    hasher: FixedState,
    parts: Box<[Part<V>; PARTS]>,
}

impl<V: Copy + Default + PartialEq> Part<V> {
    fn start(&self, hash: u64) -> usize {
        (((hash >> 32) * self.entries.len() as u64) >> 32) as usize
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.entries.len() { 0 } else { at + 1 }
    }

    fn is_used(&self, at: usize) -> bool {
        self.entries.get(at).is_some_and(|it| ({ it.value }) != V::default())
    }

    fn find(&self, id: u64, hash: u64) -> usize {
        let mut at = self.start(hash);
        while self.is_used(at) && { self.entries[at].id } != id {
            at = self.next(at);
        }
        at
    }

    fn resize(&mut self, entries: usize, hasher: &FixedState) {
        let old = std::mem::replace(&mut self.entries, vec![Entry::default(); entries]);
        for entry in old.into_iter().filter(|it| ({ it.value }) != V::default()) {
            let at = self.find(entry.id, hasher.hash_one(entry.id));
            self.entries[at] = entry;
        }
    }
}

impl<V: Copy + Default + PartialEq> Table<V> {
    pub fn new(key: u64) -> Self {
        let parts = Box::new(std::array::from_fn(|_| Part::default()));
        Self { hasher: FixedState::with_seed(key), parts }
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(|it| it.len).sum()
    }

    #[cfg(test)]
    pub fn entries(&self) -> impl Iterator<Item = (u64, V)> {
        let entries = self.parts.iter().flat_map(|it| &it.entries).map(|it| (it.id, it.value));
        entries.filter(|it| it.1 != V::default())
    }

    /// Makes room for so many accounts in all.
    pub fn reserve(&mut self, accounts: usize) {
        let entries = accounts / PARTS * 3 / 2;
        for part in self.parts.iter_mut().filter(|it| it.entries.len() < entries) {
            part.resize(entries, &self.hasher);
        }
    }

    #[inline]
    pub fn prefetch(&self, id: u64) {
        let hash = self.hasher.hash_one(id);
        let part = &self.parts[hash as usize % PARTS];
        // An entry is found within a line's length of its start, as a rule.
        let (bytes, at) =
            (part.entries.as_ptr().cast::<u8>(), part.start(hash) * size_of::<Entry<V>>());
        [at, at + 59]
            .into_iter()
            .for_each(|it| branches::prefetch_read_data::<u8, 0>(bytes.wrapping_add(it)));
    }

    #[inline]
    pub fn get(&self, id: u64) -> V {
        let hash = self.hasher.hash_one(id);
        let part = &self.parts[hash as usize % PARTS];
        part.entries.get(part.find(id, hash)).map_or_else(V::default, |it| it.value)
    }

    /// The value must not be the default.
    #[inline]
    pub fn set(&mut self, id: u64, value: V) {
        debug_assert!(value != V::default());
        let hash = self.hasher.hash_one(id);
        let index = hash as usize % PARTS;
        let part = &mut self.parts[index];
        if 5 * (part.len + 1) > 4 * part.entries.len() {
            // Each part grows by another factor, or all would fill in the same epoch.
            part.resize(4 + part.len * (7 * PARTS / 4 + index / 2) / PARTS, &self.hasher);
        }
        let at = part.find(id, hash);
        part.len += usize::from(!part.is_used(at));
        part.entries[at] = Entry { id, value };
    }

    pub fn remove(&mut self, id: u64) {
        let hash = self.hasher.hash_one(id);
        let part = &mut self.parts[hash as usize % PARTS];
        let (mut hole, room) = (part.find(id, hash), part.entries.len());
        if !part.is_used(hole) {
            return;
        }
        let behind = |at: usize, from: usize| if at >= from { at - from } else { at + room - from };
        let mut at = part.next(hole);
        while part.is_used(at) {
            let entry = part.entries[at];
            if behind(at, part.start(self.hasher.hash_one(entry.id))) >= behind(at, hole) {
                part.entries[hole] = entry;
                hole = at;
            }
            at = part.next(at);
        }
        part.entries[hole] = Entry::default();
        part.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::Table;

    #[test]
    fn a_table_equals_a_plain_map() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut model) = (Table::<u32>::new(7), BTreeMap::new());
        for step in 1..200_000 {
            let id = random.u64(..20_000);
            assert_eq!(table.get(id), model.get(&id).copied().unwrap_or(0));
            if random.u8(..3) == 0 {
                table.remove(id);
                model.remove(&id);
            } else {
                table.set(id, step);
                model.insert(id, step);
            }
            if step == 1000 {
                table.reserve(4000);
            }
        }
        assert_eq!(table.len(), model.len());
    }
}
