//! Finds a tree's smallest id again, once that account has left it.
//!
//! A pass over a large tree would hold up the epoch. So such a tree keeps its smallest ids as its vertices come and go,
//! and needs a pass only if all of those leave. A huge tree does not wait for that: once few are left, it finds more by a
//! scan that is spread over several epochs. They are not saved.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::tree::Tree;
use crate::graph::Graph;

/// A tree keeps its smallest ids from when it has so many vertices, or from its first pass if it has a sixteenth.
pub const LARGE: u32 = if cfg!(test) { 32 } else { 2048 };
/// At first it keeps so many. Once they have all left, it keeps one in [`ONE_IN`] of its ids.
const FEW: usize = if cfg!(test) { 2 } else { 64 };
const ONE_IN: usize = 32;
/// A tree of so many vertices finds more ids when it has fewer than [`LOW`] left, in so many [`PARTS`].
const HUGE: u32 = if cfg!(test) { 2 } else { 1 << 15 };
const LOW: usize = if cfg!(test) { 2 } else { 16 };
const PARTS: u32 = if cfg!(test) { 3 } else { 16 };

/// Each of a tree's vertices whose id is below `sure`, after that id. Some entries may be out of date.
struct Heap {
    sure: u64,
    /// A vertex that joins is noted if its id is below this. It is `sure`, unless the heap `is_filling`.
    bound: u64,
    is_filling: bool,
    entries: BinaryHeap<Reverse<(u64, u32)>>,
    /// How many are left after pruning, which is due at four times that.
    kept: usize,
}

impl Heap {
    fn new(kept: usize) -> Self {
        Self {
            sure: u64::MAX,
            bound: u64::MAX,
            is_filling: false,
            entries: BinaryHeap::new(),
            kept,
        }
    }

    fn keep_smallest(&mut self, mut entries: Vec<Reverse<(u64, u32)>>) {
        if entries.len() > self.kept {
            self.bound = entries.select_nth_unstable_by_key(self.kept, |it| it.0).1.0.0;
            self.sure = self.sure.min(self.bound);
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
pub struct Smallest {
    heaps: HashMap<u32, Heap, FixedState>,
    /// The slot that the scan for the heaps that are filling has reached.
    scanned: u32,
}

impl Smallest {
    /// Those of these trees, by one scan.
    pub fn of(trees: impl Iterator<Item = u32>, graph: &Graph) -> Self {
        let mut all = Self { heaps: trees.map(|it| (it, Heap::new(FEW))).collect(), scanned: 0 };
        let has_any = fixedbitset::FixedBitSet::from_iter(all.heaps.keys().map(|&it| it as usize));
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
        let (heap, id) =
            (self.heaps.get_mut(&tree).expect("it keeps its ids"), graph.at(slot).least());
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
        let heaps = [a, b].map(|it| self.heaps.remove(&it));
        self.heaps
            .extend([b, a].into_iter().zip(heaps).filter_map(|(tree, heap)| Some((tree, heap?))));
    }

    pub fn forget(&mut self, tree: u32) {
        self.heaps.remove(&tree);
    }

    /// The tree's smallest id, if that is among those kept.
    pub fn least(&mut self, tree: u32, graph: &Graph) -> Option<u64> {
        let heap = self.heaps.get_mut(&tree)?;
        while let Some(&Reverse(entry)) = heap.entries.peek() {
            if is_member(graph, tree, entry) {
                return Some(entry.0).filter(|&it| it <= heap.sure);
            }
            heap.entries.pop();
        }
        // With no bound it has had every id, so only ghosts are left.
        (heap.sure == u64::MAX).then_some(u64::MAX)
    }

    /// Scans one more part of the graph for the huge trees that are running out of ids. No repair may be under way.
    pub fn fill(&mut self, graph: &Graph, trees: &[Tree]) {
        let may_begin = self.scanned == 0;
        let mut filling = fixedbitset::FixedBitSet::new();
        for (&tree, heap) in &mut self.heaps {
            let size = || trees[tree as usize].size;
            let left = heap.entries.iter().filter(|it| is_member(graph, tree, it.0));
            if may_begin && heap.sure < u64::MAX && size() >= HUGE && left.take(LOW).count() < LOW {
                (heap.bound, heap.is_filling) = (u64::MAX, true);
                heap.kept = heap.kept.max(size() as usize / (8 * ONE_IN));
            }
            if heap.is_filling {
                filling.grow_and_insert(tree as usize);
            }
        }
        let end = graph.len().min(self.scanned.saturating_add(graph.len().div_ceil(PARTS)));
        let slots = std::mem::take(&mut self.scanned)..end;
        if filling.is_empty() {
            return;
        }
        for slot in slots.filter(|&it| filling.contains(graph.at(it).tree as usize)) {
            self.note(graph.at(slot).tree, slot, graph);
        }
        if end < graph.len() {
            self.scanned = end;
        } else {
            self.heaps.values_mut().for_each(|it| (it.sure, it.is_filling) = (it.bound, false));
        }
    }

    /// Keeps the smallest of these ids of a tree's vertices, each with its slot.
    pub fn keep(&mut self, tree: u32, ids: Vec<Reverse<(u64, u32)>>) {
        let have_all_left = self.heaps.contains_key(&tree);
        let mut heap = Heap::new(if have_all_left { FEW.max(ids.len() / ONE_IN) } else { FEW });
        heap.keep_smallest(ids);
        self.heaps.insert(tree, heap);
    }
}
