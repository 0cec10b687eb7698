//! What a dry run finds out about some sightings, in bounded memory.
//!
//! It keeps the pairs and the ids with the smallest hashes. Those are a fair sample of the *distinct* ones, however
//! often each recurs. Counts are exact until a sample is full.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Timestamp;
use crate::rows::Value;

const SAMPLED: usize = 1 << 16;
const SHOWN: usize = 5;
/// An id is a likely placeholder if it has this many partners, and so many of those are in the sample.
const HUB: (u64, u64) = (100, 4);
/// What one replica of the rings job uses for each linked pair, and for each text id besides its own bytes. An id in a
/// large ring takes less. journal/events.md has the measurements.
const PAIR_BYTES: u64 = 440;
const ID_BYTES: u64 = 380;

pub struct Survey {
    /// Sightings count only if they last beyond this.
    now: Timestamp,
    lapsed: AtomicU64,
    pairs: Sample<[Box<[u8]>; 2]>,
    /// Each with its length.
    ids: Sample<usize>,
}

#[derive(Serialize)]
pub struct Findings {
    /// Sightings that would link nothing, since their time has passed.
    pub lapsed: u64,
    /// Distinct ones, among the other sightings.
    pub pairs: u64,
    pub ids: u64,
    pub is_exact: bool,
    /// Each with about how many ids it is linked to.
    pub likely_placeholders: Vec<(String, u64)>,
    pub memory_bytes: u64,
}

struct Sample<T> {
    /// A hash is kept if it begins with so many zeros.
    zeros: AtomicU32,
    kept: Mutex<HashMap<u64, T>>,
}

impl Survey {
    pub fn new(now: Timestamp) -> Self {
        Self { now, lapsed: AtomicU64::new(0), pairs: Sample::new(), ids: Sample::new() }
    }

    #[inline]
    pub(super) fn add(&self, row: &[Value; 3]) {
        let &[Value::Text(from), Value::Text(to), Value::Time(until)] = row else { return };
        if until.rounded_up() <= self.now {
            self.lapsed.fetch_add(1, Relaxed);
        } else if from != to {
            let [one, other] = [from, to].map(xxh3_64);
            self.ids.add(one, || from.len());
            self.ids.add(other, || to.len());
            self.pairs
                .add(xxh3_64(&one.wrapping_add(other).to_le_bytes()), || [from.into(), to.into()]);
        }
    }

    pub fn finish(self) -> Findings {
        let ((pairs, per_pair), (ids, per_id)) = (self.pairs.finish(), self.ids.finish());
        let mut partners = HashMap::<&[u8], u64>::default();
        pairs.iter().flatten().for_each(|id| *partners.entry(id).or_default() += 1);
        let mut hubs = Vec::from_iter(
            partners.into_iter().filter(|it| it.1 * per_pair >= HUB.0 && it.1 >= HUB.1),
        );
        hubs.sort_by_key(|&(id, count)| (std::cmp::Reverse(count), id));
        let hub =
            |(id, count): (&[u8], u64)| (String::from_utf8_lossy(id).into(), count * per_pair);
        let id_bytes: u64 = ids.iter().map(|&len| ID_BYTES + len as u64).sum();
        Findings {
            lapsed: self.lapsed.into_inner(),
            pairs: pairs.len() as u64 * per_pair,
            ids: ids.len() as u64 * per_id,
            is_exact: per_pair * per_id == 1,
            likely_placeholders: hubs.into_iter().take(SHOWN).map(hub).collect(),
            memory_bytes: pairs.len() as u64 * per_pair * PAIR_BYTES + id_bytes * per_id,
        }
    }
}

impl<T> Sample<T> {
    fn new() -> Self {
        Self { zeros: AtomicU32::new(0), kept: Mutex::default() }
    }

    #[inline]
    fn add(&self, hash: u64, item: impl FnOnce() -> T) {
        let is_kept = |hash: u64| hash.leading_zeros() >= self.zeros.load(Relaxed);
        if is_kept(hash) {
            let mut kept = self.kept.lock();
            if is_kept(hash) {
                kept.entry(hash).or_insert_with(item);
            }
            while kept.len() > SAMPLED {
                self.zeros.fetch_add(1, Relaxed);
                kept.retain(|&hash, _| is_kept(hash));
            }
        }
    }

    /// Its items, and how many each stands for.
    fn finish(self) -> (Vec<T>, u64) {
        (self.kept.into_inner().into_values().collect(), 1 << self.zeros.into_inner())
    }
}
