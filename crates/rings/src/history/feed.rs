//! Writes and reads one worker's share of an epoch's feed.
//!
//! Newcomers that change ring are listed, which costs less than their journal does. So are stayers, up to an allowance.
//! Beyond that the feed names only their trees, and of a load only its slots. Those rows are made when they are read.

use std::iter::zip;

use fixedbitset::FixedBitSet;

use super::chains::{Found, Newcomer};
use super::comparison::{Comparison, Stayers};
use super::feed_rows::FeedRows;
use super::table::Table;
use super::trees::{each_stayer, lower_trees, trees_in_giants};
use crate::change::mix;
use crate::fetch::GROUP;
use crate::forest::Tier;
use crate::ids::Slot;
use crate::look_up::Feed;

/// Each change adds as much to the allowance as so many slots, so that a busy epoch's usual rows are listed.
const SLOTS_A_CHANGE: u64 = 256;
/// An epoch that adds over one in so many of the slots is a load.
const LOADED_ONE_IN: u32 = 4;
/// So many rings are remembered while rows are listed. Any other is stored again.
const RECENT: usize = 1 << 10;

/// A feed that is being written, in three steps, the first of which makes this.
pub(super) struct Draft {
    /// The lower trees whose stayers move, each with its ring: those that are to be listed, and the rest in order.
    walked: Vec<(u32, u64)>,
    unlisted: Vec<(u32, u64)>,
    loaded: Option<Slot>,
    listing: Listing,
    newcomers: FixedBitSet,
}

/// The newcomers that a feed may list, and their slots. They can be found before the verdicts are in.
pub(super) struct Newcomers(Vec<Found>, FixedBitSet);

impl Newcomers {
    pub fn new(comparison: &Comparison) -> Self {
        let mut found = Vec::with_capacity(comparison.changed_slots());
        let through_added = first_loaded(comparison).is_none();
        let slots = comparison.find_newcomers(through_added, |it| found.extend_from_slice(it));
        Self(found, slots)
    }
}

/// The first slot that the epoch has added, if it is a load.
fn first_loaded(Comparison { journal, shard, .. }: &Comparison) -> Option<Slot> {
    let (first, end) = (journal.added.start, shard.forest.graph().len());
    (end.saturating_sub(first) > end / LOADED_ONE_IN).then_some(first)
}

impl Draft {
    pub fn new(comparison: &Comparison, listed_one_in: u64) -> Self {
        let shard = comparison.shard;
        let changes = SLOTS_A_CHANGE * comparison.journal.links.len() as u64;
        let mut allowance = (u64::from(shard.forest.graph().len()) + changes) / listed_one_in;
        let (mut walked, mut unlisted) = (Vec::new(), Vec::new());
        for group in trees_that_move(comparison).chunks(GROUP) {
            group.iter().for_each(|it| shard.forest.prefetch_tree(Tier::Lower, it.0));
            for &(number, ring) in group {
                let tree = shard.forest.tree(Tier::Lower, number);
                match allowance.checked_sub(tree.size.into()) {
                    _ if tree.accounts == 0 => {}
                    Some(left) => (allowance, _) = (left, walked.push((number, ring))),
                    None => unlisted.push((number, ring)),
                }
            }
        }
        unlisted.sort_unstable();
        let loaded = first_loaded(comparison);
        let (listing, newcomers) = Default::default();
        Self { walked, unlisted, loaded, listing, newcomers }
    }

    /// They may have been `found` ahead.
    pub fn list_newcomers(&mut self, comparison: &Comparison, found: Option<Newcomers>) {
        let Self { unlisted, loaded, listing, .. } = self;
        listing.accounts.reserve(comparison.changed_slots());
        listing.places.reserve(comparison.changed_slots());
        let list = |it: Newcomer| {
            let is_its_own = it.account == it.new.ring.id;
            let is_unlisted = || {
                loaded.is_some_and(|first| it.slot >= first) && !is_its_own
                    || unlisted.binary_search_by_key(&it.tree, |it| it.0).is_ok()
            };
            if !(is_its_own && it.old.is_none()
                || comparison.stays(it.old, &it.new)
                || is_unlisted())
            {
                listing.add(it.account, it.new.ring.id);
            }
        };
        self.newcomers = match found {
            Some(Newcomers(found, slots)) => {
                comparison.give_rings(&found, list);
                slots
            }
            None => comparison.newcomers(loaded.is_none(), list),
        };
    }

    pub fn finish(self, comparison: &Comparison) -> FeedRows {
        let Self { walked, unlisted, loaded, mut listing, newcomers } = self;
        let (trees, rings): (Vec<_>, Vec<_>) = walked.into_iter().unzip();
        each_stayer(comparison.shard, &trees, &newcomers, |place, slot, account| {
            if loaded.is_none_or(|first| slot < first) {
                listing.add(account, rings[place]);
            }
        });
        let mut renames = Vec::from_iter(comparison.renames());
        renames.sort_unstable();
        renames.dedup();
        FeedRows { unlisted, loaded, ..listing.finish(renames) }
    }
}

impl FeedRows {
    pub fn new(comparison: &Comparison, listed_one_in: u64) -> Self {
        let mut draft = Draft::new(comparison, listed_one_in);
        draft.list_newcomers(comparison, None);
        draft.finish(comparison)
    }

    pub fn of(Feed { renames, moves }: Feed) -> Self {
        let mut listing = Listing::default();
        moves.into_iter().for_each(|(account, ring)| listing.add(account, ring));
        listing.finish(renames)
    }

    pub fn is_empty(&self) -> bool {
        self.renames.is_empty() && self.listed() == 0 && !self.has_unlisted()
    }

    pub fn has_unlisted(&self) -> bool {
        !self.unlisted.is_empty() || self.loaded.is_some()
    }

    pub fn byte_len(&self) -> usize {
        let lists = size_of_val(&self.renames[..]) + size_of_val(&self.unlisted[..]);
        self.listed.byte_len() + self.rings.byte_len() + lists
    }

    /// How many accounts are listed.
    pub fn listed(&self) -> usize {
        self.listed.len()
    }

    /// One of those, with its ring.
    pub fn listed_at(&self, row: usize) -> (u64, u64) {
        match self.listed.row(row) {
            [account, 0] => (account, account),
            [account, place] => (account, self.rings.get(place as usize - 1, 0)),
        }
    }
}

#[derive(Default)]
struct Listing {
    /// Each account, and its ring as [`FeedRows::listed`] has it.
    accounts: Vec<u64>,
    places: Vec<u32>,
    rings: Vec<[u64; 1]>,
    /// The places of recent rings, by a hash.
    recent: Vec<u32>,
}

impl Listing {
    fn add(&mut self, account: u64, ring: u64) {
        self.accounts.push(account);
        if account == ring {
            return self.places.push(0);
        }
        self.recent.resize(RECENT, 0);
        let place = &mut self.recent[mix(ring) as usize % RECENT];
        if *place == 0 || self.rings[*place as usize - 1] != [ring] {
            self.rings.push([ring]);
            *place = u32::try_from(self.rings.len()).expect("a shard has fewer than 2^32 accounts");
        }
        self.places.push(*place);
    }

    fn finish(self, renames: Vec<(u64, u64)>) -> FeedRows {
        let listed =
            Table::new(zip(&self.accounts, &self.places).map(|it| [*it.0, (*it.1).into()]));
        FeedRows {
            renames,
            listed,
            rings: Table::new(self.rings.iter().copied()),
            unlisted: Vec::new(),
            loaded: None,
        }
    }
}

/// The lower trees whose stayers the feed must move, if they have any, each with its ring.
fn trees_that_move(comparison: &Comparison) -> Vec<(u32, u64)> {
    let moves = |it: &Stayers| !comparison.stays(Some(it.old), &it.new);
    let (shard, mut trees) = (comparison.shard, comparison.trees());
    trees.retain(moves);
    let giants = Vec::from_iter(comparison.giants().into_iter().filter(moves).map(|it| it.of));
    if !giants.is_empty() {
        let mut in_giants = Vec::new();
        for (_, open) in trees_in_giants(shard, |it| giants.binary_search(&it).is_ok()) {
            lower_trees(shard, open, |it| in_giants.push(it));
        }
        trees.extend(comparison.with_same_alias(in_giants.into_iter()));
    }
    trees.iter().map(|it| (it.of, it.new.ring.id)).collect()
}
