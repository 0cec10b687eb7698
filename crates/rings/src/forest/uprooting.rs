//! Empties all of a tier's trees in one pass, when a repair would cut off nearly every vertex anyway.
//!
//! To follow each cut down its subtree, and to ask each lost vertex whether it can go back, costs more than placing it
//! does. The trees are planted again from their old roots, the largest first, so that those keep their numbers.

use super::level::Level;
use super::tree::Tree;
use super::witness::Witness;
use crate::change::mix;
use crate::graph::Graph;

/// So many vertices are followed towards their roots, for at most so many steps.
const SAMPLE: usize = 32;
const STEPS: usize = 256;

/// Whether a repair would cut off three vertices in four, going by a sample.
pub fn is_shattered(level: &Level) -> bool {
    let graph = &level.graph;
    let draws =
        (0..16 * SAMPLE as u64).map(|it| mix(it ^ level.work.placed) % u64::from(graph.len()));
    let sample = draws.map(|it| it as u32).filter(|&it| graph.at(it).tree != 0).take(SAMPLE);
    level.work.in_trees > 0 && sample.filter(|&it| is_cut_off(graph, it)).count() >= SAMPLE * 3 / 4
}

fn is_cut_off(graph: &Graph, mut slot: u32) -> bool {
    for _ in 0..STEPS {
        let it = graph.at(slot);
        let is_lower = |&far: &u32| graph.at(far).tree == it.tree && graph.at(far).rank < it.rank;
        slot = match it.parent {
            0 => return false,
            parent if graph.has_link(slot, parent) => parent,
            _ => match graph.neighbours(slot).take(STEPS).find(is_lower) {
                Some(other) => other,
                None => return true,
            },
        };
    }
    false
}

/// Replaces all that waits for the next repair by the loss of every seam.
pub fn forget_links(lower: &mut Level, upper: &Level) {
    let work = &mut *lower.work;
    (work.orphans, work.lost, work.bridges, work.seams) = Default::default();
    for slot in 1..upper.graph.len() {
        for (far, sum) in upper.graph.ends(slot).filter(|it| slot < it.0) {
            let [a, b] = [slot, far].map(|it| upper.stands_for[it as usize]);
            work.seams.push((a, b, -i32::try_from(sum).expect("seams fit in 31 bits")));
        }
    }
}

/// Empties a tree, and adds it to `old` with its size. Returns the cost, or `None` if the trees have ended.
pub fn empty_tree(
    level: &mut Level,
    tree: u32,
    old: &mut Vec<(u32, u32)>,
    witness: &mut impl Witness,
) -> Option<usize> {
    if let size @ 1.. = level.trees.get(tree as usize)?.size {
        level.forget_smallest(tree);
        let it = level.touch(tree, witness);
        let (label, upper, root, flags) =
            (it.label, it.upper, it.root, Tree::TOUCHED | Tree::MAY_MERGE);
        *it = Tree { least: u64::MAX, label, upper, root, flags, ..Tree::default() };
        level.work.in_trees -= size;
        old.push((tree, size));
    }
    Some(1)
}
