//! Gives a large tree another root when its own is left with little of it. The rest would else be cut off and placed
//! again, vertex by vertex, and get another number. No answer depends on this.
//!
//! An orphan can be a root as it is, since ranks rise below it. The old root becomes an orphan that finds no parent.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::level::Level;
use super::witness::Witness;
use crate::fetch::{BURST, push_if};
use crate::graph::Graph;

/// A piece of a tree is large from so many vertices, or from as many as make a tree heavy.
const LARGE: u32 = if cfg!(test) { 4 } else { 1024 };
/// So many of a tree's orphans are tried, from the lowest rank up.
const TRIED: usize = 4;

#[derive(Default)]
pub struct Roots {
    /// By large tree, the orphans to try, each after its rank.
    orphans: BTreeMap<u32, SmallVec<[(u32, u32); TRIED + 1]>>,
    members: Vec<u32>,
}

fn large(level: &Level) -> usize {
    level.bounds.heavy().clamp(2, LARGE) as usize
}

impl Roots {
    /// Looks at the burst of orphans with this number. Returns the cost, or `None` if they have ended.
    pub fn note(&mut self, level: &Level, burst: usize) -> Option<usize> {
        let (graph, slots) = (&level.graph, level.work.orphans.chunks(BURST).nth(burst)?);
        slots.iter().for_each(|&it| graph.prefetch_vertex(it));
        slots.iter().for_each(|&it| level.prefetch_tree_of(it));
        for (slot, it) in slots.iter().map(|&it| (it, graph.at(it))) {
            let is_in_large = level.tree(it.tree).size as usize > large(level);
            if is_in_large & (it.parent != 0) & (it.degree() > 0) {
                let tried = self.orphans.entry(it.tree).or_default();
                if let Err(at @ ..TRIED) = tried.binary_search(&(it.rank, slot)) {
                    tried.insert(at, (it.rank, slot));
                    tried.truncate(TRIED);
                }
            }
        }
        Some(slots.len())
    }

    /// Sees to one more of the trees. Returns the cost, or `None` if they have ended.
    pub fn choose(&mut self, level: &mut Level, witness: &mut impl Witness) -> Option<usize> {
        let ((tree, orphans), mut cost) = (self.orphans.pop_first()?, 0);
        let mut is_large = |top| {
            let size = size_of_piece(&level.graph, top, large(level), &mut self.members);
            cost += size;
            size >= large(level)
        };
        let (old, new) = (level.tree(tree).root, orphans.iter().find(|it| is_large(it.1)));
        if let Some(&(_, new)) = new.filter(|_| !is_large(old)) {
            level.touch(tree, witness).root = new;
            level.graph.at_mut(new).parent = 0;
            level.graph.at_mut(old).parent = old;
            level.work.orphans.push(old);
        }
        Some(cost)
    }
}

/// How many vertices hang from `top` by live links, counting it, until there are `enough`.
fn size_of_piece(graph: &Graph, top: u32, enough: usize, members: &mut Vec<u32>) -> usize {
    members.clear();
    members.push(top);
    let mut done = 0;
    while done < members.len() {
        let group = done..members.len().min(done + BURST);
        graph.prefetch_around(members[group.clone()].iter().copied());
        done = group.end;
        for at in group {
            let slot = members[at];
            for &far in graph.list(slot) {
                push_if(members, graph.at(far).parent == slot, far);
                if members.len() >= enough {
                    return enough;
                }
            }
        }
    }
    members.len()
}
