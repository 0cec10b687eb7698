//! Lets others see what a forest held before it changed.

use super::tree::Tree;
use crate::graph::Vertex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Its vertices are accounts on a shard, and labels at the top.
    Lower,
    /// Its vertices are the lower trees that have seams.
    Upper,
}

/// It is called before each change, and so perhaps many times for one vertex or tree.
pub trait Witness {
    /// Whether it is told of a lower vertex that changes and stays in its tree.
    const SEES_CHANGES_IN_PLACE: bool = true;

    /// The vertex's tree, id, home, ghosts, flags or weight will change. Its links and its parent change unseen.
    fn slot(&mut self, tier: Tier, slot: u32, before: &Vertex);
    fn tree(&mut self, tier: Tier, tree: u32, before: &Tree);
}

impl Witness for () {
    fn slot(&mut self, _: Tier, _: u32, _: &Vertex) {}
    fn tree(&mut self, _: Tier, _: u32, _: &Tree) {}
}
