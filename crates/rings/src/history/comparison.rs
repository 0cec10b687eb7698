//! Compares a shard with what its journal says it was, to find the accounts that may have another ring.
//!
//! It is right from when the epoch's verdicts are in until the next epoch begins. Each such account is of one kind:
//!
//! - A *newcomer* is not in the tree that it was in, or has come from another worker.
//! - A *stayer* has kept its tree. If that had one alias before and after, the giant has changed and nothing else.

use fixedbitset::FixedBitSet;
use tidewater_dataflow::Epoch;

use super::chains::{Chains, Found, Newcomer, OldNodes, Outcome, TOGETHER, lower};
use super::changed_slots::{ChangedSlot, ChangedSlots};
use super::facts::{Kind, Member, Next, Node};
use super::journal::Journal;
use super::keys::in_order;
use super::trees::walk_together;
use crate::fetch::prefetch;
use crate::forest::Tier;
use crate::ids::Port;
use crate::look_up::Ring;
use crate::map::Map;
use crate::shard::Shard;

/// The stayers of a tree or of an alias, if it has any.
#[derive(Clone, Copy)]
pub struct Stayers {
    pub of: u32,
    pub old: Ring,
    pub old_alias: Option<u32>,
    pub new: Outcome,
}

pub struct Comparison<'a, 's> {
    pub shard: &'a Shard<'s>,
    pub(super) journal: &'a Journal,
    pub(super) changes: Changes,
}

/// What a comparison begins by finding. It can be kept from step to step.
pub(super) struct Changes {
    pub slots: ChangedSlots,
    /// The nodes that have changed, in ascending order, with where they led.
    pub nodes: Vec<(Node, Next)>,
    old_nodes: OldNodes,
    continues: Map<u32, Option<u64>>,
}

impl<'a, 's> Comparison<'a, 's> {
    pub fn new(journal: &'a Journal, shard: &'a Shard<'s>) -> Self {
        Self::with_slots(journal, shard, ChangedSlots::new(journal, shard))
    }

    /// The same, given the changed slots.
    pub(super) fn with_slots(
        journal: &'a Journal,
        shard: &'a Shard<'s>,
        slots: ChangedSlots,
    ) -> Self {
        assert!(journal.is_sifted(), "the shard has changed in this step");
        let order = in_order(journal.nodes.iter().map(|it| it.0.0));
        let mut nodes = Vec::with_capacity(order.len());
        for group in order.chunks(TOGETHER) {
            group.iter().for_each(|it| Node(it.0).prefetch(shard));
            group.iter().for_each(|it| prefetch(&journal.nodes, it.1 as usize));
            for &(_, place) in group {
                let (node, old) = journal.nodes[place as usize];
                nodes.extend((old != Next::now(shard, node)).then_some((node, old)));
            }
        }
        let old_nodes = OldNodes::new(&nodes);
        let continues = journal.giants.iter().copied().collect();
        Self { shard, journal, changes: Changes { slots, nodes, old_nodes, continues } }
    }

    fn chains(&self) -> Chains<'_, 's> {
        Chains::new(self.shard, &self.changes.old_nodes, &self.changes.continues)
    }

    /// The old slots that have changed, in ascending order and in groups.
    pub(super) fn slots(
        &self,
    ) -> impl Iterator<Item = impl Iterator<Item = ChangedSlot> + Clone> + Clone {
        self.changes.slots.groups(self.shard)
    }

    /// How many those are.
    pub fn changed_slots(&self) -> usize {
        self.changes.slots.len()
    }

    pub fn epoch(&self) -> Epoch {
        self.journal.epoch
    }

    /// Whether the feed takes `old`'s accounts to `new` without naming them. A small ring that has the name of an old
    /// giant does not continue it, since another ring may.
    pub fn stays(&self, old: Option<Ring>, new: &Outcome) -> bool {
        old.is_some_and(|old| match new.alias {
            Some(_) => new.continues == Some(old.id),
            None => old.size < self.journal.giant.into() && old.id == new.ring.id,
        })
    }

    /// `(old, new)` for each giant here that continues one of another name.
    pub(super) fn renames(&self) -> impl Iterator<Item = (u64, u64)> {
        let rename = |(&alias, &old): (_, &Option<u64>)| Some((old?, self.shard.giant(alias)?.id));
        self.changes.continues.iter().filter_map(rename).filter(|it| it.0 != it.1)
    }

    /// Tells of each newcomer, and returns their slots. Unless it is to go `through_added` slots, it tells only of those
    /// in them that have come from another worker.
    pub fn newcomers(&self, through_added: bool, mut each: impl FnMut(Newcomer)) -> FixedBitSet {
        let mut chains = self.chains();
        self.find_newcomers(through_added, |found| chains.give_rings(found, &mut each))
    }

    /// Tells of each newcomer that has been [found](Self::find_newcomers).
    pub(super) fn give_rings(&self, found: &[Found], mut each: impl FnMut(Newcomer)) {
        let mut chains = self.chains();
        found.chunks(TOGETHER).for_each(|it| chains.give_rings(it, &mut each));
    }

    /// Like [`Self::newcomers`], in groups, and without their new rings. So it is right before the verdicts are in.
    pub(super) fn find_newcomers(
        &self,
        through_added: bool,
        mut each: impl FnMut(&[Found]),
    ) -> FixedBitSet {
        // The hash has a random seed.
        let mut arrivals = foldhash::HashMap::from_iter(self.journal.arrivals.iter().copied());
        let (mut slots, mut chains) = (FixedBitSet::new(), self.chains());
        let (mut group, mut found) = (Vec::new(), Vec::new());
        let mut compare = |group: &mut Vec<ChangedSlot>| {
            group.retain(|it| it.2.is_at_home() && !is_stayer(&it.1, &it.2));
            if let Some(last) = group.last().filter(|it| it.0 as usize >= slots.len()) {
                slots.grow((2 * last.0 as usize + 1).min(self.shard.forest.graph().len() as usize));
            }
            let old_tree = |old: Member, new: Member| lower(old.tree).filter(|_| old.id == new.id);
            let ends = chains.follow(group.iter().map(|&(_, old, new)| [old_tree(old, new), None]));
            found.clear();
            for ((slot, old, new), &[before, _]) in group.drain(..).zip(ends) {
                let old = match old_tree(old, new) {
                    Some(_) => before.map(|it| it.ring),
                    None => arrivals.remove(&new.id),
                };
                slots.insert(slot as usize);
                found.push(Found { slot, account: new.id, tree: new.tree, old });
            }
            each(&found);
        };
        for some in self.slots() {
            group.extend(some);
            compare(&mut group);
        }
        let (start, end) = (self.journal.added.start, self.shard.forest.graph().len());
        for first in (start..end).step_by(TOGETHER).take_while(|_| through_added) {
            let new = |slot| (slot, Member::default(), Member::now(self.shard, slot));
            group.extend((first..end).take(TOGETHER).map(new));
            compare(&mut group);
        }
        let mut others = Vec::from_iter(arrivals);
        others.sort_unstable_by_key(|it| it.0);
        for group in others.chunks(TOGETHER) {
            group.iter().for_each(|it| self.shard.prefetch_slot(it.0));
            let slots =
                Vec::from_iter(group.iter().map(|it| self.shard.slot_of(it.0).unwrap_or(0)));
            slots.iter().for_each(|&it| self.shard.forest.graph().prefetch_vertex(it));
            let found = |(&(account, old), slot)| Found {
                slot,
                account,
                tree: Member::now(self.shard, slot).tree,
                old: Some(old),
            };
            each(&Vec::from_iter(group.iter().zip(slots).map(found)));
        }
        slots
    }

    /// The old alias of each account that was in a giant here, and has left its tree or this worker.
    pub fn leavers(&self) -> impl Iterator<Item = u32> {
        let mut chains = self.chains();
        self.slots().flat_map(move |group| {
            let left = group.filter(|it| !is_stayer(&it.1, &it.2));
            let ends = chains.follow(left.map(|it| [lower(it.1.tree), None]));
            Vec::from_iter(ends.iter().filter_map(|[before, _]| before.as_ref()?.alias))
        })
    }

    /// Tells of each account that was at home in a slot here and no longer is, with its old ring.
    pub fn departures(&self, mut each: impl FnMut(u64, Ring)) {
        let mut chains = self.chains();
        for group in self.slots() {
            let is_there = |(_, old, new): &ChangedSlot| new.is_at_home() && new.id == old.id;
            let gone = group.filter(|it| it.1.is_at_home() && !is_there(it)).map(|it| it.1);
            let ends = chains.follow(gone.clone().map(|it| [lower(it.tree), None]));
            for (Member { id, .. }, [before, _]) in gone.zip(ends) {
                each(id, before.map_or(Ring { id, size: 1 }, |it| it.ring));
            }
        }
    }

    /// The lower trees whose stayers have another ring or another alias, in ascending order.
    pub fn trees(&self) -> Vec<Stayers> {
        let (mut lower_nodes, mut upper_nodes) = (Vec::new(), Vec::new());
        for &(node, _) in self.changes.nodes.iter().filter(|it| it.1 != Next::Nothing) {
            let (tier, tree) = match node.kind() {
                Kind::Tree => (Tier::Lower, node.index()),
                Kind::UpperSlot => (Tier::Lower, self.shard.forest.tree_of_upper(node.index())),
                Kind::UpperTree => (Tier::Upper, node.index()),
                Kind::Port => {
                    self.shard.tree_of_port(Port(node.index())).unwrap_or((Tier::Lower, 0))
                }
                Kind::Alias => continue,
            };
            let nodes = if tier == Tier::Lower { &mut lower_nodes } else { &mut upper_nodes };
            nodes.extend((tree != 0).then(|| Node::tree(tier, tree)));
        }
        let uppers = Vec::from_iter(self.stayers(upper_nodes).iter().map(|it| it.of));
        walk_together(self.shard, Tier::Upper, &uppers, |_, slot, _| {
            lower_nodes.extend(lower(self.shard.forest.tree_of_upper(slot)));
        });
        self.stayers(lower_nodes)
    }

    /// The aliases that stand for another ring than they did, or for one that does not continue it, in ascending order.
    pub fn giants(&self) -> Vec<Stayers> {
        let aliases = self.journal.giants.iter().map(|it| Node::new(Kind::Alias, it.0)).collect();
        self.changed(aliases, |it| it.old != it.new.ring || !self.stays(Some(it.old), &it.new))
    }

    /// Those of some lower trees that were part of the giant with the alias that they have now.
    pub(super) fn with_same_alias(&self, trees: impl Iterator<Item = u32>) -> Vec<Stayers> {
        self.changed(trees.filter_map(lower).collect(), |it| it.old_alias == it.new.alias)
    }

    fn stayers(&self, trees: Vec<Node>) -> Vec<Stayers> {
        self.changed(trees, |it| {
            it.old_alias != it.new.alias || it.old_alias.is_none() && it.old != it.new.ring
        })
    }

    /// The stayers of each of some `nodes` of one kind that had a ring and has one, if they are wanted.
    fn changed(&self, nodes: Vec<Node>, is_wanted: impl Fn(&Stayers) -> bool) -> Vec<Stayers> {
        let mut nodes = in_order(nodes.iter().map(|it| it.0));
        nodes.dedup_by_key(|it| it.0);
        let (mut found, mut chains) = (Vec::with_capacity(nodes.len()), self.chains());
        for group in nodes.chunks(TOGETHER) {
            let ends = chains.follow(group.iter().map(|it| [Some(Node(it.0)); 2]));
            for (&(node, _), ends) in group.iter().zip(ends) {
                let &[Some(old), Some(new)] = ends else { continue };
                let of = Node(node).index();
                let stayers = Stayers { of, old: old.ring, old_alias: old.alias, new };
                found.extend(Some(stayers).filter(&is_wanted));
            }
        }
        found
    }
}

fn is_stayer(old: &Member, new: &Member) -> bool {
    old.is_at_home() && new.is_at_home() && (old.id, old.tree) == (new.id, new.tree)
}

/// The alias of a lower tree, if it is part of a giant.
pub fn alias_of(shard: &Shard, tree: u32) -> Option<u32> {
    let mut node = lower(tree)?;
    loop {
        match Next::now(shard, node) {
            Next::Nothing => return None,
            Next::Node(next) => node = next,
            Next::Ring(_) => return (node.kind() == Kind::Alias).then(|| node.index()),
        }
    }
}
