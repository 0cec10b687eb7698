//! Compares a shard with what its journal says it was, to find the accounts that may have another ring.
//!
//! It is right from when the epoch's verdicts are in until the next epoch begins. Each such account is of one kind:
//!
//! - A *newcomer* is not in the tree that it was in, or has come from another worker.
//! - A *stayer* has kept its tree. If that had one alias before and after, the giant has changed and nothing else.

use fixedbitset::FixedBitSet;

use super::facts::{Kind, Member, Next, Node};
use super::journal::Journal;
use super::keys::in_order;
use crate::forest::Tier;
use crate::ids::Slot;
use crate::look_up::Ring;
use crate::map::Map;
use crate::shard::Shard;
use crate::top::Verdict;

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
            order.get(at + AHEAD).inspect(|it| prefetch(shard, Node(it.0)));
            let (node, old) = journal.nodes[place as usize];
            nodes.extend((old != Next::now(shard, node)).then_some((node, old)));
        }
        let old_nodes = nodes.iter().map(|it| (it.0.0, it.1)).collect();
        let continues = journal.giants.iter().copied().collect();
        Self { shard, journal, slots, nodes, old_nodes, continues }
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

    /// Tells of each newcomer, and returns their slots.
    pub fn newcomers(&self, mut each: impl FnMut(Newcomer)) -> FixedBitSet {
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
                let was_here = old.is_at_home() && old.id == new.id;
                if !new.is_at_home() || was_here && old.tree == new.tree {
                    continue;
                }
                let old = match old.tree {
                    1.. if was_here => {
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
        for first in (start..end).step_by(NEW_AT_A_TIME as usize) {
            let new = |slot| (slot, Member::default(), Member::now(self.shard, slot));
            compare(&Vec::from_iter((first..end.min(first + NEW_AT_A_TIME)).map(new)));
        }
        let mut without_slots = Vec::from_iter(arrivals);
        without_slots.sort_unstable_by_key(|it| it.0);
        for (account, old) in without_slots {
            let new = Outcome::alone(account);
            each(Newcomer { slot: 0, account, tree: 0, old: Some(old), new });
        }
        slots
    }

    /// The lower trees whose stayers have another ring or another alias, in ascending order.
    pub fn trees(&self) -> Vec<Stayers> {
        let (forest, mut trees, mut walked) = (&self.shard.forest, Vec::new(), Vec::new());
        let candidate = |&(node, old): &(Node, Next)| {
            Some(match node.kind() {
                _ if old == Next::Nothing => return None,
                Kind::Tree => (Tier::Lower, node.index()),
                Kind::UpperSlot => (Tier::Lower, forest.tree_of_upper(node.index())),
                Kind::UpperTree => (Tier::Upper, node.index()),
                Kind::Port => self.shard.tree_of_port(node.index())?,
                Kind::Alias => return None,
            })
        };
        let candidates = Vec::from_iter(self.nodes.iter().filter_map(candidate));
        for (at, &(tier, tree)) in candidates.iter().enumerate() {
            candidates.get(at + AHEAD).inspect(|it| forest.prefetch_tree(it.0, it.1));
            let Some(stayers) = self.stayers(tier, tree) else { continue };
            if tier == Tier::Lower {
                trees.push(stayers);
            } else {
                forest.walk(tier, tree, &mut walked);
                let lower = walked.iter().map(|&it| forest.tree_of_upper(it));
                trees.extend(lower.filter_map(|it| self.stayers(Tier::Lower, it)));
            }
        }
        trees.sort_unstable_by_key(|it| it.of);
        trees.dedup_by_key(|it| it.of);
        trees
    }

    /// The aliases that stand for another ring than they did, or for one that does not continue it.
    pub fn giants(&self) -> Vec<Stayers> {
        let stayers = |&(alias, _): &(u32, _)| {
            let node = Node::new(Kind::Alias, alias);
            let (old, new) = (self.old(node)?.0, self.outcome(node)?);
            (old != new.ring || !self.stays(Some(old), &new)).then_some(Stayers {
                of: alias,
                old,
                new,
            })
        };
        let mut giants = Vec::from_iter(self.journal.giants.iter().filter_map(stayers));
        giants.sort_unstable_by_key(|it| it.of);
        giants.dedup_by_key(|it| it.of);
        giants
    }

    /// For each of these `giants`, the trees of either tier whose own totals count in it. It reads every port.
    pub fn trees_in(&self, giants: &[Stayers]) -> Vec<Vec<(Tier, u32)>> {
        let mut trees = vec![Vec::new(); giants.len()];
        for port in 0..if giants.is_empty() { 0 } else { self.shard.ports() } {
            if let Some(Verdict::Giant(alias)) = self.shard.verdict(port)
                && let Ok(place) = giants.binary_search_by_key(&alias, |it| it.of)
                && let Some((tier, tree)) = self.shard.tree_of_port(port)
                && self.shard.forest.tree(tier, tree).upper == 0
            {
                trees[place].push((tier, tree));
            }
        }
        trees
    }

    /// Whether a lower tree was part of the giant with that alias.
    pub(super) fn had_alias(&self, tree: u32, alias: u32) -> bool {
        self.old(Node::new(Kind::Tree, tree)).is_some_and(|it| it.1 == Some(alias))
    }

    fn stayers(&self, tier: Tier, tree: u32) -> Option<Stayers> {
        let node = (tree != 0).then(|| Node::tree(tier, tree))?;
        let (new, (old, old_alias)) = (self.outcome(node)?, self.old(node)?);
        let is_same = old_alias == new.alias && (old_alias.is_some() || old == new.ring);
        (!is_same).then_some(Stayers { of: tree, old, new })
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

/// The alias of a lower tree, if it is part of a giant.
pub fn alias_of(shard: &Shard, tree: u32) -> Option<u32> {
    follow(Node::new(Kind::Tree, tree), |it| Next::now(shard, it))?.1
}

/// Tells of each lower tree in a tree of either tier.
pub fn lower_trees(shard: &Shard, (tier, tree): (Tier, u32), mut each: impl FnMut(u32)) {
    if tier == Tier::Lower {
        return each(tree);
    }
    let mut slots = Vec::new();
    shard.forest.walk(tier, tree, &mut slots);
    slots.into_iter().for_each(|it| each(shard.forest.tree_of_upper(it)));
}

/// Tells of each stayer of some lower trees, with its tree's place. The walks go side by side, so that their cache
/// misses overlap.
pub fn each_stayer(
    shard: &Shard,
    trees: &[u32],
    newcomers: &FixedBitSet,
    mut each: impl FnMut(usize, Slot, u64),
) {
    let (forest, graph) = (&shard.forest, shard.forest.graph());
    let roots = trees.iter().map(|&it| forest.tree(Tier::Lower, it).root);
    let (mut queue, mut done) = (Vec::from_iter(roots.zip(0u32..)), 0);
    while let Some(&(slot, place)) = queue.get(done) {
        done += 1;
        queue.get(done + AHEAD + 8).inspect(|it| graph.prefetch_vertex(it.0));
        queue.get(done + AHEAD).inspect(|it| graph.prefetch_list(it.0, 0));
        queue.get(done + AHEAD / 2).inspect(|it| graph.prefetch_neighbours(it.0));
        let vertex = graph.at(slot);
        if vertex.home().is_none() && !newcomers.contains(slot as usize) {
            each(place as usize, slot, vertex.id);
        }
        let is_child = |&it: &Slot| it != vertex.parent && graph.at(it).parent == slot;
        queue.extend(graph.neighbours(slot).filter(is_child).map(|it| (it, place)));
    }
}

fn prefetch(shard: &Shard, node: Node) {
    if node.kind() == Kind::Tree {
        shard.forest.prefetch_tree(Tier::Lower, node.index());
    }
}
