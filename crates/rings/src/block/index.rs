//! Finds a block's vertices by their addresses.
//!
//! Every account that has a vertex in the block has one entry in a hash table. For an account that is
//! split into *parts*, that entry may be any of them, and a sorted map tells them apart.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::ids::{Address, Range, Slot};
use crate::map::Map;

#[derive(Clone)]
pub struct Index {
    hasher: FixedState,
    accounts: HashTable<Slot>,
    /// By account and the low end of the range: its high end, and the vertex.
    parts: BTreeMap<(u64, u64), (u64, Slot)>,
    ranges: Map<Slot, Range>,
}

impl Index {
    pub fn new(seed: u64, vertices: usize) -> Self {
        Self {
            hasher: FixedState::with_seed(seed),
            accounts: HashTable::with_capacity(vertices),
            parts: BTreeMap::new(),
            ranges: Map::default(),
        }
    }

    /// Any vertex of `account`. The table holds only slots, so it must be told whose each is.
    #[inline]
    pub fn any_vertex(&self, account: u64, account_at: impl Fn(Slot) -> u64) -> Option<Slot> {
        self.accounts.find(self.hasher.hash_one(account), |&it| account_at(it) == account).copied()
    }

    /// The slots that [`Self::any_vertex`] would look at. Reading them brings them into the cache.
    #[inline]
    pub fn candidates(&self, account: u64) -> impl Iterator<Item = &Slot> {
        self.accounts.iter_hash(self.hasher.hash_one(account))
    }

    pub fn warm(&self) {
        let buckets = (0..self.accounts.num_buckets()).step_by(16);
        black_box(
            buckets.filter_map(|bucket| self.accounts.get_bucket(bucket)).fold(0, |a, b| a ^ b),
        );
    }

    pub fn part(&self, Address { account, key }: Address) -> Option<Slot> {
        let (&(found, _), &(high, slot)) = self.parts.range(..=(account, key)).next_back()?;
        (found == account && key <= high).then_some(slot)
    }

    pub fn parts(&self) -> impl Iterator<Item = Slot> {
        self.parts.values().map(|&(_, slot)| slot)
    }

    pub fn parts_of(&self, account: u64) -> impl Iterator<Item = Slot> {
        self.parts.range((account, 0)..=(account, u64::MAX)).map(|(_, &(_, slot))| slot)
    }

    pub fn range_of_part(&self, slot: Slot) -> Range {
        self.ranges[&slot]
    }

    pub fn reserve(&mut self, more: usize, account_at: impl Fn(Slot) -> u64) {
        self.accounts.reserve(more, |&slot| self.hasher.hash_one(account_at(slot)));
    }

    pub fn insert(&mut self, slot: Slot, range: Range, account_at: impl Fn(Slot) -> u64) {
        let (account, hasher) = (account_at(slot), &self.hasher);
        if range != Range::ALL {
            self.parts.insert((account, range.low), (range.high, slot));
            self.ranges.insert(slot, range);
            if self.any_vertex(account, &account_at).is_some() {
                return;
            }
        }
        let rehash = |&slot: &Slot| hasher.hash_one(account_at(slot));
        self.accounts.insert_unique(hasher.hash_one(account), slot, rehash);
    }

    pub fn remove(&mut self, slot: Slot, account: u64, range: Range) {
        let mut sibling = None;
        if range != Range::ALL {
            self.parts.remove(&(account, range.low));
            self.ranges.remove(&slot);
            sibling = self.parts.range((account, 0)..=(account, u64::MAX)).next();
        }
        let entry = self.accounts.find_entry(self.hasher.hash_one(account), |&it| it == slot);
        match (entry, sibling) {
            (Ok(entry), Some((_, &(_, sibling)))) => *entry.into_mut() = sibling,
            (Ok(entry), None) => _ = entry.remove(),
            (Err(_), _) => {}
        }
    }
}
