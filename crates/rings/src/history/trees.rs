//! Lists a shard's trees and their accounts, between one epoch's verdicts and the next epoch.

use fixedbitset::FixedBitSet;

use super::keys::prefetch_bit;
use crate::fetch::push_if;
use crate::forest::Tier;
use crate::graph::Vertex;
use crate::ids::{Port, Slot};
use crate::shard::Shard;
use crate::top::Verdict;

/// So many trees are walked side by side, and so many of their vertices are fetched together.
const TREES: usize = 256;
const VERTICES: usize = 64;

/// Each tree of either tier whose own totals count in a giant, after its alias, if that `is_wanted`. It reads every
/// port.
pub fn trees_in_giants(
    shard: &Shard,
    is_wanted: impl Fn(u32) -> bool,
) -> impl Iterator<Item = (u32, (Tier, u32))> {
    (0..shard.ports()).map(Port).filter_map(move |port| {
        let Verdict::Giant(alias) = shard.verdict(port)? else { return None };
        let (tier, tree) = shard.tree_of_port(port).filter(|_| is_wanted(alias))?;
        (shard.forest.tree(tier, tree).upper == 0).then_some((alias, (tier, tree)))
    })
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

/// Tells of each stayer of some lower trees, with its tree's place.
pub fn each_stayer(
    shard: &Shard,
    trees: &[u32],
    newcomers: &FixedBitSet,
    mut each: impl FnMut(usize, Slot, u64),
) {
    let mut met = Vec::with_capacity(VERTICES);
    let mut sift = |met: &mut Vec<(usize, Slot, u64)>| {
        met.iter().for_each(|it| prefetch_bit(newcomers, it.1));
        let stayers = met.drain(..).filter(|it| !newcomers.contains(it.1 as usize));
        stayers.for_each(|(place, slot, account)| each(place, slot, account));
    };
    walk_together(shard, Tier::Lower, trees, |place, slot, vertex| {
        push_if(&mut met, vertex.home().is_none(), (place, slot, vertex.id));
        (met.len() == VERTICES).then(|| sift(&mut met));
    });
    sift(&mut met);
}

/// Tells of each vertex of some trees, with its tree's place. The walks go side by side, so that their cache misses
/// overlap, and each stops once it has met all of its tree.
pub fn walk_together(
    shard: &Shard,
    tier: Tier,
    trees: &[u32],
    mut each: impl FnMut(usize, Slot, &Vertex),
) {
    let (forest, graph) = (&shard.forest, shard.forest.graph_of(tier));
    let (mut queue, mut unmet) = (Vec::new(), [0; TREES]);
    for (first, trees) in (0..).step_by(TREES).zip(trees.chunks(TREES)) {
        trees.iter().for_each(|&it| forest.prefetch_tree(tier, it));
        queue.clear();
        for (at, tree) in trees.iter().map(|&it| forest.tree(tier, it)).enumerate() {
            unmet[at] = tree.size - 1;
            queue.push((tree.root, at));
        }
        queue.iter().for_each(|it| graph.prefetch_vertex(it.0));
        let mut done = 0;
        while done < queue.len() {
            let group = done..queue.len().min(done + VERTICES);
            let growing = || queue[group.clone()].iter().filter(|it| unmet[it.1] > 0);
            growing().for_each(|it| graph.prefetch_list(it.0, 0));
            growing().for_each(|it| graph.prefetch_neighbours(it.0));
            done = group.end;
            for place in group {
                let ((slot, at), met) = (queue[place], queue.len());
                let vertex = graph.at(slot);
                each(first + at, slot, vertex);
                if unmet[at] > 0 {
                    let is_child = |&it: &Slot| it != vertex.parent && graph.at(it).parent == slot;
                    queue.extend(graph.neighbours(slot).filter(is_child).map(|it| (it, at)));
                    unmet[at] -= (queue.len() - met) as u32;
                }
            }
        }
    }
}
