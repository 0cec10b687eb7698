//! Compares a shard with what its journal says it was, to find the accounts that may have another ring.
//!
//! It is right from when the epoch's verdicts are in until the next epoch begins. Each such account is of one kind:
//!
//! - A *newcomer* is not in the tree that it was in, or has come from another worker.
//! - A *stayer* has kept its tree. If that had one alias before and after, the giant has changed and nothing else.

use fixedbitset::FixedBitSet;
use tidewater_dataflow::Epoch;

use super::facts::{Kind, Member, Next, Node};
use super::journal::Journal;
use super::keys::in_order;
use super::trees::lower_trees;
use crate::forest::Tier;
use crate::ids::Slot;
use crate::look_up::Ring;
use crate::map::Map;
use crate::shard::Shard;

/// So many slots ahead are fetched.
const AHEAD: usize = 16;
/// So many added slots are read at a time.
const NEW_AT_A_TIME: u32 = 1 << 12;

/// A ring as the epoch has left it.
#[derive(Clone, Copy)]
pub struct Outcome {
    pub ring: Ring,
    pub alias: Option<u32>,
    /// If it is a giant, the old giant whose accounts it takes over.
    continues: Option<u64>,
}

impl Outcome {
    fn alone(id: u64) -> Self {
        Self { ring: Ring { id, size: 1 }, alias: None, continues: None }
    }
}

pub struct Newcomer {
    /// 0 if it has moved here and lost its links on the way.
    pub slot: Slot,
    pub account: u64,
    pub tree: u32,
    /// Without one, it was alone.
    pub old: Option<Ring>,
    pub new: Outcome,
}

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
    /// The old slots and the nodes that have changed, in ascending order, with what they held. Slots also have what they
    /// hold now.
    pub(super) slots: Vec<(Slot, Member, Member)>,
    pub(super) nodes: Vec<(Node, Next)>,
    old_nodes: Map<u32, Next>,
    continues: Map<u32, Option<u64>>,
}

impl<'a, 's> Comparison<'a, 's> {
    pub fn new(journal: &'a Journal, shard: &'a Shard<'s>) -> Self {
        let order = in_order(journal.slots.iter().map(|it| it.0));
        let mut slots = Vec::with_capacity(order.len());
        for (at, &(slot, place)) in order.iter().enumerate() {
            order.get(at + AHEAD).inspect(|it| shard.forest.graph().prefetch_vertex(it.0));
            let (old, new) = (journal.slots[place as usize].1, Member::now(shard, slot));
            slots.extend((old != new).then_some((slot, old, new)));
        }
        let order = in_order(journal.nodes.iter().map(|it| it.0.0));
        let mut nodes = Vec::with_capacity(order.len());
        for (at, &(_, place)) in order.iter().enumerate() {
            order.get(at + AHEAD).inspect(|it| Node(it.0).prefetch(shard));
            let (node, old) = journal.nodes[place as usize];
            nodes.extend((old != Next::now(shard, node)).then_some((node, old)));
        }
        let old_nodes = nodes.iter().map(|it| (it.0.0, it.1)).collect();
        let continues = journal.giants.iter().copied().collect();
        Self { shard, journal, slots, nodes, old_nodes, continues }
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
        self.continues.iter().filter_map(rename).filter(|it| it.0 != it.1)
    }

    /// Tells of each newcomer, and returns their slots. Unless it is to go `through_added` slots, it tells only of those
    /// in them that have come from another worker.
    pub fn newcomers(&self, through_added: bool, mut each: impl FnMut(Newcomer)) -> FixedBitSet {
        // The hash has a random seed.
        let mut arrivals = foldhash::HashMap::from_iter(self.journal.arrivals.iter().copied());
        let (mut slots, mut olds, mut outcomes) =
            (FixedBitSet::new(), Recent::new(), Recent::new());
        let mut compare = |some: &[(Slot, Member, Member)]| {
            slots.grow(some.last().map_or(0, |it| it.0 as usize + 1));
            for (at, &(slot, old, new)) in some.iter().enumerate() {
                if let Some((_, old, new)) = some.get(at + AHEAD) {
                    self.shard.forest.prefetch_tree(Tier::Lower, old.tree);
                    self.shard.forest.prefetch_tree(Tier::Lower, new.tree);
                }
                if !new.is_at_home() || is_stayer(&old, &new) {
                    continue;
                }
                let old = match old.tree {
                    1.. if old.id == new.id => {
                        olds.get(old.tree, |it| self.old(Node::new(Kind::Tree, it)).map(|it| it.0))
                    }
                    _ => arrivals.remove(&new.id),
                };
                slots.insert(slot as usize);
                let outcome = match new.tree {
                    0 => Outcome::alone(new.id),
                    tree => outcomes
                        .get(tree, |it| self.outcome(Node::new(Kind::Tree, it)))
                        .expect("each tree has a ring"),
                };
                each(Newcomer { slot, account: new.id, tree: new.tree, old, new: outcome });
            }
        };
        compare(&self.slots);
        let (start, end) = (self.journal.added.start, self.shard.forest.graph().len());
        for first in (start..end).step_by(NEW_AT_A_TIME as usize).take_while(|_| through_added) {
            let new = |slot| (slot, Member::default(), Member::now(self.shard, slot));
            compare(&Vec::from_iter((first..end.min(first + NEW_AT_A_TIME)).map(new)));
        }
        let mut others = Vec::from_iter(arrivals);
        others.sort_unstable_by_key(|it| it.0);
        for (account, old) in others {
            let slot = self.shard.slot_of(account).unwrap_or(0);
            let tree = Member::now(self.shard, slot).tree;
            let new =
                lower(tree).and_then(|it| self.outcome(it)).unwrap_or(Outcome::alone(account));
            each(Newcomer { slot, account, tree, old: Some(old), new });
        }
        slots
    }

    /// The old alias of each account that was in a giant here, and has left its tree or this worker.
    pub fn leavers(&self) -> impl Iterator<Item = u32> {
        let (left, mut aliases) =
            (self.slots.iter().filter(|it| !is_stayer(&it.1, &it.2)), Recent::new());
        left.filter_map(move |it| {
            aliases.get(it.1.tree, |it| self.old(Node::new(Kind::Tree, it))?.1)
        })
    }

    /// The lower trees whose stayers have another ring or another alias, in ascending order.
    pub fn trees(&self) -> Vec<Stayers> {
        let (mut lower_nodes, mut upper_nodes) = (Vec::new(), Vec::new());
        for &(node, _) in self.nodes.iter().filter(|it| it.1 != Next::Nothing) {
            let (tier, tree) = match node.kind() {
                Kind::Tree => (Tier::Lower, node.index()),
                Kind::UpperSlot => (Tier::Lower, self.shard.forest.tree_of_upper(node.index())),
                Kind::UpperTree => (Tier::Upper, node.index()),
                Kind::Port => self.shard.tree_of_port(node.index()).unwrap_or((Tier::Lower, 0)),
                Kind::Alias => continue,
            };
            let nodes = if tier == Tier::Lower { &mut lower_nodes } else { &mut upper_nodes };
            nodes.extend((tree != 0).then(|| Node::tree(tier, tree)));
        }
        for upper in self.stayers(upper_nodes) {
            lower_trees(self.shard, (Tier::Upper, upper.of), |it| lower_nodes.extend(lower(it)));
        }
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
    fn changed(&self, mut nodes: Vec<Node>, is_wanted: impl Fn(&Stayers) -> bool) -> Vec<Stayers> {
        nodes.sort_unstable();
        nodes.dedup();
        let mut found = Vec::new();
        for (at, &node) in nodes.iter().enumerate() {
            nodes.get(at + AHEAD).inspect(|it| it.prefetch(self.shard));
            let stayers = self.outcome(node).and_then(|new| {
                self.old(node).map(|(old, old_alias)| Stayers {
                    of: node.index(),
                    old,
                    old_alias,
                    new,
                })
            });
            found.extend(stayers.filter(&is_wanted));
        }
        found
    }

    fn outcome(&self, node: Node) -> Option<Outcome> {
        let (ring, alias) = follow(node, |it| Next::now(self.shard, it))?;
        let continues = |alias| self.continues.get(&alias).copied().unwrap_or(Some(ring.id));
        Some(Outcome { ring, alias, continues: alias.and_then(continues) })
    }

    fn old(&self, node: Node) -> Option<(Ring, Option<u32>)> {
        follow(node, |it| {
            let changed = self.journal.has_node(it).then(|| self.old_nodes.get(&it.0)).flatten();
            changed.copied().unwrap_or_else(|| Next::now(self.shard, it))
        })
    }
}

/// What was last found for some trees, since most accounts come and go in groups, or join a few large trees.
struct Recent<V>([(u32, Option<V>); 256]);

impl<V: Copy> Recent<V> {
    fn new() -> Self {
        Self([(0, None); 256])
    }

    #[inline]
    fn get(&mut self, tree: u32, find: impl FnOnce(u32) -> Option<V>) -> Option<V> {
        let entry = &mut self.0[usize::from(tree as u8)];
        if entry.0 != tree {
            *entry = (tree, find(tree));
        }
        entry.1
    }
}

/// The ring that a node leads to, and its alias if it is a giant.
#[inline]
fn follow(mut node: Node, next: impl Fn(Node) -> Next) -> Option<(Ring, Option<u32>)> {
    loop {
        match next(node) {
            Next::Nothing => return None,
            Next::Node(next) => node = next,
            Next::Ring(ring) => {
                return Some((ring, (node.kind() == Kind::Alias).then(|| node.index())));
            }
        }
    }
}

fn is_stayer(old: &Member, new: &Member) -> bool {
    old.is_at_home() && new.is_at_home() && (old.id, old.tree) == (new.id, new.tree)
}

fn lower(tree: u32) -> Option<Node> {
    (tree != 0).then(|| Node::new(Kind::Tree, tree))
}

/// The alias of a lower tree, if it is part of a giant.
pub fn alias_of(shard: &Shard, tree: u32) -> Option<u32> {
    follow(lower(tree)?, |it| Next::now(shard, it))?.1
}
