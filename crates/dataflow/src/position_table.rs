//! A hash table of positions in some array, in which a look-up nearly always reads one cache line.
//!
//! A general table keeps its tags apart from its values, which is two cache misses, and cannot be asked
//! for either ahead of time. Here a *bucket* is one line, with twelve tags and their positions. A position
//! that finds its bucket full goes on to the next, and each bucket counts those that have passed it.

use crate::prefetch::Prefetcher;

const LANES: usize = 12;
/// The most positions for each bucket, on average.
const FULL: usize = 10;
/// How many buckets are prefetched for a look-up. Those after the first cost next to nothing.
const PREFETCHED: usize = 3;

/// A hash table of four-byte positions, for an index that is too large for the processor's cache.
///
/// Its user keeps the keys, and so tells it whether a position is the one wanted, and what a position's
/// hash is. It uses a hash's lowest 32 bits and its highest 8.
#[derive(Clone, Default)]
pub struct PositionTable {
    buckets: Box<[Bucket]>,
    len: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// Zero where the lane is empty.
    tags: [u8; LANES],
    passed: u32,
    positions: [u32; LANES],
}

#[inline]
fn tag(hash: u64) -> u8 {
    ((hash >> 56) as u8).max(1)
}

impl Bucket {
    /// One bit for each lane.
    #[inline]
    fn lanes_with(&self, tag: u8) -> u64 {
        const LOW: u64 = u64::from_le_bytes([0x7f; 8]);
        // Eight tags at a time: equal ones become zero bytes, whose top bits are then gathered.
        let matches_from = |first: usize| {
            let word = u64::from_le_bytes(self.tags[first..first + 8].try_into().expect("eight"));
            let word = word ^ u64::from_le_bytes([tag; 8]);
            (!(((word & LOW) + LOW) | word | LOW)).wrapping_mul(0x0002_0408_1020_4081) >> 56
                << first
        };
        matches_from(0) | matches_from(LANES - 8)
    }
}

#[inline]
fn first_of(lanes: u64) -> Option<usize> {
    (lanes != 0).then_some(lanes.trailing_zeros() as usize)
}

impl PositionTable {
    /// An empty table with room for so many positions.
    pub fn with_capacity(positions: usize) -> Self {
        Self { buckets: vec![Bucket::default(); positions.div_ceil(FULL)].into(), len: 0 }
    }

    /// How many positions there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds what a use of `hash` will read.
    #[inline]
    pub fn prefetch(&self, hash: u64, prefetcher: &mut Prefetcher) {
        let onwards = &self.buckets[self.home(hash)..];
        prefetcher.add(&onwards[..onwards.len().min(PREFETCHED)]);
    }

    /// Adds the whole table.
    pub fn prefetch_all(&self, prefetcher: &mut Prefetcher) {
        prefetcher.add(&*self.buckets);
    }

    /// The position that `hash` most likely stands for. It reads no key, so it may be another key's: use it
    /// to prefetch more.
    #[inline]
    pub fn guess(&self, hash: u64) -> Option<u32> {
        self.find(hash, |_| true)
    }

    /// The position with this hash that `is_wanted`.
    #[inline]
    pub fn find(&self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Option<u32> {
        self.locate(hash, is_wanted).map(|(at, lane)| self.buckets[at].positions[lane])
    }

    /// Like [`Self::find`], for a key that is moving to another position.
    pub fn find_mut(&mut self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Option<&mut u32> {
        self.locate(hash, is_wanted).map(|(at, lane)| &mut self.buckets[at].positions[lane])
    }

    /// Makes room for so many more.
    #[inline]
    pub fn reserve(&mut self, more: usize, hash_of: impl Fn(u32) -> u64) {
        if self.len + more > self.buckets.len() * FULL {
            self.resize((self.len + more).max(self.len * 7 / 4), hash_of);
        }
    }

    /// Gives back room, if nearly all of it is unused.
    pub fn shrink(&mut self, hash_of: impl Fn(u32) -> u64) {
        if self.len * 8 + 16 < self.buckets.len() * FULL {
            self.resize(self.len * 2, hash_of);
        }
    }

    /// Adds a position whose key is not here.
    #[inline]
    pub fn insert(&mut self, hash: u64, position: u32, hash_of: impl Fn(u32) -> u64) {
        self.reserve(1, hash_of);
        self.place(hash, position);
    }

    /// Removes what [`Self::find`] would return.
    #[inline]
    pub fn remove(&mut self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Option<u32> {
        let ((found, lane), mut at) = (self.locate(hash, is_wanted)?, self.home(hash));
        while at != found {
            self.buckets[at].passed -= 1;
            at = self.after(at);
        }
        (self.buckets[at].tags[lane], self.len) = (0, self.len - 1);
        Some(self.buckets[at].positions[lane])
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((u64::from(hash as u32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn locate(&self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        let mut at = self.home(hash);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[at];
            let mut lanes = bucket.lanes_with(tag(hash));
            while let Some(lane) = first_of(lanes) {
                if is_wanted(bucket.positions[lane]) {
                    return Some((at, lane));
                }
                lanes &= lanes - 1;
            }
            if bucket.passed == 0 {
                break;
            }
            at = self.after(at);
        }
        None
    }

    #[inline]
    fn place(&mut self, hash: u64, position: u32) {
        let mut at = self.home(hash);
        self.len += 1;
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(lane) = first_of(bucket.lanes_with(0)) {
                return (bucket.tags[lane], bucket.positions[lane]) = (tag(hash), position);
            }
            bucket.passed += 1;
            at = self.after(at);
        }
    }

    #[cold]
    fn resize(&mut self, room: usize, hash_of: impl Fn(u32) -> u64) {
        for bucket in std::mem::replace(self, Self::with_capacity(room)).buckets {
            // Each hash reads a key from anywhere, and those misses overlap if nothing waits for them.
            let hash =
                |lane: usize| (bucket.tags[lane] != 0).then(|| hash_of(bucket.positions[lane]));
            let hashes: [_; LANES] = std::array::from_fn(hash);
            for (hash, position) in hashes.into_iter().zip(bucket.positions) {
                hash.into_iter().for_each(|hash| self.place(hash, position));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_table_holds_what_a_set_does_even_when_hashes_collide() {
        for hashes in [1, 5, 40, u32::MAX] {
            let hash_of =
                |position| !u64::from(position % hashes).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let (mut table, mut model) = (PositionTable::default(), BTreeSet::new());
            let mut random = fastrand::Rng::with_seed(1);
            for step in 0..12_000 {
                let position = random.u32(..300);
                let (hash, is_wanted) = (hash_of(position), |it| it == position);
                assert_eq!(table.find(hash, is_wanted), model.get(&position).copied());
                if random.u32(..3) >= step / 2000 % 3 {
                    assert_eq!(table.remove(hash, is_wanted), model.take(&position));
                    table.shrink(hash_of);
                } else if model.insert(position) {
                    table.insert(hash, position, hash_of);
                }
                assert_eq!(table.len(), model.len());
            }
            model
                .into_iter()
                .for_each(|position| _ = table.remove(hash_of(position), |it| it == position));
            assert!(table.is_empty() && table.buckets.iter().all(|bucket| bucket.passed == 0));
        }
    }
}
