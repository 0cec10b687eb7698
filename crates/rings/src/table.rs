//! A hash table from accounts, whose entries can be prefetched. It is never saved.
//!
//! Its hash has a secret key, since whoever opens accounts chooses their ids. It is in parts that grow apart, so that
//! no insertion holds the thread for long.
//!
//! It is a cuckoo table: an entry is in one of two buckets, each a cache line. So a search reads only what was fetched,
//! and has no branch that the processor would have to foresee.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::mem::replace;

use foldhash::quality::FixedState;

use crate::fetch::prefetch;

const PARTS: usize = 256;
/// A table is in one part until it has more entries than this.
const SMALL: usize = if cfg!(test) { 1 << 12 } else { 1 << 15 };
/// How many entries a bucket has room for.
const WAYS: usize = 5;
/// An entry's buckets are at most so far apart, and thus on one page as a rule.
const NEAR: usize = 16;
/// An insertion moves at most so many other entries, before the part grows instead.
const MOVES: usize = 100;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket<V> {
    ids: [u64; WAYS],
    values: [V; WAYS],
    len: u32,
}

#[derive(Clone, Default)]
struct Part<V> {
    buckets: Vec<Bucket<V>>,
    len: usize,
}

/// The default value means that the account is absent.
pub struct Table<V> {
    hasher: FixedState,
    parts: Vec<Part<V>>,
}

impl<V: Copy> Bucket<V> {
    /// The bit of the entry that has this id.
    #[inline(always)]
    fn find(&self, id: u64) -> u32 {
        let bits = (0..WAYS).fold(0, |bits, at| bits | u32::from(self.ids[at] == id) << at);
        bits & !(u32::MAX << (self.len % u32::BITS))
    }
}

impl<V: Copy + Default> Part<V> {
    /// An entry's two buckets. The first is among all but the last [`NEAR`].
    #[inline(always)]
    fn choices(&self, hash: u64) -> [usize; 2] {
        // Both factors have 32 bits, so the compiler needs no check for overflow.
        let firsts = u64::from(self.buckets.len().saturating_sub(NEAR) as u32);
        let first = (((hash >> 32) * firsts) >> 32) as usize;
        [first, first + 1 + hash as usize / PARTS % NEAR]
    }

    /// An entry's bucket, and its place there.
    #[inline(always)]
    fn find(&self, id: u64, hash: u64) -> Option<(usize, usize)> {
        let [a, b] = self.choices(hash);
        let (in_b, in_a) = (self.buckets.get(b)?.find(id), self.buckets[a].find(id));
        let place = (in_a | in_b).trailing_zeros() as usize;
        (place < WAYS).then_some((select_unpredictable(in_a != 0, a, b), place))
    }

    /// Adds an entry that it does not have. If there is no room, it returns that or another.
    #[inline(always)]
    fn try_add(
        &mut self,
        mut entry: (u64, V),
        mut hash: u64,
        hasher: &FixedState,
    ) -> Option<(u64, V)> {
        for moves in 0..MOVES {
            let [a, b] = self.choices(hash);
            let emptier = select_unpredictable(self.buckets[a].len <= self.buckets[b].len, a, b);
            if let place @ ..WAYS = self.buckets[emptier].len as usize {
                let bucket = &mut self.buckets[emptier];
                (bucket.ids[place], bucket.values[place]) = entry;
                bucket.len += 1;
                return None;
            }
            let chance = hasher.hash_one((hash, moves)) as usize;
            let (bucket, place) = (&mut self.buckets[[a, b][chance % 2]], chance / 2 % WAYS);
            entry = (
                replace(&mut bucket.ids[place], entry.0),
                replace(&mut bucket.values[place], entry.1),
            );
            hash = hasher.hash_one(entry.0);
        }
        Some(entry)
    }

    #[inline(always)]
    fn add(&mut self, entry: (u64, V), hash: u64, hasher: &FixedState) {
        if let Some(left_over) = self.try_add(entry, hash, hasher) {
            self.resize(2 * self.room(), Some(left_over), hasher);
        }
    }

    fn room(&self) -> usize {
        WAYS * self.buckets.len().saturating_sub(NEAR)
    }

    #[cold]
    fn resize(&mut self, room: usize, more: Option<(u64, V)>, hasher: &FixedState) {
        let buckets = vec![Bucket::default(); NEAR + room.div_ceil(WAYS)];
        let old = replace(&mut self.buckets, buckets);
        entries(&old).chain(more).for_each(|it| self.add(it, hasher.hash_one(it.0), hasher));
    }
}

fn entries<V: Copy>(buckets: &[Bucket<V>]) -> impl Iterator<Item = (u64, V)> {
    buckets.iter().flat_map(|it| it.ids.into_iter().zip(it.values).take(it.len as usize))
}

impl<V: Copy + Default + PartialEq> Table<V> {
    pub fn new(key: u64) -> Self {
        Self { hasher: FixedState::with_seed(key), parts: vec![Part::default()] }
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(|it| it.len).sum()
    }

    #[cfg(test)]
    pub fn entries(&self) -> impl Iterator<Item = (u64, V)> {
        self.parts.iter().flat_map(|it| entries(&it.buckets))
    }

    /// An account's hash, and its part.
    #[inline(always)]
    fn hash(&self, id: u64) -> (u64, usize) {
        let hash = self.hasher.hash_one(id);
        (hash, if self.parts.len() == PARTS { hash as usize % PARTS } else { 0 })
    }

    /// Makes room for so many accounts in all.
    pub fn reserve(&mut self, accounts: usize) {
        if accounts > SMALL && self.parts.len() == 1 {
            self.split();
        }
        let room = accounts / self.parts.len() * 4 / 3;
        for part in self.parts.iter_mut().filter(|it| it.room() < room) {
            part.resize(room, None, &self.hasher);
        }
    }

    /// Gives back the room of each part that is under half full.
    pub fn shrink(&mut self) {
        for part in self.parts.iter_mut().filter(|it| it.room() > 2 * (WAYS + it.len)) {
            part.resize(WAYS + part.len * 4 / 3, None, &self.hasher);
        }
    }

    #[cold]
    fn split(&mut self) {
        let old = replace(&mut self.parts, vec![Part::default(); PARTS]);
        entries(&old[0].buckets).for_each(|(id, value)| self.set(id, value));
    }

    #[inline]
    pub fn prefetch(&self, id: u64) {
        let (hash, index) = self.hash(id);
        let part = &self.parts[index];
        part.choices(hash).into_iter().for_each(|it| prefetch(&part.buckets, it));
    }

    #[inline]
    pub fn get(&self, id: u64) -> V {
        let (hash, index) = self.hash(id);
        let part = &self.parts[index];
        part.find(id, hash).map_or_else(V::default, |(at, place)| part.buckets[at].values[place])
    }

    /// The value must not be the default.
    #[inline]
    pub fn set(&mut self, id: u64, value: V) {
        assert!(value != V::default());
        let (hash, index) = self.hash(id);
        let part = &mut self.parts[index];
        if let Some((at, place)) = part.find(id, hash) {
            part.buckets[at].values[place] = value;
            return;
        }
        part.len += 1;
        if 8 * part.len > 7 * part.room() {
            // Each part grows by another factor, or all would fill in the same epoch.
            part.resize(WAYS + part.len * (3 * PARTS + index) / (2 * PARTS), None, &self.hasher);
        }
        part.add((id, value), hash, &self.hasher);
        if part.len > SMALL && self.parts.len() == 1 {
            self.split();
        }
    }

    #[inline]
    pub fn remove(&mut self, id: u64) {
        let (hash, index) = self.hash(id);
        let part = &mut self.parts[index];
        let Some((at, place)) = part.find(id, hash) else { return };
        let bucket = &mut part.buckets[at];
        bucket.len -= 1;
        let last = bucket.len as usize;
        (bucket.ids[place], bucket.values[place]) = (bucket.ids[last], bucket.values[last]);
        part.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::hash::BuildHasher;

    use super::Table;

    #[test]
    fn ids_that_want_the_same_buckets_are_all_kept() {
        let mut table = Table::<u32>::new(7);
        let is_alike = |id: &u64| table.hasher.hash_one(id) & (0xF << 60 | 0xF00) == 0;
        let ids = Vec::from_iter((0..).filter(is_alike).take(500));
        ids.iter().zip(1..).for_each(|(&id, value)| table.set(id, value));
        assert!(ids.iter().zip(1..).all(|(&id, value)| table.get(id) == value));
        assert_eq!((table.len(), table.entries().count()), (500, 500));
    }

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
            if step % 50_000 == 1000 {
                table.reserve(100_000 * usize::from(step > 1000) + 4000);
            } else if step % 50_000 == 2000 {
                table.shrink();
            }
        }
        assert_eq!(table.len(), model.len());
        assert_eq!(BTreeMap::from_iter(table.entries()), model);
    }
}
