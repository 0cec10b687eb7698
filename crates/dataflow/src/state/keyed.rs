//! A hash map that never pauses for long, and can be saved while it changes.
//!
//! It is split into segments, which grow one at a time and are saved one at a time. While a cut is
//! being saved, an entry that it still needs is copied before its first change, as a pre-image.
//! The invariant: every key that existed at the cut is written exactly once, with its value then.

use std::hash::{BuildHasher, Hash};
use std::hint::black_box;
use std::sync::Arc;

use tidewater_progress::Epoch;

use super::placement::Ownership;
use super::segment::Segment;
use super::unsaved::Unsaved;
use crate::{Packing, Record, SecretHasher};

const SEGMENTS: usize = 128;

/// How many keys are fetched side by side.
const PREFETCHED: usize = 32;

/// About how much one call of `save_some` writes before it lets go of the lock.
const SAVE_BYTES: usize = 64 << 10;

/// One worker's part of a keyed state. Keep each value small, a few KiB at most: a value is
/// copied whole when it changes during a checkpoint.
///
/// Adding a key panics if the state's [`Placement`](crate::Placement) gives it to another worker.
pub struct Keyed<K, V> {
    /// Lays the map out in memory. Nothing that is saved depends on it.
    hasher: SecretHasher,
    ownership: Arc<Ownership<K>>,
    segments: Vec<Segment<K, V>>,
    len: usize,
    packing: Packing<K, V>,
    pub(super) operations: Option<crate::Operations<V>>,
    saving: Option<Saving<K, V>>,
}

struct Saving<K, V> {
    packing: Packing<K, V>,
    cut: Epoch,
    /// By segment, the entries that have been neither saved nor copied. The last segment is
    /// saved first, and then dropped from this list.
    unsaved: Vec<Unsaved>,
    /// Entries as they were at the cut, in blocks, so that no change ever has to copy them all.
    pre_images: Vec<Vec<u8>>,
}

impl<K, V> Saving<K, V> {
    /// Keeps an entry's pre-image, if the checkpoint still needs it.
    #[inline]
    fn before_change(&mut self, segment: usize, position: usize, entry: &(K, V)) {
        if self.unsaved.get_mut(segment).is_some_and(|unsaved| unsaved.take(position)) {
            match self.pre_images.last_mut().filter(|block| block.len() < SAVE_BYTES) {
                Some(block) => self.packing.write_run(&[entry], block),
                None => self.packing.write_run(&[entry], self.pre_images.push_mut(Vec::new())),
            }
        }
    }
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
    pub(crate) fn new(
        hasher: SecretHasher,
        ownership: Arc<Ownership<K>>,
        packing: Packing<K, V>,
    ) -> Self {
        Self {
            hasher,
            ownership,
            segments: (0..SEGMENTS).map(|_| Segment::new()).collect(),
            len: 0,
            packing,
            operations: None,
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
        // A look-up is four cache misses, each leading to the next. Every loop here takes one of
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
            let mut entries = [None; PREFETCHED];
            for ((entry, &hash), at) in entries.iter_mut().zip(&hashes[..keys.len()]).zip(positions)
            {
                *entry = segment(hash).entries().get(at);
            }
            for (key, entry) in keys.iter().zip(black_box(entries)) {
                black_box(entry.map(|entry| entry.0 == *key));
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
        let hash = self.hasher.hash_one(key);
        let position = self.segments[segment_of(hash)].find(hash, key)?;
        Some(self.value_to_change(segment_of(hash), position))
    }

    /// The value of `key`, to change, made by `default` if it has none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, default: impl FnOnce() -> V) -> &mut V {
        let (hash, hasher) = (self.hasher.hash_one(&key), self.hasher);
        let segment = &mut self.segments[segment_of(hash)];
        let position = segment.find(hash, &key).unwrap_or_else(|| {
            self.ownership.assert_owns(&key);
            self.len += 1;
            segment.push(hash, (key, default()), |key| hasher.hash_one(key))
        });
        self.value_to_change(segment_of(hash), position)
    }

    /// Gives `key` a value, and returns the one that it had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let mut value = Some(value);
        let slot = self.get_or_insert_with(key, || value.take().expect("taken at most once"));
        value.map(|value| std::mem::replace(slot, value))
    }

    /// Takes away the value of `key`.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (hash, hasher) = (self.hasher.hash_one(key), self.hasher);
        let number = segment_of(hash);
        let segment = &mut self.segments[number];
        let (position, entry) = segment.remove(hash, key, |key| hasher.hash_one(key))?;
        if let Some(saving) = &mut self.saving {
            saving.before_change(number, position, &entry);
            if let Some(unsaved) = saving.unsaved.get_mut(number) {
                unsaved.follow(segment.len(), position);
            }
        }
        self.len -= 1;
        Some(entry.1)
    }

    /// Every entry, in an order that means nothing and may differ after a restore.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.segments.iter().flat_map(|it| it.entries().iter()).map(|(key, value)| (key, value))
    }

    #[inline]
    fn value_to_change(&mut self, segment: usize, position: usize) -> &mut V {
        if let Some(saving) = &mut self.saving {
            saving.before_change(segment, position, &self.segments[segment].entries()[position]);
        }
        self.segments[segment].value_mut(position)
    }

    pub(super) fn follow_cut(&mut self, cut: Option<Epoch>) {
        if cut != self.saving.as_ref().map(|saving| saving.cut) {
            let unsaved = || self.segments.iter().map(|it| Unsaved::all(it.len())).collect();
            let packing = self.packing;
            self.saving =
                cut.map(|cut| Saving { packing, cut, unsaved: unsaved(), pre_images: Vec::new() });
        }
    }

    pub(super) fn save_pre_images(&mut self, cut: Epoch, entries: &mut Vec<u8>) -> bool {
        let saving = self.saving.as_mut().filter(|saving| saving.cut == cut);
        let block = saving.and_then(|saving| saving.pre_images.pop());
        block.map(|block| entries.extend_from_slice(&block)).is_some()
    }

    pub(super) fn save_some(&mut self, cut: Epoch, entries: &mut Vec<u8>) -> Option<bool> {
        let enough = entries.len() + SAVE_BYTES;
        self.save_pre_images(cut, entries);
        let saving = self.saving.as_mut().filter(|saving| saving.cut == cut)?;
        let (mut run, longest) = (Vec::new(), self.packing.longest_run);
        while entries.len() < enough
            && let Some(last) = saving.unsaved.len().checked_sub(1)
        {
            let positions = std::iter::from_fn(|| saving.unsaved[last].pop()).take(longest);
            run.extend(positions.map(|position| &self.segments[last].entries()[position]));
            if run.len() < longest {
                saving.unsaved.truncate(last);
            }
            if !run.is_empty() {
                self.packing.write_run(&run, entries);
            }
            run.clear();
        }
        Some(saving.unsaved.is_empty() && saving.pre_images.is_empty())
    }

    /// Takes in all of `entries`. They were saved a segment at a time, so most segments grow once.
    pub(super) fn restore(&mut self, entries: &mut Vec<(K, V)>) {
        let (hasher, mut counts) = (self.hasher, [0; SEGMENTS]);
        entries.iter().for_each(|entry| counts[segment_of(hasher.hash_one(&entry.0))] += 1);
        for (segment, count) in self.segments.iter_mut().zip(counts) {
            segment.reserve(count, |key| hasher.hash_one(key));
        }
        entries.drain(..).for_each(|(key, value)| drop(self.insert(key, value)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::state::{NO_CUT, Saveable, State};
    use crate::{Placement, Router, WorkerId};

    type Map = Keyed<u16, Vec<u8>>;

    fn ownership() -> Ownership<u16> {
        let (placement, router) = (Placement::ByKey, Router::new(1, 1));
        Ownership { name: "map".into(), placement, router, worker: WorkerId(0) }
    }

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
            let (hasher, packing, mut model) = (SecretHasher::new(1, 2), Packing::plain(), BTreeMap::new());
            let mut map = Map::new(hasher, ownership().into(), packing);
            before.into_iter().for_each(|step| change(&mut map, &mut model, step));
            let at_cut = model.clone();
            map.follow_cut(Some(Epoch(3)));
            let (mut chunks, mut during, mut done) = (Vec::new(), during.into_iter(), false);
            while !done {
                during.by_ref().take(30).for_each(|step| change(&mut map, &mut model, step));
                done = map.save_some(Epoch(3), chunks.push_mut(Vec::new())).unwrap();
            }
            let restored = State::new(hasher, ownership(), packing, Arc::new(NO_CUT.into()));
            chunks.iter().rev().for_each(|chunk| restored.restore(chunk).unwrap());
            let restored: &Map = &restored.lock();
            let (mut written, mut runs) = (Vec::new(), 0);
            for mut bytes in chunks.iter().map(Vec::as_slice) {
                while !bytes.is_empty() {
                    packing.read_run(&mut bytes, &mut written).unwrap();
                    runs += 1;
                }
            }
            prop_assert_eq!(written.len(), at_cut.len());
            let once: usize = at_cut.values().map(|value| 2 + 4 + value.len()).sum();
            prop_assert_eq!(chunks.iter().map(Vec::len).sum::<usize>(), once + runs);
            let restored = restored.iter().map(|(key, value)| (*key, value.clone()));
            prop_assert_eq!(restored.collect::<BTreeMap<_, _>>(), at_cut);
        }
    }
}
