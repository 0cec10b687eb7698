//! The slots, nodes or accounts that a read is about, in forms that a scan of a journal can test quickly.

use std::cell::OnceCell;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use fixedbitset::FixedBitSet;

use super::table::Table;
use crate::fetch::prefetch;

/// Any odd number with well-mixed bits.
const SCATTER: u64 = 0x9E37_79B9_7F4A_7C15;

/// Many keys are sorted by so many bits at a time.
const DIGIT: usize = 12;

/// Each key with its place, in ascending order of the keys.
pub fn in_order(keys: impl Iterator<Item = u32>) -> Vec<(u32, u32)> {
    let mut pairs = Vec::from_iter(keys.zip(0..));
    if pairs.len() < 1 << DIGIT >> 2 || pairs.is_sorted() {
        pairs.sort_unstable();
        return pairs;
    }
    let (ones, mut sorted) = (pairs.iter().fold(1, |ones, it| ones | it.0), pairs.clone());
    for shift in (0..=ones.ilog2()).step_by(DIGIT) {
        let digit = |key: u32| (key >> shift) as usize % (1 << DIGIT);
        let (mut starts, mut sum) = ([0u32; 1 << DIGIT], 0);
        pairs.iter().for_each(|it| starts[digit(it.0)] += 1);
        starts.iter_mut().for_each(|it| sum += std::mem::replace(it, sum));
        for &pair in &pairs {
            let start = &mut starts[digit(pair.0)];
            sorted[*start as usize] = pair;
            *start += 1;
        }
        std::mem::swap(&mut pairs, &mut sorted);
    }
    pairs
}

#[inline]
pub fn prefetch_bit(set: &FixedBitSet, bit: u32) {
    prefetch(set.as_slice(), (bit / usize::BITS) as usize);
}

/// A set that may also claim a few numbers that are not in it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sieve(Vec<u64>);

impl Sieve {
    pub fn new(keys: impl ExactSizeIterator<Item = u64>) -> Self {
        let mut sieve = Self(vec![0; keys.len() / 2 + 16]);
        for key in keys {
            let (word, bit) = sieve.hole(key);
            sieve.0[word] |= bit;
        }
        sieve
    }

    #[inline]
    pub fn may_have(&self, key: u64) -> bool {
        let (word, bit) = self.hole(key);
        self.0[word] & bit != 0
    }

    #[inline]
    fn hole(&self, key: u64) -> (usize, u64) {
        let hash = key.wrapping_mul(SCATTER) >> 32;
        ((hash as usize * self.0.len()) >> 32, 1 << (hash % 64))
    }
}

/// Slots or nodes in ascending order. A read gives its results in the same *places*.
pub enum Keys {
    All(Range<u32>),
    Some(Vec<u32>, OnceCell<Sieve>),
}

impl Keys {
    pub fn some(keys: impl IntoIterator<Item = u32>) -> Self {
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        keys.dedup();
        Self::Some(keys, OnceCell::new())
    }

    pub fn len(&self) -> usize {
        match self {
            Self::All(range) => range.len(),
            Self::Some(keys, _) => keys.len(),
        }
    }

    #[inline]
    pub fn at(&self, place: usize) -> u32 {
        match self {
            Self::All(range) => range.start + place as u32,
            Self::Some(keys, _) => keys[place],
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        (0..self.len()).map(|place| self.at(place))
    }

    #[inline]
    pub fn find(&self, key: u32) -> Option<usize> {
        match self {
            Self::All(range) => range.contains(&key).then(|| (key - range.start) as usize),
            Self::Some(keys, sieve) => {
                let sieve = sieve.get_or_init(|| Sieve::new(keys.iter().map(|&it| it.into())));
                sieve.may_have(key.into()).then(|| keys.binary_search(&key).ok())?
            }
        }
    }

    /// The place of one that is among them.
    #[inline]
    pub fn place(&self, key: u32) -> usize {
        self.find(key).expect("the key was asked for")
    }

    /// Tells of each row that begins with one of them, after its place. The table is in order.
    pub fn join<const N: usize>(&self, table: &Table<N>, mut each: impl FnMut(usize, [u64; N])) {
        let key_of = |row| table.get(row, 0) as u32;
        self.join_by(table.len(), key_of, |place, row| each(place, table.row(row)));
    }

    /// The same, for so many rows whose keys do not descend.
    #[inline]
    pub fn join_by(
        &self,
        rows: usize,
        key_of: impl Fn(usize) -> u32,
        mut each: impl FnMut(usize, usize),
    ) {
        let Some(last) = self.len().checked_sub(1) else { return };
        let mut row = search(0..rows, |it| key_of(it) < self.at(0));
        let end = search(row..rows, |it| key_of(it) <= self.at(last));
        match self {
            Self::All(all) => (row..end).for_each(|it| each((key_of(it) - all.start) as usize, it)),
            Self::Some(keys, _) if end - row < 16 * keys.len() => {
                let mut place = 0;
                for (row, key) in (row..end).map(|it| (it, key_of(it))) {
                    place += count_below(&keys[place..], key);
                    (keys[place] == key).then(|| each(place, row));
                }
            }
            Self::Some(keys, _) => {
                for (place, &key) in keys.iter().enumerate() {
                    row = search(row..end, |it| key_of(it) < key);
                    (row..end).take_while(|&it| key_of(it) == key).for_each(|it| each(place, it));
                }
            }
        }
    }
}

/// How many of some ascending `keys` are below `key`, which is usually few.
#[inline]
fn count_below(keys: &[u32], key: u32) -> usize {
    let mut count = 0;
    // A whole chunk is counted with no branch.
    for chunk in keys.as_chunks::<8>().0 {
        let below = chunk.iter().filter(|&&it| it < key).count();
        count += below;
        if below < 8 {
            return count;
        }
    }
    count + keys[count..].iter().take_while(|&&it| it < key).count()
}

/// The first of some `rows` that is not among the first ones, each of which `is_before`.
#[inline]
fn search(mut rows: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !rows.is_empty() {
        let middle = rows.start.midpoint(rows.end);
        rows = if is_before(middle) { middle + 1..rows.end } else { rows.start..middle };
    }
    rows.start
}

/// For each of some accounts, the first value that is offered.
pub struct Firsts<V> {
    /// The hash has a random seed.
    values: foldhash::HashMap<u64, Option<V>>,
    sieve: Sieve,
}

impl<V: Copy> Firsts<V> {
    pub fn new(accounts: &[u64]) -> Self {
        let values = accounts.iter().map(|&it| (it, None)).collect();
        Self { values, sieve: Sieve::new(accounts.iter().copied()) }
    }

    #[inline]
    pub fn offer(&mut self, account: u64, value: impl FnOnce() -> V) {
        if self.sieve.may_have(account) {
            self.values.get_mut(&account).map(|first| first.get_or_insert_with(value));
        }
    }

    pub fn get(&self, account: u64) -> Option<V> {
        *self.values.get(&account)?
    }
}
