//! The accounts of one worker that an epoch has given another ring, in *parts*, for the stage after solving.
//!
//! All that have stayed in one giant are one part, so the cost follows the epoch's changes and not the giant's size.

use std::cell::OnceCell;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use tidewater_dataflow::Epoch;

use crate::forest::Tier;
use crate::history::chains::Outcome;
use crate::history::comparison::{Comparison, Stayers, alias_of};
use crate::history::trees::{each_stayer, lower_trees, trees_in_giants};
use crate::ids::{PartId, Slot};
use crate::look_up::Ring;
use crate::map::Map;
use crate::shard::Shard;

/// Some accounts on one worker, which an epoch has taken from one ring to one ring.
#[derive(Clone, Copy, Debug)]
pub struct Settled {
    /// Which part they are.
    pub id: PartId,
    /// How many they are, which is at least one.
    pub accounts: u64,
    /// The smallest of them. For those that have stayed in a giant it is only a lower bound.
    pub least: u64,
    /// The ring that they were in when the last epoch ended. Without one, each was alone.
    pub old: Option<Ring>,
    /// The ring that they are in now.
    pub ring: Ring,
    /// Whether that continues the old one, so that the feed does not move them.
    pub stays: bool,
}

/// Every account whose ring has another name or size is in one part. They hold until the next epoch begins.
#[derive(Default)]
pub struct Parts {
    settled: Vec<Settled>,
    contents: Vec<Contents>,
    newcomers: FixedBitSet,
    /// Each newcomer's slot and part, in ascending order.
    by_slot: Vec<(Slot, u32)>,
    /// Those slots, part by part.
    listed: Vec<Slot>,
    /// The part of the stayers of each tree and alias.
    by_tree: Map<u32, u32>,
    by_alias: Map<u32, u32>,
    /// The open trees of those aliases, each after its part. It takes a pass over all open trees, so it is made once.
    open_trees: OnceCell<Vec<(u32, (Tier, u32))>>,
    /// Each part, after its ring's name.
    by_ring: OnceCell<Vec<(u64, u32)>>,
}

/// Those of some entries in ascending order that have this key.
fn with_key<K: Copy + Ord, V: Copy>(entries: &[(K, V)], key: K) -> impl Iterator<Item = V> {
    let rest = &entries[entries.partition_point(|it| it.0 < key)..];
    rest.iter().take_while(move |it| it.0 == key).map(|it| it.1)
}

fn sorted<T: Ord>(entries: impl Iterator<Item = T>) -> Vec<T> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable();
    entries
}

enum Contents {
    /// Where their slots are listed.
    Newcomers(Range<u32>),
    /// The stayers of a lower tree.
    Tree(u32),
    /// The stayers of its aliases, and of these lower trees, which have another alias than they had.
    Giant(Vec<u32>),
}

/// How many of this worker's accounts each alias had when parts were last made. It spares a pass over every open tree
/// after the close, and is not saved.
#[derive(Default)]
pub struct GiantSizes {
    /// The forest's generation, and the epoch that it is ready for.
    next: Option<(u64, Epoch)>,
    accounts: Map<u32, u64>,
}

impl GiantSizes {
    /// Those that have accounts here, in no order.
    pub fn aliases(&self) -> impl Iterator<Item = u32> {
        self.accounts.keys().copied()
    }

    /// Takes in an epoch, given how many stayers have `left` each alias and how many accounts have `joined` it. Returns
    /// how many each has kept.
    fn follow(
        &mut self,
        comparison: &Comparison,
        left: Vec<(u32, u64)>,
        joined: Map<u32, u64>,
    ) -> Map<u32, u64> {
        let (shard, epoch) = (comparison.shard, comparison.epoch());
        let (mut kept, generation) =
            (std::mem::take(&mut self.accounts), shard.forest.generation());
        let mut others = Vec::from_iter(joined.iter().map(|it| (*it.0, *it.1)));
        if self.next.replace((generation, epoch.next())) == Some((generation, epoch)) {
            others = left.into_iter().chain(comparison.leavers().map(|it| (it, 1))).collect();
        } else {
            kept.clear();
            for (alias, (tier, tree)) in trees_in_giants(shard, |_| true) {
                *kept.entry(alias).or_default() += shard.forest.tree(tier, tree).accounts;
            }
        }
        for (alias, accounts) in others {
            *kept.get_mut(&alias).expect("they were counted") -= accounts;
        }
        kept.retain(|_, accounts| *accounts > 0);
        self.accounts = joined;
        kept.iter()
            .for_each(|(&alias, accounts)| *self.accounts.entry(alias).or_default() += accounts);
        kept
    }
}

impl Parts {
    pub fn new(comparison: &Comparison, sizes: &mut GiantSizes) -> Self {
        let (shard, mut parts) = (comparison.shard, Self::default());
        // How many accounts of each tree and of each alias are in the parts so far.
        let (mut of_tree, mut of_alias) = (Map::<u32, u64>::default(), Map::<u32, u64>::default());
        let mut count = |new: &Outcome, accounts| {
            new.alias.inspect(|&it| *of_alias.entry(it).or_default() += accounts);
        };
        let trees = comparison.trees();
        of_tree.extend(trees.iter().map(|it| (it.of, 0)));

        // The hash has a random seed.
        let mut by_rings = foldhash::HashMap::default();
        parts.by_slot.reserve(comparison.changed_slots());
        parts.newcomers = comparison.newcomers(true, |it| {
            if it.old.is_none() && it.new.ring.size == 1 {
                return;
            }
            let rings = (it.old.map(|old| old.id), it.new.ring.id);
            let add = || {
                parts.add(comparison, (it.old, &it.new), (0, u64::MAX), Contents::Newcomers(0..0))
            };
            let place = *by_rings.entry(rings).or_insert_with(add);
            let part = &mut parts.settled[place as usize];
            (part.accounts, part.least) = (part.accounts + 1, part.least.min(it.account));
            parts.by_slot.extend((it.slot != 0).then_some((it.slot, place)));
            of_tree.entry(it.tree).and_modify(|accounts| *accounts += 1);
            count(&it.new, 1);
        });
        parts.list_newcomers();

        // A giant has several aliases, and its trees go from one to another. All these stayers are one part.
        let mut rests = foldhash::HashMap::default();
        let mut rest_of = |parts: &mut Self, &Stayers { old, new, .. }: &Stayers, accounts| {
            let (least, contents) = (old.id.max(new.ring.id), Contents::Giant(Vec::new()));
            let add = || parts.add(comparison, (Some(old), &new), (0, least), contents);
            let place: u32 = *rests.entry((old.id, new.ring.id)).or_insert_with(add);
            parts.settled[place as usize].accounts += accounts;
            place
        };
        let mut left = Vec::new();
        for stayers @ &Stayers { of: tree, old, old_alias, ref new } in &trees {
            let accounts = shard.forest.tree(Tier::Lower, tree).accounts - of_tree[&tree];
            if accounts == 0 {
                continue;
            }
            let place = if new.alias.is_some() && comparison.stays(Some(old), new) {
                rest_of(&mut parts, stayers, accounts)
            } else {
                parts.add(comparison, (Some(old), new), (accounts, u64::MAX), Contents::Tree(tree))
            };
            if let Contents::Giant(trees) = &mut parts.contents[place as usize] {
                trees.push(tree);
            }
            parts.by_tree.insert(tree, place);
            count(new, accounts);
            left.extend(old_alias.map(|it| (it, accounts)));
        }

        parts.find_least(shard);

        let kept = sizes.follow(comparison, left, of_alias);
        for giant in &comparison.giants() {
            if let Some(&accounts @ 1..) = kept.get(&giant.of) {
                let place = rest_of(&mut parts, giant, accounts);
                parts.by_alias.insert(giant.of, place);
            }
        }
        parts
    }

    /// In the order of their ids.
    pub fn settled(&self) -> &[Settled] {
        &self.settled
    }

    /// The parts that are in the ring of this name.
    pub fn of_ring(&self, name: u64) -> impl Iterator<Item = PartId> {
        let by_ring = || sorted(self.settled.iter().map(|it| (it.ring.id, it.id.0)));
        with_key(self.by_ring.get_or_init(by_ring), name).map(PartId)
    }

    /// Whether a part is all that have stayed in a giant, and so has no exact `least`.
    pub fn is_rest_of_giant(&self, id: PartId) -> bool {
        matches!(self.contents[id.0 as usize], Contents::Giant(_))
    }

    /// The part of an account that is at home here, if it is in one.
    pub fn of_slot(&self, shard: &Shard, slot: Slot) -> Option<PartId> {
        let tree = shard.forest.graph().at(slot).tree;
        let place = match self.newcomers.contains(slot as usize) {
            true => with_key(&self.by_slot, slot).next(),
            false => self
                .by_tree
                .get(&tree)
                .or_else(|| self.by_alias.get(&alias_of(shard, tree)?))
                .copied(),
        };
        place.map(PartId)
    }

    /// Appends a part's slots. An account that has lost its links as it moved here may have none.
    pub fn members(&self, shard: &Shard, PartId(place): PartId, slots: &mut Vec<Slot>) {
        let trees = match &self.contents[place as usize] {
            Contents::Tree(tree) => vec![*tree],
            Contents::Giant(others) => {
                let mut trees = others.clone();
                let mut add = |it| trees.extend((!self.by_tree.contains_key(&it)).then_some(it));
                let open = self.open_trees.get_or_init(|| {
                    let open = trees_in_giants(shard, |it| self.by_alias.contains_key(&it));
                    sorted(open.map(|(alias, tree)| (self.by_alias[&alias], tree)))
                });
                with_key(open, place).for_each(|it| lower_trees(shard, it, &mut add));
                trees
            }
            Contents::Newcomers(it) => {
                return slots.extend(&self.listed[it.start as usize..it.end as usize]);
            }
        };
        each_stayer(shard, &trees, &self.newcomers, |_, slot, _| slots.push(slot));
    }

    /// While all parts are of newcomers: gives each the room for its accounts in `listed`, and fills that.
    fn list_newcomers(&mut self) {
        self.by_slot.sort_unstable();
        let mut end = 0;
        for (part, contents) in self.settled.iter().zip(&mut self.contents) {
            *contents = Contents::Newcomers(end..end);
            end += u32::try_from(part.accounts).expect("a shard has fewer than 2^32 accounts");
        }
        self.listed = vec![0; end as usize];
        for &(slot, place) in &self.by_slot {
            if let Contents::Newcomers(places) = &mut self.contents[place as usize] {
                self.listed[places.end as usize] = slot;
                places.end += 1;
            }
        }
    }

    /// Finds the smallest account of each part that is the stayers of a tree.
    fn find_least(&mut self, shard: &Shard) {
        let (mut trees, mut places) = (Vec::new(), Vec::new());
        for (place, contents) in self.contents.iter().enumerate() {
            let &Contents::Tree(tree) = contents else { continue };
            let it = shard.forest.tree(Tier::Lower, tree);
            if self.settled[place].accounts == it.accounts {
                self.settled[place].least = it.least;
            } else {
                trees.push(tree);
                places.push(place);
            }
        }
        each_stayer(shard, &trees, &self.newcomers, |at, _, account| {
            let least = &mut self.settled[places[at]].least;
            *least = account.min(*least);
        });
    }

    fn add(
        &mut self,
        comparison: &Comparison,
        (old, new): (Option<Ring>, &Outcome),
        (accounts, least): (u64, u64),
        contents: Contents,
    ) -> u32 {
        let (place, stays) = (self.settled.len() as u32, comparison.stays(old, new));
        let id = PartId(place);
        self.settled.push(Settled { id, accounts, least, old, ring: new.ring, stays });
        self.contents.push(contents);
        place
    }
}
