//! How many of one worker's keys the awaited floors can drop, by a sample of their versions.
//!
//! A floor is priced when it is offered. So keys that stay cost nothing, and nor do those that are deleted or renewed.

use std::collections::BTreeMap;

use tidewater::{Epoch, Keyed};

use super::sample::sample;
use crate::key::{Entry, Key};

/// A worker looks at about so many keys. The standard error is then at most one part in [`ERROR_ONE_IN`] of them all.
const SAMPLED: usize = 256;
const ERROR_ONE_IN: usize = 32;

/// The hash of a source, and a version.
pub type Version = (u64, u128);

/// One worker's keys, as an epoch began.
#[derive(Clone, Default)]
pub struct KeyCensus {
    pub count: u64,
    /// How many of them will lapse.
    pub timed: u64,
    /// The bytes of those that are too long to be kept in place.
    pub heap_bytes: u64,
    /// A sample. A key that holds no pair has none.
    pub versions: Vec<Option<Version>>,
}

/// The floors that have come for this epoch and later ones.
#[derive(Default)]
pub struct Floors(BTreeMap<Epoch, OfEpoch>);

#[derive(Default)]
struct OfEpoch {
    rows: u64,
    by_source: BTreeMap<u64, u128>,
}

impl KeyCensus {
    pub fn of([heap_bytes, timed]: [u64; 2], keys: &Keyed<Key, Entry>, turn: u64) -> Self {
        let some = sample(keys, SAMPLED, turn).into_iter();
        let version = |(key, it): (&Key, &Entry)| it.pair().map(|_| (key.source, it.version()));
        Self { count: keys.len() as u64, timed, heap_bytes, versions: some.map(version).collect() }
    }

    /// So many of the keys, with their share of the heap.
    pub fn some(&self, keys: u64) -> (u64, u64) {
        (keys, keys * self.heap_bytes.div_ceil(self.count.max(1)))
    }
}

impl Floors {
    pub fn hear(&mut self, epoch: Epoch, (source, floor): Version) {
        let heard = self.0.entry(epoch).or_default();
        heard.rows += 1;
        heard.by_source.entry(source).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
    }

    pub fn forget_before(&mut self, first: Epoch) {
        self.0.retain(|&epoch, _| epoch >= first);
    }

    /// How many of the `keys` these floors and the `offered` ones may drop, if there is any floor: at most, and by
    /// the sample alone. That is all of
    /// them, if fewer have come than were `acknowledged`.
    pub fn most_dropped(
        &self,
        keys: &KeyCensus,
        (offered, acknowledged): (&[Version], u64),
    ) -> Option<[u64; 2]> {
        if self.0.values().map(|it| it.rows).sum::<u64>() < acknowledged {
            return Some([keys.count; 2]);
        } else if self.0.is_empty() && offered.is_empty() {
            return None;
        }
        let is_dropped = |&&(source, version): &&Version| {
            let place = offered.partition_point(|it| *it <= (source, version));
            offered.get(place).is_some_and(|it| it.0 == source)
                || self.0.values().any(|it| it.by_source.get(&source) > Some(&version))
        };
        let sampled = keys.versions.len().max(1);
        let dropped = keys.versions.iter().flatten().filter(is_dropped).count();
        let most = sampled.min(dropped + sampled / ERROR_ONE_IN);
        Some([most, dropped].map(|it| keys.count * it as u64 / sampled as u64))
    }
}
