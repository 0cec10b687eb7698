//! Telling that two files share most of their rows, in whatever order and spelling.
//!
//! A sketch is the rows with the smallest hashes, which are a random sample that any two files draw
//! alike. Each has its count.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How many rows a bookmark has room for.
const STORED: usize = 24;
/// How many are held in memory, so that a file is found within one that is a hundred times as long.
const HELD: usize = 1024;
/// A stored row is one word: its hash, and then its count in so many bits.
const COUNT_BITS: u32 = u16::BITS;
const HASH_BYTES: usize = (u64::BITS - COUNT_BITS) as usize / 8;
/// Fewer shared rows than this may be chance, unless they are half of both files.
const TELLING: usize = 4;

#[derive(Clone, Default)]
pub struct Sketch {
    seed: u64,
    /// By the row's hash.
    counts: BTreeMap<u64, u16>,
    /// The hash above which rows have been left out, if any may have been.
    bound: Option<u64>,
    /// Hashes to look for among all the rows, and those that were found.
    sought: Arc<foldhash::HashSet<u64>>,
    found: foldhash::HashSet<u64>,
}

impl Sketch {
    /// Sketches of different scopes share no row.
    pub fn new(scope: &str) -> Self {
        Self { seed: xxh3_64(scope.as_bytes()), ..Self::default() }
    }

    /// Has it look for the rows that were sampled of other files, however small those are beside its own.
    pub fn seeking(self, sought: Arc<foldhash::HashSet<u64>>) -> Self {
        Self { sought, ..self }
    }

    /// Returns the row's hash, unless it is left out.
    #[inline]
    pub fn push(&mut self, record: &[u8], times: u64) -> Option<u64> {
        let hash = xxh3_64_with_seed(record, self.seed) >> COUNT_BITS;
        if times > 0 && self.sought.contains(&hash) {
            self.found.insert(hash);
        }
        self.insert(hash, times)
    }

    /// Becomes a sketch of the rows of both.
    pub fn merge(&mut self, other: &Self) {
        self.bound = self.bound.into_iter().chain(other.bound).min();
        self.counts.retain(|&hash, _| self.bound.is_none_or(|bound| hash <= bound));
        other.counts.iter().for_each(|(&hash, &count)| _ = self.insert(hash, count.into()));
    }

    #[inline]
    fn insert(&mut self, hash: u64, times: u64) -> Option<u64> {
        if times == 0 || self.bound.is_some_and(|bound| hash > bound) {
            return None;
        }
        let count = self.counts.entry(hash).or_default();
        *count = count.saturating_add(times.try_into().unwrap_or(u16::MAX));
        if self.counts.len() > HELD {
            self.bound = self.counts.pop_last().map(|(hash, _)| hash - 1);
        }
        Some(hash)
    }

    /// As much of it as is stored.
    pub fn shortened(&self) -> Self {
        Self::stored(self.counts.iter().map(|(&hash, &count)| (hash, count)))
    }

    fn stored(rows: impl Iterator<Item = (u64, u16)>) -> Self {
        let counts = BTreeMap::from_iter(rows.take(STORED));
        Self { bound: counts.keys().nth(STORED - 1).copied(), counts, ..Self::default() }
    }

    pub fn hashes(&self) -> impl Iterator<Item = u64> {
        self.counts.keys().copied()
    }

    /// The hashes that were sought, and found.
    pub fn found(&self) -> impl Iterator<Item = u64> {
        self.found.iter().copied()
    }

    /// Whether over half of the rows of one are in the other, about as often.
    pub fn is_like(&self, other: &Self) -> bool {
        let is_shared = |&(hash, &count): &(&u64, &u16)| {
            other.counts.get(hash).is_some_and(|&its| its.abs_diff(count) <= its.max(count) / 10)
        };
        self.is_most_of_one(other, self.known_to(other).filter(is_shared).count())
    }

    /// Whether over half of the rows of one are in the other, however often.
    pub fn shares_most(&self, other: &Self) -> bool {
        let found = other.hashes().filter(|it| self.found.contains(it)).count();
        found >= TELLING && 2 * found > other.counts.len()
            || self.is_most_of_one(other, self.shared_with(other))
    }

    /// Whether it has every row of `other` at least as often, as a later export of a growing table does.
    pub fn holds(&self, other: &Self) -> bool {
        self.may_hold(other) && self.is_most_of_one(other, other.known_to(self).count())
    }

    /// Whether it has each row that is stored of `other`.
    pub fn has_sample_of(&self, other: &Self) -> bool {
        other.sampled().all(|it| self.has(it) == Some(true))
    }

    /// Whether it is known to lack any row that is stored of `other`.
    pub fn lacks_some_of(&self, other: &Self) -> bool {
        other.sampled().any(|it| self.has(it) == Some(false))
    }

    /// `None` if such a row would have been left out, and was not sought.
    pub fn has(&self, hash: u64) -> Option<bool> {
        let has = self.counts.contains_key(&hash) || self.found.contains(&hash);
        (has || hash <= self.last_known() || self.sought.contains(&hash)).then_some(has)
    }

    /// No row with a hash up to this has been left out.
    pub fn last_known(&self) -> u64 {
        self.bound.unwrap_or(u64::MAX)
    }

    /// The hashes that are stored.
    pub fn sampled(&self) -> impl Iterator<Item = u64> {
        self.hashes().take(STORED)
    }

    /// Whether nothing shows that `other` has a row more often than this has.
    pub fn may_hold(&self, other: &Self) -> bool {
        other.known_to(self).all(|(hash, count)| self.counts.get(hash) >= Some(count))
    }

    /// Whether most rows occur several times.
    pub fn is_repetitive(&self) -> bool {
        let rows: usize = self.counts.values().map(|&it| usize::from(it)).sum();
        2 * self.counts.values().filter(|&&it| it == 1).count() < rows
    }

    pub fn has_repeats(&self) -> bool {
        self.counts.values().any(|&it| it > 1)
    }

    /// Whether they share more rows than chance explains, if no row occurs twice in either.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.shared_with(other) >= TELLING
    }

    /// Whether they share no row, though `other` has enough that this would have sampled.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        self.shared_with(other) == 0 && other.known_to(self).count() >= TELLING
    }

    fn shared_with(&self, other: &Self) -> usize {
        other.hashes().filter(|it| self.counts.contains_key(it)).count()
    }

    /// The rows that `other` would have sampled too.
    fn known_to(&self, other: &Self) -> impl Iterator<Item = (&u64, &u16)> {
        self.counts.range(..=self.last_known().min(other.last_known()))
    }

    fn is_most_of_one(&self, other: &Self, shared: usize) -> bool {
        let (ours, theirs) = (self.known_to(other).count(), other.known_to(self).count());
        2 * shared > ours.min(theirs) && (shared >= TELLING || 2 * shared >= ours.max(theirs))
    }

    pub fn to_text(&self) -> String {
        let words = self.counts.iter().map(|(hash, &count)| hash << COUNT_BITS | u64::from(count));
        URL_SAFE_NO_PAD.encode(Vec::from_iter(words.take(STORED).flat_map(u64::to_be_bytes)))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let words = bytes.as_chunks().0.iter().map(|&it| u64::from_be_bytes(it));
        Some(Self::stored(words.map(|it| (it >> COUNT_BITS, it as u16))))
    }

    pub fn to_text_without_counts(&self) -> String {
        let bytes = |hash: u64| hash.to_le_bytes().into_iter().take(HASH_BYTES);
        URL_SAFE_NO_PAD.encode(Vec::from_iter(self.sampled().flat_map(bytes)))
    }

    pub fn parse_without_counts(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let hash = |bytes: &[u8]| bytes.iter().rfold(0, |hash, &it| hash << 8 | u64::from(it));
        Some(Self::stored(bytes.chunks(HASH_BYTES).map(|it| (hash(it), 1))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch(scope: &str, rows: impl IntoIterator<Item = u64>) -> Sketch {
        let mut sketch = Sketch::new(scope);
        rows.into_iter().for_each(|row| _ = sketch.push(&row.to_le_bytes(), 1));
        sketch
    }

    #[test]
    fn versions_of_a_file_are_alike_and_files_that_share_a_few_rows_are_not() {
        for scope in (0..20).map(|it| it.to_string()) {
            for (loaded, new, are_alike) in [
                (0..1, 0..1, true),
                (0..3, 0..4, true),
                (0..5000, 500..5500, true),
                (0..5000, 0..3000, true),
                (0..1000, 0..50_000, true),
                (0..0, 0..0, false),
                (0..2, 1..3, false),
                (0..1, 0..500, false),
                (0..5000, 4500..9500, false),
                (0..5000, 5000..5010, false),
            ] {
                let stored = Sketch::parse(&sketch(&scope, loaded.clone()).to_text()).unwrap();
                let found = sketch(&scope, new.clone().rev()).is_like(&stored);
                assert_eq!(found, are_alike, "{loaded:?} and {new:?} in {scope}");
                assert!(!sketch("another", new).is_like(&stored));
            }
        }
    }

    #[test]
    fn a_longer_export_of_busy_pairs_holds_the_first_and_another_days_does_not() {
        for scope in (0..20).map(|it| it.to_string()) {
            let payments = |numbers: std::ops::Range<u64>| {
                sketch(&scope, numbers.map(|it| xxh3_64(&it.to_le_bytes()) % 500))
            };
            let stored = payments(0..5000).shortened();
            assert!(payments(0..7500).holds(&stored));
            assert!(!payments(5000..10_000).holds(&stored));
        }
    }

    /// If this fails, copies of the files that earlier releases loaded would be applied again.
    #[test]
    fn a_stored_sketch_never_changes_and_fits_a_bookmark() {
        assert_eq!(sketch("links", [7, 9, 7]).to_text(), "W6b8RhCdAAGc4xI5SaoAAg");
        assert_eq!(sketch("links", 0..5000).to_text().len(), 256);
    }
}
