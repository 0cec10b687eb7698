//! Follows chains of nodes to their rings, as they were when the epoch began and as they are now.

use super::comparison::{Comparison, Found, Newcomer, Outcome, TOGETHER, lower};
use super::facts::{Kind, Next, Node};
use crate::change::mix;
use crate::fetch::prefetch;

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
pub(super) struct Chains<'c, 'a, 's> {
    comparison: &'c Comparison<'a, 's>,
    /// Each is `[before, now]`. Nothing is said to continue a ring of before.
    ends: Vec<[Option<Outcome>; 2]>,
    /// Where the unfinished ones are, after their places among all those ends.
    unfinished: Vec<(usize, Node)>,
    /// The last alias that was read now, since most chains that reach any reach the same.
    giant: Option<Outcome>,
}

impl<'c, 'a, 's> Chains<'c, 'a, 's> {
    pub fn new(comparison: &'c Comparison<'a, 's>) -> Self {
        Self { comparison, ends: Vec::new(), unfinished: Vec::new(), giant: None }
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
        let Self { comparison, ends, unfinished, giant } = self;
        let shard = comparison.shard;
        ends.clear();
        for [before, now] in pairs {
            unfinished.extend(before.map(|it| (2 * ends.len(), it)));
            unfinished.extend(now.map(|it| (2 * ends.len() + 1, it)));
            ends.push([None; 2]);
        }
        while !unfinished.is_empty() {
            unfinished.iter().for_each(|it| it.1.prefetch(shard));
            let before = unfinished.iter().filter(|it| it.0 % 2 == 0);
            before.for_each(|it| comparison.changes.old_nodes.prefetch(it.1));
            unfinished.retain_mut(|&mut (place, ref mut node)| {
                let (end, is_now) = (&mut ends.as_flattened_mut()[place], place % 2 == 1);
                let alias = (node.kind() == Kind::Alias).then(|| node.index());
                if is_now && alias.is_some() && giant.is_some_and(|it| it.alias == alias) {
                    *end = *giant;
                    return false;
                }
                let noted = if is_now { None } else { comparison.changes.old_nodes.get(*node) };
                match noted.unwrap_or_else(|| Next::now(shard, *node)) {
                    Next::Nothing => {}
                    Next::Node(next) => {
                        *node = next;
                        return true;
                    }
                    Next::Ring(ring) => {
                        *end = Some(Outcome { ring, alias, continues: None });
                        if let Some(it) = alias.filter(|_| is_now) {
                            let told = comparison.changes.continues.get(&it).copied();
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
