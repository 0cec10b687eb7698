//! Lists a shard's trees and their accounts, between one epoch's verdicts and the next epoch.

use fixedbitset::FixedBitSet;

use crate::forest::Tier;
use crate::ids::Slot;
use crate::shard::Shard;
use crate::top::Verdict;

/// So many slots ahead are fetched.
const AHEAD: usize = 16;

/// Each tree of either tier whose own totals count in a giant, after its alias, if that `is_wanted`. It reads every
/// port.
pub fn trees_in_giants(
    shard: &Shard,
    is_wanted: impl Fn(u32) -> bool,
) -> impl Iterator<Item = (u32, (Tier, u32))> {
    (0..shard.ports()).filter_map(move |port| {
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
