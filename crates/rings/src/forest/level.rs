//! One tier of a forest: its graph, its trees, and what the next repair must see to.
//!
//! A tree's totals are always those of the vertices that name it, except between the two passes of a merge.

use std::cmp::Reverse;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::{Cells, Column, Scope};

use super::least::{LARGE, Smallest};
use super::tree::{Bounds, Totals, Tree};
use super::witness::{Tier, Witness};
use crate::change::mix;
use crate::fetch::{BURST, prefetch, push_if, upcoming};
use crate::graph::{Graph, SavedGraph, Vertex};

/// A tree with one in so many of all vertices is found sooner by a scan than by a walk.
const SCANNED_ONE_IN: usize = 16;
/// A queue keeps room for so many entries from one repair to the next.
const ROOM: usize = 1 << 16;

/// The totals of a vertex that stands for a tree. Its id is their smallest account.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Weight {
    sum: u64,
    accounts: u64,
}

impl Weight {
    pub fn new(Totals { sum, accounts, .. }: Totals) -> Self {
        Self { sum, accounts }
    }
}

#[derive(Clone)]
pub struct SavedLevel {
    tier: Tier,
    bounds: Bounds,
    graph: SavedGraph,
    trees: Column<Tree>,
    weights: Column<Weight>,
    stands_for: Column<u32>,
    work: Arc<Mutex<Work>>,
}

/// What is not saved. At a cut its queues are empty, and the rest follows from the columns.
#[derive(Default)]
pub struct Work {
    generation: Option<u64>,
    /// The change in the digest of the trees that are whole rings.
    pub digest: u64,
    /// How many times a repair has placed a vertex.
    pub placed: u64,
    /// How many vertices are in trees.
    pub in_trees: u32,
    /// Vertices whose parent has gone, vertices in no tree with the tree that they left, and links between trees.
    pub orphans: Vec<u32>,
    pub lost: Vec<(u32, u32)>,
    pub bridges: Vec<(u32, u32)>,
    /// Changes to the number of links between two trees, which the upper forest has yet to hear of.
    pub seams: Vec<(u32, u32, i32)>,
    /// The trees that have changed since the last repair, with their own totals then, and those of finished repairs.
    pub touching: Vec<(u32, Totals)>,
    pub touched: Vec<(u32, Totals)>,
    /// Those of `touching` that have a vertex in the upper forest.
    pub seamed: Vec<u32>,
    /// The vertices, shared now or before, that may have changed tree or sharing.
    pub moved: Vec<u32>,
    /// If it [has heirs](Level::has_heirs): the vertices that this repair has placed, each with the other tree that it was in.
    pub arrivals: Vec<(u32, u32)>,
    pub(super) free_trees: Vec<u32>,
    smallest: Smallest,
    /// The small trees that have lost their smallest id, and wait to be searched together.
    stale: Vec<u32>,
    members: Vec<u32>,
}

pub struct Level<'a> {
    pub tier: Tier,
    pub bounds: Bounds,
    pub graph: Graph<'a>,
    pub trees: Cells<'a, Tree>,
    /// Empty if the vertices are accounts, whose totals follow from their ids.
    pub weights: Cells<'a, Weight>,
    /// In an upper forest, the lower tree that each vertex stands for, or 0.
    pub stands_for: Cells<'a, u32>,
    pub work: MutexGuard<'a, Work>,
}

impl SavedLevel {
    pub fn new(scope: &Scope, name: &str, tier: Tier, bounds: Bounds) -> Self {
        Self {
            tier,
            bounds,
            graph: SavedGraph::new(scope, name),
            trees: scope.column(&format!("{name} trees")),
            weights: scope.column(&format!("{name} weights")),
            stands_for: scope.column(&format!("{name} lower trees")),
            work: Arc::default(),
        }
    }

    pub fn lock(&self) -> Level<'_> {
        let (mut work, graph) = (self.work.lock(), self.graph.lock());
        let (trees, weights) = (self.trees.lock(), self.weights.lock());
        let generation = Some(graph.generation() + trees.generation() + weights.generation());
        if work.generation != generation {
            let free = (1..trees.len() as u32).rev().filter(|&it| trees[it as usize].size == 0);
            let large =
                (0..).zip(trees.iter()).filter(|it| it.1.size > 0 && it.1.is(Tree::HAS_SMALLEST));
            let smallest = Smallest::of(large.map(|it| it.0), &graph);
            let (free_trees, in_trees) = (free.collect(), trees.iter().map(|it| it.size).sum());
            *work = Work { generation, in_trees, free_trees, smallest, ..Work::default() };
        }
        let stands_for = self.stands_for.lock();
        Level { tier: self.tier, bounds: self.bounds, graph, trees, weights, stands_for, work }
    }
}

impl Level<'_> {
    pub fn generation(&self) -> u64 {
        self.work.generation.expect("locking has set it")
    }

    /// Whether it is the lower tier of a forest above the shards, whose large trees [keep their numbers](super::heirs).
    #[inline]
    pub fn has_heirs(&self) -> bool {
        self.tier == Tier::Lower && !self.weights.is_empty()
    }

    pub fn whole_digest(&self) -> u64 {
        self.trees.iter().map(|it| it.digest(self.bounds.giant)).fold(0, u64::wrapping_add)
    }

    pub fn needs_repair(&self) -> bool {
        let Work { orphans, lost, bridges, seams, touching, .. } = &*self.work;
        orphans.len() + lost.len() + bridges.len() + seams.len() + touching.len() > 0
    }

    #[inline]
    pub fn tree(&self, tree: u32) -> &Tree {
        &self.trees[tree as usize]
    }

    /// Fetches what these vertices add to their trees, unless that follows from their ids.
    #[inline]
    pub fn prefetch_weights(&self, slots: impl Iterator<Item = u32>) {
        if !self.weights.is_empty() {
            slots.for_each(|it| prefetch(&self.weights, it as usize));
        }
    }

    #[inline]
    pub fn prefetch_tree(&self, tree: u32) {
        self.trees.prefetch_to_write(tree);
    }

    #[inline]
    pub fn prefetch_tree_of(&self, slot: u32) {
        self.prefetch_tree(self.graph.at(slot).tree);
    }

    pub fn push(&mut self, vertex: Vertex) -> u32 {
        if self.trees.is_empty() {
            self.trees.push(Tree::default());
        }
        let slot = self.graph.push(vertex);
        self.work.lost.extend(vertex.is_linked().then_some((slot, 0)));
        slot
    }

    /// Adds a vertex that stands for nothing yet.
    pub fn push_weighed(&mut self) -> u32 {
        let slot = self.push(Vertex::at_home(u64::MAX));
        while self.weights.len() <= slot as usize {
            self.weights.push(Weight::default());
            if self.tier == Tier::Upper {
                self.stands_for.push(0);
            }
        }
        slot
    }

    #[inline]
    pub fn totals_of(&self, slot: u32) -> Totals {
        let it = self.graph.at(slot);
        match self.weights.get(slot as usize) {
            Some(&Weight { sum, accounts }) => Totals { sum, least: it.id, accounts },
            None if it.home().is_some() => Totals::NONE,
            None => Totals { sum: mix(it.id), least: it.id, accounts: 1 },
        }
    }

    /// Adds to a link's sum, and returns what that was.
    #[inline]
    pub fn add(&mut self, a: u32, b: u32, delta: i64) -> i64 {
        let old = self.graph.add(a, b, delta);
        let (of_a, of_b, work) = (self.graph.at(a), self.graph.at(b), &mut *self.work);
        let is_seam = (of_a.tree != of_b.tree) & (of_a.tree != 0) & (of_b.tree != 0);
        if old <= 0 && old + delta > 0 {
            // One that was linked already is in a tree, or is listed.
            push_if(&mut work.lost, (of_a.tree == 0) & (of_a.degree() == 1), (a, 0));
            push_if(&mut work.lost, (of_b.tree == 0) & (of_b.degree() == 1), (b, 0));
            push_if(&mut work.bridges, is_seam, (a, b));
            push_if(&mut work.seams, is_seam, (of_a.tree, of_b.tree, 1));
        } else if old > 0 && old + delta <= 0 {
            push_if(&mut work.seams, is_seam, (of_a.tree, of_b.tree, -1));
            push_if(&mut work.orphans, (of_a.parent == b) | !of_a.is_linked(), a);
            push_if(&mut work.orphans, (of_b.parent == a) | !of_b.is_linked(), b);
        }
        old
    }

    /// Gives a vertex another id, home, ghosts or flags, and perhaps another weight.
    #[inline(always)]
    pub fn replace<W: Witness>(
        &mut self,
        slot: u32,
        new: Vertex,
        weight: Option<Weight>,
        witness: &mut W,
    ) {
        let old = *self.graph.at(slot);
        let weight = weight.filter(|it| *it != self.weights[slot as usize]);
        let is_other = new.differs_from(&old);
        if !is_other && weight.is_none() {
            return;
        }
        debug_assert_eq!(
            (old.tree, old.parent, old.degree()),
            (new.tree, new.parent, new.degree())
        );
        if W::SEES_CHANGES_IN_PLACE || self.tier == Tier::Upper {
            witness.slot(self.tier, slot, &old);
        }
        // A weight is not even read unless the totals may change.
        let may_change_totals =
            weight.is_some() || old.id != new.id || old.home().is_some() != new.home().is_some();
        let before = (old.tree != 0 && may_change_totals).then(|| self.totals_of(slot));
        if is_other {
            *self.graph.at_mut(slot) = new;
        }
        weight.inspect(|&it| *self.weights.at_mut(slot) = it);
        let has_moved = (old.is_shared() != new.is_shared()) | (old.home() != new.home());
        push_if(&mut self.work.moved, has_moved, slot);
        if old.tree == 0 {
            push_if(&mut self.work.lost, new.is_linked() & !old.is_linked(), (slot, 0));
            return;
        }
        if old.is_shared() != new.is_shared() {
            let tree = self.touch(old.tree, witness);
            tree.shared = tree.shared + u32::from(new.is_shared()) - u32::from(old.is_shared());
        }
        if let Some((before, after)) =
            before.map(|it| (it, self.totals_of(slot))).filter(|it| it.0 != it.1)
        {
            let tree = self.touch(old.tree, witness);
            tree.subtract(before);
            tree.add(after, false);
            if before.least != after.least {
                self.note_member(slot, old.tree);
            }
        }
        push_if(&mut self.work.orphans, !new.is_linked(), slot);
    }

    /// Lets a tree change, and lists it for the next repair.
    #[inline(always)]
    pub fn touch(&mut self, tree: u32, witness: &mut impl Witness) -> &mut Tree {
        let it = self.trees.at_mut(tree);
        if !it.is(Tree::TOUCHED) {
            witness.tree(self.tier, tree, it);
            it.flags |= Tree::TOUCHED;
            self.work.digest = self.work.digest.wrapping_sub(it.digest(self.bounds.giant));
            self.work.touching.push((tree, it.own_totals()));
            if it.upper != 0 {
                self.work.seamed.push(tree);
            }
        }
        it
    }

    pub fn new_tree(&mut self, root: u32, witness: &mut impl Witness) -> u32 {
        upcoming(&self.work.free_trees).iter().for_each(|&it| self.prefetch_tree(it));
        let tree = self.work.free_trees.pop().unwrap_or_else(|| self.trees.push(Tree::default()));
        let it = self.touch(tree, witness);
        assert_eq!(it.label, 0, "an empty tree has given up its label");
        let flags = Tree::TOUCHED | Tree::MAY_MERGE;
        *it = Tree { least: u64::MAX, root, flags, ..Tree::default() };
        tree
    }

    /// The tree that has taken this one in.
    #[inline]
    pub fn survivor(&self, mut tree: u32) -> u32 {
        while self.tree(tree).is(Tree::MERGED) {
            tree = self.tree(tree).root;
        }
        tree
    }

    #[inline]
    pub fn note_member(&mut self, slot: u32, tree: u32) {
        if self.tree(tree).is(Tree::HAS_SMALLEST) {
            self.work.smallest.note(tree, slot, &self.graph);
        }
    }

    #[inline]
    pub fn forget_smallest(&mut self, tree: u32) {
        if self.tree(tree).is(Tree::HAS_SMALLEST) {
            self.work.smallest.forget(tree);
        }
    }

    /// Frees a touched tree if it is empty, or else makes sure of its smallest id. Returns the cost.
    ///
    /// The search of a small tree waits for [`Self::search_small_trees`].
    #[inline]
    pub fn settle(&mut self, tree: u32) -> usize {
        let it = *self.tree(tree);
        if it.size == 0 {
            self.work.free_trees.push(tree);
            self.forget_smallest(tree);
        } else if it.is(Tree::HAS_SMALLEST) {
            if it.is(Tree::STALE) {
                let Some(least) = self.work.smallest.least(tree, &self.graph) else {
                    return self.search_least(tree);
                };
                self.trees.at_mut(tree).least = least;
            }
        } else if it.size >= if it.is(Tree::STALE) { LARGE / 16 } else { LARGE } {
            return self.search_least(tree);
        } else if it.is(Tree::STALE) {
            self.trees.at_mut(tree).least = u64::MAX;
            self.work.stale.push(tree);
            if self.work.stale.len() == BURST {
                self.search_small_trees();
            }
            return it.size as usize;
        }
        1
    }

    pub fn find_ids_ahead(&mut self) {
        self.work.smallest.fill(&self.graph, &self.trees);
    }

    pub fn search_small_trees(&mut self) {
        let mut members = std::mem::take(&mut self.work.members);
        self.walk_all(&self.work.stale, &mut members, |_| {});
        self.work.stale.clear();
        for it in members.drain(..).map(|it| self.graph.at(it)) {
            let tree = self.trees.at_mut(it.tree);
            tree.least = tree.least.min(it.least());
        }
        self.work.members = members;
    }

    /// Finds a large tree's smallest ids, and keeps them from now on.
    fn search_least(&mut self, tree: u32) -> usize {
        let (graph, size) = (&self.graph, self.tree(tree).size as usize);
        let mut ids = Vec::with_capacity(size);
        let mut note = |slot| ids.push(Reverse((graph.at(slot).least(), slot)));
        if size * SCANNED_ONE_IN < graph.vertices().len() {
            let members = &mut Vec::with_capacity(size + 1);
            self.walk_all(&[tree], members, |some| some.iter().copied().for_each(&mut note));
        } else {
            (0..).zip(graph.vertices()).filter(|it| it.1.tree == tree).for_each(|it| note(it.0));
        }
        let it = self.trees.at_mut(tree);
        it.least = ids.iter().map(|it| it.0.0).min().expect("the tree has vertices");
        it.flags |= Tree::HAS_SMALLEST;
        self.work.smallest.keep(tree, ids);
        size
    }

    /// Notes that two settled trees have changed numbers, of which only `b` can have been empty.
    pub fn renumber(&mut self, a: u32, b: u32) {
        self.work.smallest.swap(a, b);
        if self.tree(a).size == 0 {
            *self.work.free_trees.iter_mut().rfind(|it| **it == b).expect("it has been freed") = a;
        }
    }

    /// Counts the touched tree with this index in the digest again.
    pub fn release(&mut self, index: usize) -> Option<usize> {
        if index.is_multiple_of(BURST) {
            self.work
                .touching
                .iter()
                .skip(index)
                .take(BURST)
                .for_each(|it| self.prefetch_tree(it.0));
        }
        let it = self.trees.at_mut(self.work.touching.get(index)?.0);
        it.flags &= Tree::MERGED | Tree::HAS_SMALLEST;
        self.work.digest = self.work.digest.wrapping_add(it.digest(self.bounds.giant));
        Some(1)
    }

    /// Ends a repair, whose touched trees have all been released.
    pub fn finish(&mut self) {
        let work = &mut *self.work;
        if work.touched.is_empty() {
            std::mem::swap(&mut work.touched, &mut work.touching);
        }
        work.touched.append(&mut work.touching);
        work.seamed.clear();
        work.seams.clear();
        work.seams.shrink_to(ROOM);
        work.orphans.shrink_to(ROOM);
        work.lost.shrink_to(ROOM);
        work.bridges.shrink_to(ROOM);
    }

    /// Adds a tree's vertices to `members`, each after its parent.
    pub fn walk(&self, tree: u32, members: &mut Vec<u32>) {
        self.walk_all(&[tree], members, |_| {});
    }

    /// Adds some trees' vertices to `members`, and shows them to `each` a few at a time, while they are in the cache.
    /// Most trees are too small to fetch ahead in, so all are walked together.
    #[inline]
    pub fn walk_all(&self, trees: &[u32], members: &mut Vec<u32>, mut each: impl FnMut(&[u32])) {
        let (graph, mut done, mut end) = (&self.graph, members.len(), members.len());
        let mut trees = trees.iter().map(|&it| self.tree(it));
        loop {
            while members.len() < done + BURST
                && let Some(tree) = trees.next()
            {
                push_if(members, tree.size > 0, tree.root);
                end += tree.size as usize;
            }
            let group = done..members.len().min(done + BURST);
            if group.is_empty() {
                return;
            } else if members.len() < end {
                graph.prefetch_around(members[group.clone()].iter().copied());
            } else {
                members[group.clone()].iter().for_each(|&it| graph.prefetch_vertex(it));
            }
            for at in group.clone() {
                let slot = members[at];
                let list = if members.len() < end { graph.list(slot) } else { break };
                list.iter().for_each(|&it| push_if(members, graph.at(it).parent == slot, it));
            }
            done = group.end;
            each(&members[group]);
        }
    }
}
