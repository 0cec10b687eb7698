//! Follows chains of nodes to their rings, as they were when the epoch began and as they are now.

use super::facts::{Kind, Next, Node};
use crate::change::mix;
use crate::fetch::prefetch;
use crate::ids::Slot;
use crate::look_up::Ring;
use crate::map::Map;
use crate::shard::Shard;

/// So many slots or nodes are fetched together.
pub(super) const TOGETHER: usize = 128;

/// A ring as the epoch has left it.
#[derive(Clone, Copy)]
pub struct Outcome {
    pub ring: Ring,
    pub alias: Option<u32>,
    /// If it is a giant, the old giant whose accounts it takes over.
    pub(super) continues: Option<u64>,
}

impl Outcome {
    fn alone(id: u64) -> Self {
        Self { ring: Ring { id, size: 1 }, alias: None, continues: None }
    }
}

/// What can be known of a newcomer before the verdicts are in.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub slot: Slot,
    pub account: u64,
    pub tree: u32,
    pub old: Option<Ring>,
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

/// Where the nodes that have changed led, in a table whose entries can be fetched ahead. It has unused ones, of node 0.
pub(super) struct OldNodes(Vec<(Node, [u32; 4])>);

impl OldNodes {
    pub fn new(nodes: &[(Node, Next)]) -> Self {
        let mut table = Self(vec![(Node(0), [0; 4]); 2 * nodes.len() + 1]);
        for group in nodes.chunks(TOGETHER) {
            group.iter().for_each(|it| table.prefetch(it.0));
            for &(node, next) in group {
                let at = table.find(node);
                table.0[at] = (node, bytemuck::cast(next.encode()));
            }
        }
        table
    }

    #[inline]
    fn start(&self, node: Node) -> usize {
        ((mix(node.0.into()) >> 32) as usize * self.0.len()) >> 32
    }

    #[inline]
    fn prefetch(&self, node: Node) {
        prefetch(&self.0, self.start(node));
        prefetch(&self.0, self.start(node) + 2);
    }

    #[inline]
    fn find(&self, node: Node) -> usize {
        let mut at = self.start(node);
        while ![Node(0), node].contains(&self.0[at].0) {
            at = if at + 1 == self.0.len() { 0 } else { at + 1 };
        }
        at
    }

    #[inline]
    fn get(&self, node: Node) -> Option<Next> {
        let (found, next) = self.0[self.find(node)];
        (found == node).then(|| Next::decode(bytemuck::cast(next)))
    }
}

/// Follows many chains side by side, so that their cache misses overlap.
pub(super) struct Chains<'a, 's> {
    shard: &'a Shard<'s>,
    old_nodes: &'a OldNodes,
    /// By alias, the old giant that it continues, if the top has told of it.
    continues: &'a Map<u32, Option<u64>>,
    /// Each is `[before, now]`. Nothing is said to continue a ring of before.
    ends: Vec<[Option<Outcome>; 2]>,
    /// Where the unfinished ones are, after their places among all those ends.
    unfinished: Vec<(usize, Node)>,
    /// The last alias that was read now, since most chains that reach any reach the same.
    giant: Option<Outcome>,
}

impl<'a, 's> Chains<'a, 's> {
    pub fn new(
        shard: &'a Shard<'s>,
        old_nodes: &'a OldNodes,
        continues: &'a Map<u32, Option<u64>>,
    ) -> Self {
        Self { shard, old_nodes, continues, ends: Vec::new(), unfinished: Vec::new(), giant: None }
    }

    pub fn give_rings(&mut self, found: &[Found], each: &mut impl FnMut(Newcomer)) {
        let ends = self.follow(found.iter().map(|it| [None, lower(it.tree)]));
        for (&Found { slot, account, tree, old }, [_, now]) in found.iter().zip(ends) {
            let new = match tree {
                0 => Outcome::alone(account),
                _ => now.expect("each tree has a ring"),
            };
            each(Newcomer { slot, account, tree, old, new });
        }
    }

    /// For each pair, the ring that the first led to when the epoch began, and the ring that the second leads to now.
    pub fn follow(
        &mut self,
        pairs: impl Iterator<Item = [Option<Node>; 2]>,
    ) -> &[[Option<Outcome>; 2]] {
        let Self { shard, old_nodes, continues, ends, unfinished, giant } = self;
        ends.clear();
        for [before, now] in pairs {
            unfinished.extend(before.map(|it| (2 * ends.len(), it)));
            unfinished.extend(now.map(|it| (2 * ends.len() + 1, it)));
            ends.push([None; 2]);
        }
        while !unfinished.is_empty() {
            unfinished.iter().for_each(|it| it.1.prefetch(shard));
            let before = unfinished.iter().filter(|it| it.0 % 2 == 0);
            before.for_each(|it| old_nodes.prefetch(it.1));
            unfinished.retain_mut(|&mut (place, ref mut node)| {
                let (end, is_now) = (&mut ends.as_flattened_mut()[place], place % 2 == 1);
                let alias = (node.kind() == Kind::Alias).then(|| node.index());
                if is_now && alias.is_some() && giant.is_some_and(|it| it.alias == alias) {
                    *end = *giant;
                    return false;
                }
                let noted = if is_now { None } else { old_nodes.get(*node) };
                match noted.unwrap_or_else(|| Next::now(shard, *node)) {
                    Next::Nothing => {}
                    Next::Node(next) => {
                        *node = next;
                        return true;
                    }
                    Next::Ring(ring) => {
                        *end = Some(Outcome { ring, alias, continues: None });
                        if let Some(it) = alias.filter(|_| is_now) {
                            let told = continues.get(&it).copied();
                            let continues = told.unwrap_or(Some(ring.id));
                            *giant = Some(Outcome { ring, alias, continues });
                            *end = *giant;
                        }
                    }
                }
                false
            });
        }
        ends
    }
}

pub(super) fn lower(tree: u32) -> Option<Node> {
    (tree != 0).then(|| Node::new(Kind::Tree, tree))
}
