//! The rings of one worker's trees, read as of a complete epoch.
//!
//! Most chains have not changed since, and are followed in the present. The rest are taken back through the journals.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::facts::{Kind, Member, Next, Node};
use super::journal::Journal;
use super::keys::{Keys, in_order, prefetch_bit};
use super::past::{Past, SCATTERED, STEP};
use crate::fetch::{GROUP, push_if};
use crate::look_up::Ring;
use crate::shard::Shard;

/// So many chains are followed side by side.
const CHAINS: usize = 128;
/// To list the nodes that have changed pays if there is a chain for so many of them.
const LISTED_A_CHAIN: usize = 64;

/// A chain's place among those that were asked for, and the node that it has reached.
type Chain = (u32, Node);

impl Past<'_> {
    /// The ring of each of these trees that was in use.
    pub fn rings(&mut self, trees: impl IntoIterator<Item = u32>) -> Option<Vec<Option<Ring>>> {
        let (mut chains, mut count) = (Vec::new(), 0);
        for tree in trees {
            push_if(&mut chains, tree != 0, (count, Node::new(Kind::Tree, tree)));
            count += 1;
        }
        let mut rings = vec![None; count as usize];
        self.present()?;
        let unlisted = self.later[self.changed.0..].iter().flat_map(|it| &it.facts);
        if LISTED_A_CHAIN * chains.len() > unlisted.map(|it| it.node_count()).sum() {
            chains = self.follow_unchanged(&chains, &mut rings)?;
        }
        self.follow(&chains, &mut rings)?;
        Some(rings)
    }

    /// Each run of `members` that has one tree in use, with its ring. A tree's slots often follow each other.
    pub fn runs_with_rings<'m>(
        &mut self,
        members: &'m [Member],
    ) -> Option<impl Iterator<Item = (&'m [Member], Ring)> + use<'m>> {
        let runs = members.chunk_by(|a, b| a.tree == b.tree);
        let rings = self.rings(runs.clone().map(|run| run[0].tree))?;
        Some(runs.zip(rings).filter_map(|(run, ring)| Some((run, ring?))))
    }

    /// Shows `each` the ring of every tree in use among some, in no order and perhaps more than once. It keeps no
    /// places, so most trees are only read in order, and chains that meet in a giant's alias go on as one.
    pub fn each_ring(&mut self, trees: Range<u32>, mut each: impl FnMut(Ring)) -> Option<()> {
        let mut level = Vec::from_iter(trees.map(|it| Node::new(Kind::Tree, it)));
        let (mut others, mut cost) = (Vec::new(), 1);
        while !level.is_empty() {
            let mut onward = Vec::new();
            for nodes in level.chunks(STEP.get() / cost) {
                let (shard, open, changed) = self.present_and_changed()?;
                for (place, &node) in nodes.iter().enumerate() {
                    nodes.get(place + GROUP).inspect(|it| it.prefetch(shard));
                    if has_changed(node, open, changed) {
                        others.push(node);
                        continue;
                    }
                    match Next::now(shard, node) {
                        Next::Node(next) if onward.last() != Some(&next) => onward.push(next),
                        Next::Node(_) | Next::Nothing => {}
                        Next::Ring(ring) => each(ring),
                    }
                }
                self.spend(cost * nodes.len());
            }
            (level, cost) = (onward, SCATTERED);
        }
        let mut rings = vec![None; others.len()];
        self.follow(&Vec::from_iter((0..).zip(others)), &mut rings)?;
        rings.into_iter().flatten().for_each(each);
        Some(())
    }

    /// Writes the ring of each chain that has not changed. Returns the others, each at its first node that has.
    fn follow_unchanged(
        &mut self,
        chains: &[Chain],
        rings: &mut [Option<Ring>],
    ) -> Option<Vec<Chain>> {
        let (mut unfinished, mut others) = (Vec::new(), Vec::new());
        for chains in chains.chunks(CHAINS) {
            let (shard, open, changed) = self.present_and_changed()?;
            unfinished.extend_from_slice(chains);
            while !unfinished.is_empty() {
                for &(_, node) in &unfinished {
                    node.prefetch(shard);
                    prefetch_bit(changed, node.0);
                    open.inspect(|it| it.prefetch_node(node));
                }
                unfinished.retain_mut(|(place, node)| {
                    if has_changed(*node, open, changed) {
                        others.push((*place, *node));
                        return false;
                    }
                    let next = Next::now(shard, *node);
                    match next {
                        Next::Nothing => {}
                        Next::Node(next) => *node = next,
                        Next::Ring(ring) => rings[*place as usize] = Some(ring),
                    }
                    matches!(next, Next::Node(_))
                });
            }
            self.spend(SCATTERED * chains.len());
        }
        Some(others)
    }

    /// Writes the ring of each chain. Chains that meet are followed once.
    fn follow(&mut self, chains: &[Chain], rings: &mut [Option<Ring>]) -> Option<()> {
        if chains.is_empty() {
            return Some(());
        }
        self.spend(SCATTERED * chains.len());
        let wanted = in_order(chains.iter().map(|it| it.1.0));
        let nodes = Keys::some(wanted.iter().map(|it| it.0));
        let prefetch = |shard: &Shard, it| Node(it).prefetch(shard);
        let mut nexts = self.when_opened(
            &nodes,
            (prefetch, |shard: &Shard, it| Next::now(shard, Node(it))),
            |open, it| open.has_node(Node(it)),
            |open| &open.nodes,
            |it| it.0,
        )?;
        self.spend(self.later.len() * nodes.len().min(STEP.get()) * SCATTERED);
        self.old_facts().rev().for_each(|it| it.undo_nodes(&nodes, &mut nexts));
        let (mut ends, mut onward) = (vec![None; nexts.len()], Vec::new());
        for (place, next) in (0..).zip(nexts) {
            match next {
                Next::Nothing => {}
                Next::Node(node) => onward.push((place, node)),
                Next::Ring(ring) => ends[place as usize] = Some(ring),
            }
        }
        self.follow(&onward, &mut ends)?;
        for (same, end) in wanted.chunk_by(|a, b| a.0 == b.0).zip(ends) {
            same.iter().for_each(|it| rings[chains[it.1 as usize].0 as usize] = end);
        }
        Some(())
    }
}

/// Whether the open journal has an entry for a node, or any of the later ones, whose nodes are `changed`.
#[inline]
fn has_changed(node: Node, open: Option<&Journal>, changed: &FixedBitSet) -> bool {
    changed.contains(node.0 as usize) || open.is_some_and(|it| it.has_node(node))
}
