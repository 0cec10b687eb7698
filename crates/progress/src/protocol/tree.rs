//! The shape of the tree that reports go up and advances come down.
//!
//! A hop costs more than a child does, so the tree is as shallow as the greatest fan-in allows,
//! and then as narrow as that depth allows. It is fixed for a generation: changing a rank's parent
//! could let its later reports overtake its earlier ones.

use std::ops::Range;

use crate::Rank;

/// Ranks laid out as a heap: rank 0 is the root, the next `fan_in` are its children, and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    ranks: u32,
    fan_in: u32,
}

impl Tree {
    /// The most children that a rank has. With 63, their reports were more packets than a machine could
    /// handle, and all else that the root's node did was late.
    pub const MAX_FAN_IN: u32 = 24;

    /// The tree for a generation of `ranks` nodes.
    pub fn new(ranks: u32) -> Self {
        Self::with_max_fan_in(ranks, Self::MAX_FAN_IN)
    }

    /// A tree in which no rank has more than `most` children.
    pub fn with_max_fan_in(ranks: u32, most: u32) -> Self {
        assert!(ranks > 0 && most > 0, "a tree needs a root, and room for children");
        let levels = |fan_in| Self { ranks, fan_in }.ancestors(Rank(ranks - 1)).count();
        let fan_in = (1..most).find(|&fan_in| levels(fan_in) == levels(most)).unwrap_or(most);
        Self { ranks, fan_in }
    }

    /// How many ranks there are.
    pub fn ranks(&self) -> u32 {
        self.ranks
    }

    /// How many ranks have children, counting the root in any case. They are the first ones.
    pub fn parents(&self) -> u32 {
        (self.ranks - 1).div_ceil(self.fan_in).max(1)
    }

    /// Where `rank` sends its reports, unless it is the root.
    pub fn parent(&self, rank: Rank) -> Option<Rank> {
        rank.0.checked_sub(1).map(|before| Rank(before / self.fan_in))
    }

    /// The ranks that report to `rank`.
    pub fn children(&self, rank: Rank) -> impl ExactSizeIterator<Item = Rank> + use<> {
        let first = rank.0.saturating_mul(self.fan_in).saturating_add(1).min(self.ranks);
        Range { start: first, end: (first + self.fan_in).min(self.ranks) }.map(Rank)
    }

    /// `rank` and every rank whose reports pass through it.
    pub fn subtree(&self, rank: Rank) -> Vec<Rank> {
        let below = self.children(rank).flat_map(|child| self.subtree(child));
        std::iter::once(rank).chain(below).collect()
    }

    fn ancestors(self, rank: Rank) -> impl Iterator<Item = Rank> {
        std::iter::successors(self.parent(rank), move |rank| self.parent(*rank))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_has_one_route_to_the_root() {
        for ranks in [1, 2, 64, 65, 66, 128, 1000] {
            let tree = Tree::new(ranks);
            let mut reached = tree.subtree(Rank(0));
            reached.sort();
            assert_eq!(reached, (0..ranks).map(Rank).collect::<Vec<_>>());
            for rank in reached {
                assert!(tree.children(rank).all(|child| tree.parent(child) == Some(rank)));
            }
        }
    }

    #[test]
    fn the_tree_is_as_shallow_as_it_can_be_and_then_as_narrow() {
        let widths = [64, 128, 500, 1000].map(|ranks| Tree::new(ranks).children(Rank(0)).len());
        assert_eq!(widths, [8, 11, 22, 10]);
    }
}
