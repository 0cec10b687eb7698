//! A spanning forest of one rank's graph, with each tree's totals. Both levels of the design use it.
//!
//! Links change at once, and [`Forest::repair`] mends the trees for a whole batch. Each of its steps works through
//! a queue, so that it can prefetch. A repair costs the subtrees that were cut off and the smaller sides of merges,
//! and so at worst a few passes over the graph.

mod least;
mod seams;

use std::mem::take;

use foldhash::HashMap;

use self::least::Smallest;
pub use self::seams::Bounds;
use self::seams::Upper;
use crate::graph::{Graph, Vertex};
use crate::memory::prefetch;
use crate::table::mix;

/// A vertex of this degree takes a rank this far above its parent's, so that other neighbours can replace that parent.
const BUSY: u32 = 16;

#[derive(Clone, Copy, Default)]
pub struct Tree {
    /// The wrapping sum of its vertices' weights, and their smallest id.
    pub sum: u64,
    pub least: u64,
    pub size: u32,
    /// How many of its vertices are shared. A tree with any is *open*, and the others are whole rings.
    pub shared: u32,
    /// Its vertex at the top level, while it is open.
    pub label: u32,
    /// Its vertex in the upper forest, while it has seams. Its totals then count there.
    upper: u32,
    /// The links of the vertices that this repair has placed in it, which may bring in as many more.
    promised: u32,
    /// Its root, or if it `is_merged`, the tree that takes it in.
    root: u32,
    is_merged: bool,
    is_touched: bool,
    has_smallest: bool,
    /// Whether this repair may merge it though it is not small, since it is new or a sweep has chosen it.
    may_merge: bool,
    /// Whether `least` has left, and so is only a lower bound.
    is_stale: bool,
}

impl Tree {
    fn digest(&self) -> u64 {
        let term = self.sum.wrapping_sub(mix(self.least)).wrapping_mul(mix(self.least) | 1);
        if self.size > 0 && self.shared == 0 && self.upper == 0 { term } else { 0 }
    }

    /// The sum and the smallest id that count under its own label.
    pub fn totals(&self) -> (u64, u64) {
        if self.upper == 0 { (self.sum, self.least) } else { (0, u64::MAX) }
    }

    fn offer(&mut self, least: u64, is_stale: bool) {
        (self.least, self.is_stale) = (self.least, self.is_stale).min((least, is_stale));
    }
}

/// What trees spread over.
#[derive(Clone, Copy, PartialEq)]
enum Flood {
    /// The vertices that each has just lost. These come first, since a ghost that changes tree costs a message.
    Back,
    Lost,
    Merged,
}

pub struct Forest {
    pub graph: Graph,
    pub trees: Vec<Tree>,
    /// The digest of the trees that are whole rings, as of the last repair.
    digest: u64,
    bounds: Bounds,
    pub upper: Option<Box<Upper>>,
    /// Changes to the number of links between two trees, which the upper forest has yet to hear of.
    seams: Vec<(u32, u32, i32)>,
    /// The vertices' weights at the top level. A shard has none, since its weights follow from the ids.
    pub weights: Vec<u64>,
    /// For the caller to drain: the trees that have changed, with their old sums and smallest ids, and the shared
    /// vertices that may have changed tree.
    pub touched: Vec<(u32, (u64, u64))>,
    pub moved: Vec<u32>,
    /// How many times a repair has placed a vertex.
    placed: u64,
    smallest: HashMap<u32, Smallest>,
    free_trees: Vec<u32>,
    /// Vertices whose parent has gone, vertices in no tree with the tree that they left, and links between trees.
    orphans: Vec<u32>,
    lost: Vec<(u32, u32)>,
    bridges: Vec<(u32, u32)>,
    queue: Vec<u32>,
}

impl Forest {
    pub fn new(bounds: Bounds) -> Self {
        let mut graph = Graph::default();
        graph.vertices.push(Vertex::default());
        let (digest, weights, touched, moved, placed) = Default::default();
        let (smallest, free_trees, orphans, lost, bridges, queue) = Default::default();
        let trees = vec![Tree::default()];
        Self {
            graph,
            trees,
            digest,
            bounds,
            upper: (bounds.small < u32::MAX).then(|| Box::new(Upper::new())),
            seams: Vec::new(),
            weights,
            touched,
            moved,
            placed,
            smallest,
            free_trees,
            orphans,
            lost,
            bridges,
            queue,
        }
    }

    pub fn digest(&self) -> u64 {
        self.digest.wrapping_add(self.upper.as_ref().map_or(0, |it| it.forest.digest))
    }

    pub fn placed(&self) -> u64 {
        self.placed + self.upper.as_ref().map_or(0, |it| it.forest.placed)
    }

    pub fn bytes(&self) -> usize {
        let upper = self.upper.as_ref().map_or(0, |it| it.forest.bytes());
        self.graph.bytes() + size_of_val(&self.trees[..]) + 8 * self.weights.len() + upper
    }

    /// Frees what a load has left behind, and makes room to grow.
    pub fn fit(&mut self) {
        (self.orphans, self.lost, self.bridges, self.queue) = Default::default();
        (self.touched, self.moved, self.seams) = Default::default();
        self.graph.reserve();
        self.trees.reserve(self.trees.len());
    }

    pub fn prefetch_vertex(&self, number: u32) {
        self.graph.prefetch_vertex(number);
        if !self.weights.is_empty() {
            prefetch(&self.weights, number as usize);
        }
    }

    pub fn prefetch_tree(&self, number: u32) {
        let tree = &self.trees[self.graph.at(number).tree as usize..];
        prefetch(tree, 0);
        prefetch(tree, 1);
    }

    /// Changes a link's sum from `old` to `new`, neither of which is negative.
    pub fn set_sum(&mut self, a: u32, b: u32, old: i64, new: i64) {
        let was_linked = [a, b].map(|it| self.graph.at(it).is_linked());
        self.graph.set_sum(a, b, old, new);
        let trees = [a, b].map(|it| self.graph.at(it).tree);
        let is_seam = trees[0] != trees[1] && !trees.contains(&0);
        if old == 0 && new > 0 {
            self.note_link(a, was_linked[0]);
            self.note_link(b, was_linked[1]);
            if is_seam {
                self.bridges.push((a, b));
                self.seams.push((trees[0], trees[1], 1));
            }
        } else if old > 0 && new == 0 {
            self.seams.extend(is_seam.then_some((trees[0], trees[1], -1)));
            for (near, far) in [(a, b), (b, a)] {
                if self.graph.at(near).parent == far || !self.graph.at(near).is_linked() {
                    self.orphans.push(near);
                }
            }
        }
    }

    fn note_link(&mut self, number: u32, was_linked: bool) {
        if !was_linked && self.graph.at(number).tree == 0 {
            self.lost.push((number, 0));
        }
    }

    /// Lets `change` alter a vertex's id, weight, ghosts or sharing.
    pub fn update(&mut self, number: u32, change: impl FnOnce(&mut Self)) {
        let old = *self.graph.at(number);
        if old.tree != 0 {
            self.count(number, old.tree, -1);
        }
        change(self);
        let new = *self.graph.at(number);
        if old.tree != 0 {
            self.count(number, old.tree, 1);
            if new.id != old.id {
                self.note_member(number, old.tree);
            }
            self.orphans.extend((!new.is_linked()).then_some(number));
        } else if new.is_linked() {
            self.note_link(number, old.is_linked());
        }
    }

    fn touch(&mut self, tree: u32) -> &mut Tree {
        let it = &mut self.trees[tree as usize];
        if !std::mem::replace(&mut it.is_touched, true) {
            self.digest = self.digest.wrapping_sub(it.digest());
            self.touched.push((tree, it.totals()));
        }
        it
    }

    /// Adds a vertex to a tree's totals, or takes it away. Every copy of an account counts, so its home makes up for
    /// its ghosts.
    fn count(&mut self, number: u32, tree: u32, sign: i32) {
        let vertex = *self.graph.at(number);
        let of_account = || mix(vertex.id).wrapping_mul((1 - i64::from(vertex.ghosts)) as u64);
        let weight = self.weights.get(number as usize).copied().unwrap_or_else(of_account);
        let it = self.touch(tree);
        it.sum = it.sum.wrapping_add(weight.wrapping_mul(sign as u64));
        it.size = it.size.wrapping_add_signed(sign);
        it.shared = it.shared.wrapping_add_signed(sign * i32::from(vertex.is(Vertex::SHARED)));
        if sign > 0 {
            it.offer(vertex.id, false);
        } else {
            it.is_stale |= it.least == vertex.id;
        }
    }

    /// Makes the trees span the graph again. The caller must drain `touched` before it changes anything more.
    pub fn repair(&mut self) {
        self.cut_off();
        self.reattach();
        self.merge();
        for at in 0..self.touched.len() {
            let tree = self.touched[at].0;
            if self.trees[tree as usize].size == 0 {
                self.free_trees.push(tree);
                self.forget_smallest(tree);
            } else if self.trees[tree as usize].is_stale {
                self.trees[tree as usize].least = self.find_least(tree);
            }
        }
        self.lift();
        for &(tree, ..) in &self.touched {
            let it = &mut self.trees[tree as usize];
            (it.is_touched, it.is_stale, it.may_merge, it.promised) = (false, false, false, 0);
            self.digest = self.digest.wrapping_add(it.digest());
        }
    }

    /// Each orphan takes a parent of lower rank in its tree, or is lost and orphans its children.
    fn cut_off(&mut self) {
        let (mut orphans, mut done) = (take(&mut self.orphans), 0);
        while let Some(&number) = orphans.get(done) {
            done += 1;
            orphans.get(done + 16).inspect(|&&it| self.prefetch_vertex(it));
            orphans.get(done + 10).inspect(|&&it| self.graph.prefetch_list(it, 0));
            if let Some(&it) = orphans.get(done + 5) {
                self.graph.prefetch_neighbours(it);
                self.prefetch_tree(it);
            }
            let (graph, it) = (&self.graph, *self.graph.at(number));
            if it.tree == 0 || it.parent == 0 && it.is_linked() {
                continue;
            }
            let (list, before) = (graph.list(number), orphans.len());
            let parent = list.iter().enumerate().find(|&(at, &far)| {
                list.get(at + 16).inspect(|&&it| graph.prefetch_vertex(it));
                orphans.extend((graph.at(far).parent == number).then_some(far));
                graph.at(far).tree == it.tree && graph.at(far).rank < it.rank
            });
            if let Some((_, &parent)) = parent {
                orphans.truncate(before);
                self.graph.at_mut(number).parent = parent;
            } else {
                let others = graph.neighbours(number).map(|far| graph.at(far).tree);
                let others = others.filter(|&other| other != 0 && other != it.tree);
                self.seams.extend(others.map(|other| (it.tree, other, -1)));
                self.count(number, it.tree, -1);
                let lost = self.graph.at_mut(number);
                (lost.tree, lost.parent, lost.rank) = (0, 0, it.tree);
                self.lost.push((number, it.tree));
                self.moved.extend(it.is(Vertex::SHARED).then_some(number));
            }
        }
        orphans.clear();
        self.orphans = orphans;
    }

    /// Lost vertices join a neighbour's tree, or else start new ones, from the busiest first.
    fn reattach(&mut self) {
        let mut lost = take(&mut self.lost);
        let left_a_heavy_tree =
            |it: &&(u32, u32)| self.trees[it.1 as usize].size >= self.bounds.heavy();
        self.join_neighbours(
            &Vec::from_iter(lost.iter().filter(left_a_heavy_tree).copied()),
            Flood::Back,
        );
        self.join_neighbours(&lost, Flood::Lost);
        lost.retain(|it| self.graph.at(it.0).tree == 0 && self.graph.at(it.0).is_linked());
        let degree = |number| self.graph.at(number).degree();
        let mut busy = Vec::from_iter(lost.iter().map(|it| it.0).filter(|&it| degree(it) >= BUSY));
        busy.sort_by_key(|&it| !degree(it));
        for root in busy.into_iter().chain(lost.drain(..).map(|it| it.0)) {
            if self.graph.at(root).tree == 0 {
                let tree = self.new_tree(root);
                self.place(root, 0, tree);
                self.flood(Flood::Lost);
            }
        }
        self.lost = lost;
    }

    fn join_neighbours(&mut self, lost: &[(u32, u32)], over: Flood) {
        for (at, &(number, old)) in lost.iter().enumerate() {
            lost.get(at + 20).inspect(|it| self.prefetch_vertex(it.0));
            let graph = &self.graph;
            let ahead =
                |by: usize| lost.get(at + by).map(|it| it.0).filter(|&it| graph.at(it).tree == 0);
            ahead(15).inspect(|&it| graph.prefetch_list(it, 0));
            ahead(10).inspect(|&it| graph.prefetch_neighbours(it));
            if let Some(it) = ahead(5) {
                graph.neighbours(it).take(4).for_each(|it| self.prefetch_tree(it));
            }
            if graph.at(number).tree != 0 {
                continue;
            }
            let placed = graph.neighbours(number).filter(|&it| graph.at(it).tree != 0);
            let placed = placed.filter(|&it| self.takes(graph.at(it).tree, number, over));
            let parent = placed.min_by_key(|&it| (graph.at(it).tree != old, graph.at(it).rank));
            if let Some(parent) = parent {
                self.place(number, parent, graph.at(parent).tree);
            }
        }
        self.flood(over);
    }

    /// Whether a tree may take in a vertex of no tree or another. It needs no room for a leaf, or for one that it had
    /// before. A large hub is left to be a root, so that it is not cut off again.
    fn takes(&self, tree: u32, number: u32, over: Flood) -> bool {
        let (vertex, it) = (self.graph.at(number), &self.trees[tree as usize]);
        let has_room = || it.size.saturating_add(it.promised) < self.bounds.full;
        let is_taken = match over {
            Flood::Merged => return self.survivor(vertex.tree) == tree,
            Flood::Back => vertex.rank == tree,
            Flood::Lost => vertex.rank == tree || vertex.degree() == 1 || has_room(),
        };
        is_taken && vertex.degree() < self.bounds.heavy().max(2)
    }

    fn new_tree(&mut self, root: u32) -> u32 {
        self.free_trees.iter().rev().nth(4).inspect(|&&it| prefetch(&self.trees, it as usize));
        let tree = self.free_trees.pop().unwrap_or_else(|| {
            self.trees.push(Tree::default());
            self.trees.len() as u32 - 1
        });
        self.trees[tree as usize] =
            Tree { least: u64::MAX, root, may_merge: true, ..Tree::default() };
        tree
    }

    fn place(&mut self, number: u32, parent: u32, tree: u32) {
        if self.graph.at(number).tree == 0 {
            self.count(number, tree, 1);
            self.trees[tree as usize].promised += self.graph.at(number).degree();
            self.graph.at_mut(number).flags |= Vertex::QUEUED;
        }
        let step = if self.graph.at(number).degree() >= BUSY { BUSY } else { 1 };
        let rank = self.graph.at(parent).rank.checked_add(step).expect("ranks fit in 32 bits");
        let it = self.graph.at_mut(number);
        (it.tree, it.parent, it.rank) = (tree, parent, rank);
        self.moved.extend(it.is(Vertex::SHARED).then_some(number));
        self.note_member(number, tree);
        self.graph.prefetch_list(number, 0);
        self.queue.push(number);
        self.placed += 1;
    }

    /// Spreads the queued vertices' trees.
    fn flood(&mut self, over: Flood) {
        let mut done = 0;
        while let Some(&number) = self.queue.get(done) {
            done += 1;
            self.queue.get(done + 12).inspect(|&&it| self.graph.prefetch_vertex(it));
            self.queue.get(done + 6).inspect(|&&it| self.graph.prefetch_neighbours(it));
            let tree = self.graph.at(number).tree;
            self.graph.at_mut(number).flags &= !Vertex::QUEUED;
            for at in 0..self.graph.list(number).len() {
                let list = self.graph.list(number);
                list.get(at + 16).inspect(|&&it| self.graph.prefetch_vertex(it));
                let (far, other) = (list[at], self.graph.at(list[at]).tree);
                if far == 0 || other == tree {
                } else if over == Flood::Merged || other == 0 {
                    if self.takes(tree, far, over) {
                        self.place(far, number, tree);
                    }
                } else if !self.graph.at(far).is(Vertex::QUEUED) {
                    self.bridges.push((number, far));
                    self.seams.push((tree, other, 1));
                }
            }
        }
        self.queue.clear();
    }

    fn survivor(&self, mut tree: u32) -> u32 {
        while self.trees[tree as usize].is_merged {
            tree = self.trees[tree as usize].root;
        }
        tree
    }

    /// Unites the totals of linked trees by size, and then floods the trees that lost from those that survive.
    fn merge(&mut self) {
        let mut bridges = take(&mut self.bridges);
        for at in 0..bridges.len() {
            if let Some(&(a, b)) = bridges.get(at + 16) {
                [a, b].into_iter().for_each(|it| self.graph.prefetch_vertex(it));
            }
            if let Some(&(a, b)) = bridges.get(at + 8) {
                [a, b].into_iter().for_each(|it| self.prefetch_tree(it));
            }
            let (a, b) = bridges[at];
            let mut trees = [a, b].map(|it| self.survivor(self.graph.at(it).tree));
            if !self.graph.has_link(a, b) {
                bridges[at] = (0, 0);
            } else if trees[0] != trees[1] {
                trees.sort_by_key(|&it| self.trees[it as usize].size);
                let Tree { size, may_merge, .. } = self.trees[trees[0] as usize];
                if size > self.bounds.small && !(may_merge && size < self.bounds.heavy()) {
                    bridges[at] = (0, 0);
                    continue;
                }
                let small = *self.touch(trees[0]);
                let emptied = Tree { size: 0, shared: 0, root: trees[1], is_merged: true, ..small };
                self.trees[trees[0] as usize] = emptied;
                let large = self.touch(trees[1]);
                large.sum = large.sum.wrapping_add(small.sum);
                (large.size, large.shared) = (large.size + small.size, large.shared + small.shared);
                large.offer(small.least, small.is_stale);
            }
        }
        for (near, far) in bridges.drain(..).flat_map(|(a, b)| [(a, b), (b, a)]) {
            let (tree, other) = (self.graph.at(near).tree, self.graph.at(far).tree);
            if tree != other && self.survivor(other) == tree {
                self.place(far, near, tree);
            }
        }
        self.bridges = bridges;
        self.flood(Flood::Merged);
    }

    /// Lists a tree's vertices.
    pub fn walk(&self, tree: u32, members: &mut Vec<u32>) {
        let (graph, mut done) = (&self.graph, 0);
        members.clear();
        members.push(self.trees[tree as usize].root);
        while let Some(&number) = members.get(done) {
            done += 1;
            members.get(done + 8).inspect(|&&it| graph.prefetch_list(it, 0));
            members.get(done + 4).inspect(|&&it| graph.prefetch_neighbours(it));
            members.extend(graph.neighbours(number).filter(|&it| graph.at(it).parent == number));
        }
    }
}
