//! A hash map that never pauses for long, and can be saved while it changes.
//!
//! It is split into segments, which grow one at a time and are saved one at a time. While a cut is
//! being saved, a key in an unsaved segment has its old entry set aside before its first change.
//! The invariant: every key that existed at the cut is written exactly once, with its value then.

use std::hash::{BuildHasher, Hash};
use std::hint::black_box;
use std::io;

use hashbrown::HashSet;
use tidewater_progress::Epoch;

use super::segment::Segment;
use crate::{Record, SecretHasher, encode};

const SEGMENTS: usize = 256;

/// How many keys are fetched side by side.
const PREFETCHED: usize = 32;

/// About how much one call of `save_some` writes before it lets go of the lock.
const SAVE_BYTES: usize = 64 << 10;

/// One worker's part of a keyed state. Keep each value small, a few KiB at most: a value is
/// copied whole when it changes during a checkpoint.
pub struct Keyed<K, V> {
    hasher: SecretHasher,
    segments: Vec<Segment<K, V>>,
    len: usize,
    saving: Option<Saving<K>>,
}

struct Saving<K> {
    cut: Epoch,
    /// Segments before this one have been saved.
    next: usize,
    /// By segment, the keys that have changed since the cut.
    changed: Vec<HashSet<K, SecretHasher>>,
    /// The entries that those keys had at the cut, not yet handed over.
    set_aside: Vec<u8>,
}

/// Segments get shares of the keys that range over a factor of two. With equal shares they would
/// all fill up, and double, within the same few epochs.
#[inline]
fn segment_of(hash: u64) -> usize {
    let fraction = (hash >> 32) & 0xffff;
    let skewed = (2 * (fraction << 16) + fraction * fraction) / 3;
    ((skewed * SEGMENTS as u64) >> 32) as usize
}

impl<K: Record + Hash + Eq, V: Record> Keyed<K, V> {
    pub(crate) fn new(hasher: SecretHasher) -> Self {
        Self {
            hasher,
            segments: (0..SEGMENTS).map(|_| Segment::new()).collect(),
            len: 0,
            saving: None,
        }
    }

    /// How many keys there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let hash = self.hasher.hash_one(key);
        let segment = &self.segments[segment_of(hash)];
        segment.find(hash, key).map(|position| &segment.entries()[position].1)
    }

    /// Brings the entries of `keys` into the cache, several times faster than looking them up one
    /// by one would. Call it with a few dozen keys just before using them.
    pub fn prefetch(&self, keys: &[K]) {
        // A look-up is three cache misses, each leading to the next. Every loop here takes one of
        // them for all the keys, and never branches on what it reads, so the misses overlap.
        let segment = |hash| &self.segments[segment_of(hash)];
        for keys in keys.chunks(PREFETCHED) {
            let mut hashes = [0; PREFETCHED];
            for (hash, key) in hashes.iter_mut().zip(keys) {
                *hash = self.hasher.hash_one(key);
                _ = black_box(segment(*hash).candidates(*hash));
            }
            let mut positions = [&0; PREFETCHED];
            for (position, &hash) in positions.iter_mut().zip(&hashes[..keys.len()]) {
                *position = segment(hash).candidates(hash).next().unwrap_or(&0);
            }
            let positions = black_box(positions.map(|position| *position as usize));
            for ((key, hash), position) in keys.iter().zip(hashes).zip(positions) {
                black_box(segment(hash).entries().get(position).map(|entry| entry.0 == *key));
            }
        }
    }

    /// Whether `key` has a value.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// The value of `key`, to change.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let hash = self.before_change(key);
        let segment = &mut self.segments[segment_of(hash)];
        segment.find(hash, key).map(|position| segment.value_mut(position))
    }

    /// The value of `key`, to change, made by `default` if it has none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, default: impl FnOnce() -> V) -> &mut V {
        let (hash, hasher) = (self.before_change(&key), self.hasher);
        let segment = &mut self.segments[segment_of(hash)];
        let position = segment.find(hash, &key).unwrap_or_else(|| {
            self.len += 1;
            segment.push(hash, (key, default()), |key| hasher.hash_one(key))
        });
        segment.value_mut(position)
    }

    /// Gives `key` a value, and returns the one that it had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let mut value = Some(value);
        let slot = self.get_or_insert_with(key, || value.take().expect("taken at most once"));
        value.map(|value| std::mem::replace(slot, value))
    }

    /// Takes away the value of `key`.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (hash, hasher) = (self.before_change(key), self.hasher);
        let value =
            self.segments[segment_of(hash)].remove(hash, key, |key| hasher.hash_one(key))?;
        self.len -= 1;
        Some(value)
    }

    /// Every entry, in an order that means nothing and may differ after a restore.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.segments.iter().flat_map(Segment::entries).map(|(key, value)| (key, value))
    }

    /// Sets aside the entry of `key` if the checkpoint still needs it. Returns the key's hash.
    #[inline]
    fn before_change(&mut self, key: &K) -> u64 {
        let hash = self.hasher.hash_one(key);
        let segment = segment_of(hash);
        if let Some(saving) = &mut self.saving
            && segment >= saving.next
            && saving.changed[segment].insert(key.clone())
            && let Some(position) = self.segments[segment].find(hash, key)
        {
            encode(&self.segments[segment].entries()[position], &mut saving.set_aside);
        }
        hash
    }

    pub(super) fn follow_cut(&mut self, cut: Option<Epoch>) {
        if cut != self.saving.as_ref().map(|saving| saving.cut) {
            let changed = || vec![HashSet::with_hasher(self.hasher); SEGMENTS];
            self.saving =
                cut.map(|cut| Saving { cut, next: 0, changed: changed(), set_aside: vec![] });
        }
    }

    pub(super) fn save_some(&mut self, cut: Epoch, entries: &mut Vec<u8>) -> Option<bool> {
        let saving = self.saving.as_mut().filter(|saving| saving.cut == cut)?;
        let enough = entries.len() + SAVE_BYTES;
        entries.extend_from_slice(&std::mem::take(&mut saving.set_aside));
        while saving.next < SEGMENTS && entries.len() < enough {
            let none = HashSet::with_hasher(self.hasher);
            let changed = std::mem::replace(&mut saving.changed[saving.next], none);
            let unchanged = self.segments[saving.next]
                .entries()
                .iter()
                .filter(|(key, _)| !changed.contains(key));
            unchanged.for_each(|entry| encode(entry, entries));
            saving.next += 1;
        }
        Some(saving.next == SEGMENTS)
    }

    pub(super) fn restore(&mut self, mut entries: &[u8]) -> io::Result<()> {
        while !entries.is_empty() {
            let (key, value) = borsh::BorshDeserialize::deserialize(&mut entries)?;
            self.insert(key, value);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    type Map = Keyed<u16, Vec<u8>>;

    /// Values are large enough that saving takes many calls.
    fn change(map: &mut Map, model: &mut BTreeMap<u16, Vec<u8>>, (kind, key, byte): (u8, u16, u8)) {
        let value = vec![byte; 4000];
        match kind {
            0 => assert_eq!(map.remove(&key), model.remove(&key)),
            1 => {
                map.get_mut(&key).into_iter().chain(model.get_mut(&key)).for_each(|v| v.push(byte));
            }
            _ => assert_eq!(map.insert(key, value.clone()), model.insert(key, value)),
        }
        assert_eq!((map.len(), map.get(&key)), (model.len(), model.get(&key)));
    }

    proptest! {
        #[test]
        fn a_checkpoint_holds_the_map_as_it_was_at_the_cut_however_it_changes_meanwhile(
            before in prop::collection::vec((0..5u8, 0..200u16, any::<u8>()), 0..400),
            during in prop::collection::vec((0..5u8, 0..200u16, any::<u8>()), 0..400),
        ) {
            let (mut map, mut model) = (Map::new(SecretHasher::new(1, 2)), BTreeMap::new());
            before.into_iter().for_each(|step| change(&mut map, &mut model, step));
            let at_cut = model.clone();
            map.follow_cut(Some(Epoch(3)));
            let (mut chunks, mut during, mut done) = (Vec::new(), during.into_iter(), false);
            while !done {
                during.by_ref().take(30).for_each(|step| change(&mut map, &mut model, step));
                done = map.save_some(Epoch(3), chunks.push_mut(Vec::new())).unwrap();
            }
            let mut restored = Map::new(SecretHasher::new(1, 2));
            chunks.iter().rev().for_each(|chunk| restored.restore(chunk).unwrap());
            let restored = restored.iter().map(|(key, value)| (*key, value.clone()));
            prop_assert_eq!(restored.collect::<BTreeMap<_, _>>(), at_cut);
        }
    }
}
