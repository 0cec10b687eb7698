//! Finds a tree's smallest id again, once that account has left it.
//!
//! That takes a pass over the tree. A large tree keeps its smallest ids from that pass, so many must leave before the
//! next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem::take;

use super::Forest;

/// A tree keeps one in so many of its ids, if that is at least [`FEWEST`].
const ONE_IN: usize = 32;
const FEWEST: usize = 4;
/// A tree with one in so many of all vertices is found sooner by a scan than by a walk.
const SCANNED_ONE_IN: usize = 16;

/// Each of a tree's vertices whose id is at most `bound`, after that id. Some entries may be out of date.
pub(super) struct Smallest {
    bound: u64,
    heap: BinaryHeap<Reverse<(u64, u32)>>,
    /// With more entries than this it is dropped.
    room: usize,
}

impl Forest {
    /// Call it when a vertex joins a tree, or may have another id.
    pub(super) fn note_member(&mut self, number: u32, tree: u32) {
        if self.trees[tree as usize].has_smallest {
            let (id, it) = (self.graph.at(number).id, self.smallest.get_mut(&tree));
            let it = it.expect("the tree says that it has them");
            it.heap.extend((id <= it.bound).then_some(Reverse((id, number))));
            if it.heap.len() > it.room {
                self.forget_smallest(tree);
            }
        }
    }

    pub(super) fn forget_smallest(&mut self, tree: u32) {
        if take(&mut self.trees[tree as usize].has_smallest) {
            self.smallest.remove(&tree);
        }
    }

    pub(super) fn find_least(&mut self, tree: u32) -> u64 {
        if let Some(it) = self.smallest.get_mut(&tree) {
            while let Some(&Reverse((id, number))) = it.heap.peek() {
                if (self.graph.at(number).tree, self.graph.at(number).id) == (tree, id) {
                    return id;
                }
                it.heap.pop();
            }
            self.forget_smallest(tree);
        }
        let (mut members, size) = (take(&mut self.queue), self.trees[tree as usize].size as usize);
        if size * SCANNED_ONE_IN < self.graph.vertices.len() {
            self.walk(tree, &mut members);
        } else {
            members.extend(
                (0..).zip(&self.graph.vertices).filter(|it| it.1.tree == tree).map(|it| it.0),
            );
        }
        let ids = members.iter().map(|&it| (self.graph.at(it).id, it));
        let least = ids.clone().min().expect("the tree has vertices").0;
        if let kept @ FEWEST.. = size / ONE_IN {
            let mut ids = Vec::from_iter(ids);
            let bound = ids.select_nth_unstable(kept).1.0;
            let heap =
                BinaryHeap::from_iter(ids.into_iter().filter(|it| it.0 <= bound).map(Reverse));
            self.smallest.insert(tree, Smallest { bound, room: 4 * heap.len(), heap });
            self.trees[tree as usize].has_smallest = true;
        }
        members.clear();
        self.queue = members;
        least
    }
}
