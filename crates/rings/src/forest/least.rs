//! Finds a tree's smallest id again, once that account has left it.
//!
//! A pass over a large tree would hold up the epoch. So such a tree keeps its smallest ids as its vertices come and go,
//! and needs a pass only if all of those leave. They are not saved.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::graph::Graph;

/// A tree keeps its smallest ids from when it has so many vertices, or from its first pass if it has a sixteenth.
pub const LARGE: u32 = if cfg!(test) { 32 } else { 2048 };
/// At first it keeps so many. Once they have all left, it keeps one in [`ONE_IN`] of its ids.
const FEW: usize = if cfg!(test) { 2 } else { 64 };
const ONE_IN: usize = 32;

/// Each of a tree's vertices whose id is below `bound`, after that id. Some entries may be out of date.
struct Heap {
    bound: u64,
    entries: BinaryHeap<Reverse<(u64, u32)>>,
    /// How many are left after pruning, which is due at four times that.
    kept: usize,
}

impl Heap {
    fn new(kept: usize) -> Self {
        Self { bound: u64::MAX, entries: BinaryHeap::new(), kept }
    }

    fn keep_smallest(&mut self, mut entries: Vec<Reverse<(u64, u32)>>) {
        if entries.len() > self.kept {
            self.bound = entries.select_nth_unstable_by_key(self.kept, |it| it.0).1.0.0;
            entries.truncate(self.kept + 1);
        }
        entries.shrink_to(4 * self.kept + 1);
        self.entries = entries.into();
    }
}

fn is_member(graph: &Graph, tree: u32, (id, slot): (u64, u32)) -> bool {
    (graph.at(slot).tree, graph.at(slot).least()) == (tree, id)
}

#[derive(Default)]
pub struct Smallest(HashMap<u32, Heap, FixedState>);

impl Smallest {
    /// Those of these trees, by one scan.
    pub fn of(trees: impl Iterator<Item = u32>, graph: &Graph) -> Self {
        let mut all = Self(trees.map(|it| (it, Heap::new(FEW))).collect());
        let has_any = fixedbitset::FixedBitSet::from_iter(all.0.keys().map(|&it| it as usize));
        for (slot, it) in (0..).zip(graph.vertices()) {
            if has_any.contains(it.tree as usize) {
                all.note(it.tree, slot, graph);
            }
        }
        all
    }

    /// Call it when a vertex has joined a tree that keeps its ids, or has another id.
    #[inline]
    pub fn note(&mut self, tree: u32, slot: u32, graph: &Graph) {
        let (heap, id) = (self.0.get_mut(&tree).expect("it keeps its ids"), graph.at(slot).least());
        if id >= heap.bound {
            return;
        }
        heap.entries.push(Reverse((id, slot)));
        if heap.entries.len() > 4 * heap.kept {
            let mut entries = std::mem::take(&mut heap.entries).into_vec();
            entries.sort_unstable();
            entries.dedup();
            entries.retain(|it| is_member(graph, tree, it.0));
            heap.keep_smallest(entries);
        }
    }

    pub fn swap(&mut self, a: u32, b: u32) {
        let heaps = [a, b].map(|it| self.0.remove(&it));
        self.0.extend([b, a].into_iter().zip(heaps).filter_map(|(tree, heap)| Some((tree, heap?))));
    }

    pub fn forget(&mut self, tree: u32) {
        self.0.remove(&tree);
    }

    /// The tree's smallest id, if that is among those kept.
    pub fn least(&mut self, tree: u32, graph: &Graph) -> Option<u64> {
        let heap = self.0.get_mut(&tree)?;
        while let Some(&Reverse(entry)) = heap.entries.peek() {
            if is_member(graph, tree, entry) {
                return Some(entry.0);
            }
            heap.entries.pop();
        }
        // With no bound it has had every id, so only ghosts are left.
        (heap.bound == u64::MAX).then_some(u64::MAX)
    }

    /// Keeps the smallest of these ids of a tree's vertices, each with its slot.
    pub fn keep(&mut self, tree: u32, ids: Vec<Reverse<(u64, u32)>>) {
        let have_all_left = self.0.contains_key(&tree);
        let mut heap = Heap::new(if have_all_left { FEW.max(ids.len() / ONE_IN) } else { FEW });
        heap.keep_smallest(ids);
        self.0.insert(tree, heap);
    }
}
