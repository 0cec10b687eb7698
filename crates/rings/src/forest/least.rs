//! Finds a tree's smallest id again, once that account has left it.
//!
//! That takes a pass over the tree. A large tree keeps its smallest ids from that pass, so many must leave before the
//! next. They are not saved.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::graph::Graph;

/// A tree keeps one in so many of its ids, if that is at least [`FEWEST`].
const ONE_IN: usize = 32;
const FEWEST: usize = 4;

/// Each of a tree's vertices whose id is at most `bound`, after that id. Some entries may be out of date.
struct Heap {
    bound: u64,
    entries: BinaryHeap<Reverse<(u64, u32)>>,
    /// With more entries than this it is dropped.
    room: usize,
}

#[derive(Default)]
pub struct Smallest(HashMap<u32, Heap, FixedState>);

impl Smallest {
    /// Call it when a vertex joins a tree, or has another id.
    pub fn note(&mut self, tree: u32, slot: u32, id: u64) {
        let Some(heap) = self.0.get_mut(&tree).filter(|it| id <= it.bound) else { return };
        heap.entries.push(Reverse((id, slot)));
        if heap.entries.len() > heap.room {
            self.forget(tree);
        }
    }

    pub fn forget(&mut self, tree: u32) {
        self.0.remove(&tree);
    }

    /// The tree's smallest id, if that is among those kept.
    pub fn least(&mut self, tree: u32, graph: &Graph) -> Option<u64> {
        let entries = &mut self.0.get_mut(&tree)?.entries;
        while let Some(&Reverse((id, slot))) = entries.peek() {
            if (graph.at(slot).tree, graph.at(slot).least()) == (tree, id) {
                return Some(id);
            }
            entries.pop();
        }
        self.forget(tree);
        None
    }

    /// Keeps the smallest ids of a tree with these members, unless it has few. Returns whether it did.
    pub fn keep(&mut self, tree: u32, members: &[u32], graph: &Graph) -> bool {
        let kept = members.len() / ONE_IN;
        if kept >= FEWEST {
            let mut ids = Vec::from_iter(members.iter().map(|&it| (graph.at(it).least(), it)));
            let bound = ids.select_nth_unstable(kept).1.0;
            let entries = ids.iter().filter(|it| it.0 <= bound).copied().map(Reverse);
            let entries = BinaryHeap::from_iter(entries);
            self.0.insert(tree, Heap { bound, room: 4 * entries.len(), entries });
        }
        kept >= FEWEST
    }
}
