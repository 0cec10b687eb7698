//! Makes one tier's trees span its graph again. Each step works through a queue, so that it can prefetch and stop.
//!
//! 1. A large tree may [take another root](super::roots). An orphan takes another parent of lower rank in its tree, or
//!    is *lost* and orphans its children.
//! 2. Lost vertices join a neighbour's tree, or else start new ones, from the busiest first.
//! 3. Linked trees are merged if the bounds allow it: first their totals, and then the smaller one's vertices.
//! 4. Empty trees are freed, and the others make sure of their smallest ids.

use super::budget::Cursor;
use super::level::Level;
use super::roots::Roots;
use super::tree::Tree;
use super::uprooting;
use super::witness::Witness;
use crate::fetch::{BURST, Fetched, push_if};
use crate::graph::Vertex;

/// A vertex of this degree takes a rank this far above its parent's, so that other neighbours can replace that parent.
const BUSY: u32 = 16;
/// A vertex keeps its rank when it finds a lower parent, so ranks can grow for ever. Above this they are made anew.
const DEEP: u32 = if cfg!(test) { 60 } else { 1 << 31 };

fn rank_under(parent: &Vertex, child: &Vertex) -> u32 {
    let step = if child.degree() >= BUSY { BUSY } else { 1 };
    parent.rank.checked_add(step).expect("a graph has fewer than 2^31 ends")
}

/// Whether a small, old tree would take a vertex that a large one has lost. Several might, and so leave it in pieces.
#[inline]
fn is_scattering(level: &Level, tree: u32, lost_by: u32) -> bool {
    let it = level.tree(tree);
    level.has_heirs()
        && level.tree(lost_by).is(Tree::WAS_LARGE)
        && !it.is(Tree::MAY_MERGE)
        && it.size <= level.bounds.small
}

/// What trees spread over.
#[derive(Clone, Copy, PartialEq)]
enum Over {
    /// The vertices that each has just lost. These come first, since a ghost that changes tree costs a message.
    Back,
    Lost,
    Merged,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    NoteOrphans,
    ChooseRoots,
    CutOff,
    /// These four come in place of all up to [`Self::Plant`], when a tier is [uprooted](uprooting).
    EmptyTrees,
    LoseAll,
    Replant,
    FindLost,
    Join(Over),
    Flood(Over),
    Plant,
    Unite,
    Cross,
    Settle,
}

/// How far a repair has got.
#[derive(Default)]
pub struct Repair {
    step: Step,
    cursor: Cursor,
    roots: Roots,
    /// The vertices that have been placed, and whose neighbours have not been looked at.
    queue: Vec<u32>,
    flooded: Cursor,
    /// The lost vertices that left a heavy or large tree, and later those that may start a tree.
    chosen: Vec<(u32, u32)>,
    planted: usize,
}

impl Repair {
    pub fn begin_by_uprooting(&mut self) {
        self.step = Step::EmptyTrees;
    }

    /// Returns `None` if the budget was spent first.
    pub fn run(
        &mut self,
        level: &mut Level,
        budget: &mut usize,
        witness: &mut impl Witness,
    ) -> Option<()> {
        let Self { step, cursor, roots, queue, flooded, chosen, planted } = self;
        let mut mender = Mender { level, queue, witness, fetched: Fetched::default() };
        loop {
            *step = match *step {
                Step::NoteOrphans => {
                    cursor.run(budget, |at| roots.note(mender.level, at))?;
                    Step::ChooseRoots
                }
                Step::ChooseRoots => {
                    cursor.run(budget, |_| roots.choose(mender.level, mender.witness))?;
                    Step::CutOff
                }
                Step::CutOff => {
                    cursor.run(budget, |at| mender.cut_off(at, chosen))?;
                    mender.level.work.orphans.clear();
                    Step::Join(Over::Back)
                }
                Step::EmptyTrees => {
                    let Mender { level, witness, .. } = &mut mender;
                    cursor.run(budget, |at| {
                        uprooting::empty_tree(level, at as u32, chosen, *witness)
                    })?;
                    chosen.sort_unstable_by_key(|&(tree, size)| (size, tree));
                    Step::LoseAll
                }
                Step::LoseAll => {
                    cursor.run(budget, |at| mender.lose_if_in_a_tree(at))?;
                    Step::Replant
                }
                Step::Replant => {
                    while {
                        flooded.run(budget, |at| mender.spread(at, Over::Lost))?;
                        mender.queue.clear();
                        chosen.pop().map(|it| mender.replant(it.0)).is_some()
                    } {}
                    Step::FindLost
                }
                Step::FindLost => {
                    let vertices = mender.level.graph.vertices();
                    cursor.run(budget, |at| {
                        let it = vertices.get(at)?;
                        push_if(chosen, (it.tree == 0) & it.is_linked(), (at as u32, 0));
                        Some(1)
                    })?;
                    mender.choose_roots(chosen);
                    Step::Plant
                }
                Step::Join(over) => {
                    cursor.run(budget, |at| mender.join(chosen, at, over))?;
                    Step::Flood(over)
                }
                Step::Flood(over) => {
                    flooded.run(budget, |at| mender.spread(at, over))?;
                    mender.queue.clear();
                    match over {
                        Over::Back => {
                            chosen.clear();
                            std::mem::swap(chosen, &mut mender.level.work.lost);
                            Step::Join(Over::Lost)
                        }
                        Over::Lost => {
                            mender.choose_roots(chosen);
                            Step::Plant
                        }
                        Over::Merged => Step::Settle,
                    }
                }
                Step::Plant => {
                    while {
                        flooded.run(budget, |at| mender.spread(at, Over::Lost))?;
                        mender.queue.clear();
                        mender.plant(chosen, planted)
                    } {}
                    chosen.clear();
                    *planted = 0;
                    Step::Unite
                }
                Step::Unite => {
                    cursor.run(budget, |at| mender.unite(at))?;
                    Step::Cross
                }
                Step::Cross => {
                    cursor.run(budget, |at| mender.cross(at))?;
                    mender.level.work.bridges.clear();
                    Step::Flood(Over::Merged)
                }
                Step::Settle => {
                    cursor.run(budget, |at| mender.settle(at))?;
                    mender.level.search_small_trees();
                    queue.shrink_to(1 << 16);
                    chosen.shrink_to(1 << 16);
                    *step = Step::NoteOrphans;
                    return Some(());
                }
            };
        }
    }
}

/// The steps. Each sees to the entry `at` of a queue and returns the cost, or `None` if the queue has ended.
struct Mender<'a, 'b, W> {
    level: &'a mut Level<'b>,
    queue: &'a mut Vec<u32>,
    witness: &'a mut W,
    fetched: Fetched,
}

impl<W: Witness> Mender<'_, '_, W> {
    #[inline]
    fn cut_off(&mut self, at: usize, left_heavy: &mut Vec<(u32, u32)>) -> Option<usize> {
        let level = &mut *self.level;
        let orphans = &level.work.orphans;
        let slot = *orphans.get(at)?;
        if let Some(group) = self.fetched.next(orphans, at) {
            level.graph.prefetch_around(group.iter().copied());
            group.iter().for_each(|&it| level.prefetch_tree_of(it));
            level.prefetch_weights(group.iter().copied());
        }
        let (graph, work, it) = (&level.graph, &mut *level.work, *level.graph.at(slot));
        if it.tree == 0 || it.parent == 0 && it.is_linked() {
            return Some(1);
        }
        let (list, orphans, seams) = (graph.list(slot), work.orphans.len(), work.seams.len());
        for (index, &far) in list.iter().enumerate() {
            list.get(index + 16).inspect(|&&it| graph.prefetch_vertex(it));
            let other = graph.at(far);
            if (other.tree == it.tree) & (other.rank < it.rank) {
                work.orphans.truncate(orphans);
                work.seams.truncate(seams);
                if it.parent != far {
                    level.graph.at_mut(slot).parent = far;
                }
                return Some(2 + index);
            }
            push_if(&mut work.orphans, other.parent == slot, far);
            let is_seam = (other.tree != 0) & (other.tree != it.tree);
            push_if(&mut work.seams, is_seam, (it.tree, other.tree, -1));
        }
        let (cost, totals, heavy) = (2 + list.len(), level.totals_of(slot), level.bounds.heavy());
        let large = if level.has_heirs() { level.bounds.small } else { u32::MAX };
        let tree = level.touch(it.tree, self.witness);
        tree.flags |= Tree::WAS_LARGE * u32::from(tree.size > large);
        tree.subtract(totals);
        (tree.size, tree.shared) = (tree.size - 1, tree.shared - u32::from(it.is_shared()));
        push_if(left_heavy, it.is_linked() & (tree.size >= heavy.min(large)), (slot, it.tree));
        push_if(&mut level.work.lost, it.is_linked(), (slot, it.tree));
        level.work.in_trees -= 1;
        self.lose(slot, &it);
        Some(cost)
    }

    /// Takes a vertex out of a tree that counts it no longer.
    #[inline(always)]
    fn lose(&mut self, slot: u32, it: &Vertex) {
        self.witness.slot(self.level.tier, slot, it);
        let lost = self.level.graph.at_mut(slot);
        (lost.tree, lost.parent, lost.rank) = (0, 0, it.tree);
        push_if(&mut self.level.work.moved, it.is_shared(), slot);
    }

    #[inline]
    fn lose_if_in_a_tree(&mut self, at: usize) -> Option<usize> {
        let it = *self.level.graph.vertices().get(at)?;
        if it.tree != 0 {
            self.lose(at as u32, &it);
        }
        Some(1)
    }

    /// Starts an emptied tree again, unless another has taken its root.
    fn replant(&mut self, tree: u32) {
        let root = self.level.tree(tree).root;
        if self.level.graph.at(root).tree == 0 && self.level.graph.at(root).is_linked() {
            self.place(root, 0, tree);
        }
    }

    #[inline]
    fn join(&mut self, lost: &[(u32, u32)], at: usize, over: Over) -> Option<usize> {
        let (&(slot, old), level, graph) = (lost.get(at)?, &*self.level, &self.level.graph);
        if let Some(group) = self.fetched.next(lost, at) {
            let slots = group.iter().map(|it| it.0);
            graph.prefetch_around(slots.clone());
            level.prefetch_weights(slots.clone());
            slots
                .flat_map(|it| graph.list(it).iter().take(4))
                .for_each(|&it| level.prefetch_tree_of(it));
        }
        if graph.at(slot).tree != 0 {
            return Some(1);
        }
        let cost = 2 + graph.at(slot).degree() as usize;
        let mut best = (u64::MAX, 0);
        for &far in graph.list(slot) {
            let it = graph.at(far);
            let order = u64::from(it.tree != old) << 32 | u64::from(it.rank);
            if (it.tree != 0) & (order < best.0) && self.takes(it.tree, slot, over) {
                best = (order, far);
            }
        }
        if let parent @ 1.. = best.1 {
            self.place(slot, parent, graph.at(parent).tree);
        }
        Some(cost)
    }

    /// Whether a tree may take in a vertex of no tree or another. It needs no room for a leaf, or for one that it had
    /// before. A large hub is left to be a root, so that it is not cut off again.
    #[inline]
    fn takes(&self, tree: u32, slot: u32, over: Over) -> bool {
        let (level, vertex) = (&*self.level, self.level.graph.at(slot));
        let has_room = |it: &Tree| it.size.saturating_add(it.promised()) < level.bounds.full;
        let is_taken = match over {
            Over::Merged => return level.survivor(vertex.tree) == tree,
            Over::Back => vertex.rank == tree,
            Over::Lost if vertex.rank == tree || vertex.degree() == 1 => true,
            Over::Lost => has_room(level.tree(tree)) && !is_scattering(level, tree, vertex.rank),
        };
        is_taken && vertex.degree() < level.bounds.heavy().max(2)
    }

    #[inline]
    fn place(&mut self, slot: u32, parent: u32, tree: u32) {
        let level = &mut *self.level;
        let old = *level.graph.at(slot);
        if old.tree == 0 {
            let totals = level.totals_of(slot);
            let it = level.touch(tree, self.witness);
            it.add(totals, false);
            (it.size, it.shared) = (it.size + 1, it.shared + u32::from(old.is_shared()));
            it.promise(old.degree());
            level.work.in_trees += 1;
        }
        let rank = rank_under(level.graph.at(parent), &old);
        if rank > DEEP {
            level.touch(tree, self.witness).flags |= Tree::DEEP;
        }
        self.witness.slot(level.tier, slot, &old);
        let it = level.graph.at_mut(slot);
        (it.tree, it.parent, it.rank) = (tree, parent, rank);
        level.work.placed += 1;
        push_if(&mut level.work.moved, old.is_shared(), slot);
        // A leaf's only neighbour is its parent.
        if old.degree() > u32::from(parent != 0) {
            it.set(Vertex::QUEUED, old.tree == 0);
            self.queue.push(slot);
        }
        if level.has_heirs() {
            let before = if old.tree == 0 { old.rank } else { old.tree };
            push_if(&mut level.work.arrivals, (before != 0) & (before != tree), (slot, before));
        }
        level.note_member(slot, tree);
    }

    /// Spreads a queued vertex's tree to its neighbours, and counts its seams.
    #[inline]
    fn spread(&mut self, at: usize, over: Over) -> Option<usize> {
        let (slot, level) = (*self.queue.get(at)?, &*self.level);
        if let Some(group) = self.fetched.next(self.queue, at).filter(|it| it.len() > 1) {
            level.graph.prefetch_around(group.iter().copied());
            if over != Over::Merged {
                let neighbours = group.iter().flat_map(|&it| level.graph.list(it).iter().take(16));
                level.prefetch_weights(neighbours.copied());
            }
        }
        let graph = &mut self.level.graph;
        graph.at_mut(slot).set(Vertex::QUEUED, false);
        let (tree, room) = (graph.at(slot).tree, graph.list(slot).len());
        for index in 0..room {
            let graph = &self.level.graph;
            let list = graph.list(slot);
            list.get(index + 16).inspect(|&&it| graph.prefetch_vertex(it));
            let (far, other) = (list[index], graph.at(list[index]));
            if far == 0 || other.tree == tree {
            } else if over == Over::Merged || other.tree == 0 {
                if self.takes(tree, far, over) {
                    self.place(far, slot, tree);
                }
            } else if !other.is(Vertex::QUEUED) {
                let seam = (tree, other.tree, 1);
                self.level.work.bridges.push((slot, far));
                self.level.work.seams.push(seam);
            }
        }
        Some(1 + room)
    }

    /// Keeps the vertices that are still lost, with the busiest first.
    fn choose_roots(&self, lost: &mut Vec<(u32, u32)>) {
        let (graph, mut kept, mut busy) = (&self.level.graph, 0, 0);
        for at in 0..lost.len() {
            lost.get(at + 16).inspect(|it| graph.prefetch_vertex(it.0));
            let (slot, it) = (lost[at].0, graph.at(lost[at].0));
            if it.tree == 0 && it.is_linked() {
                lost[kept] = (slot, it.degree());
                if it.degree() >= BUSY {
                    lost.swap(busy, kept);
                    busy += 1;
                }
                kept += 1;
            }
        }
        lost.truncate(kept);
        lost[..busy].sort_unstable_by_key(|&(slot, degree)| (!degree, slot));
    }

    /// Starts a tree at the next of `roots` that is still lost. Returns whether there was one.
    #[inline]
    fn plant(&mut self, roots: &[(u32, u32)], next: &mut usize) -> bool {
        while let Some(&(root, _)) = roots.get(*next) {
            if next.is_multiple_of(BURST) {
                let slots = roots[*next..].iter().take(BURST).map(|it| it.0);
                self.level.graph.prefetch_around(slots.clone());
                self.level.prefetch_weights(slots);
            }
            *next += 1;
            if self.level.graph.at(root).tree == 0 {
                let tree = self.level.new_tree(root, self.witness);
                self.place(root, 0, tree);
                return true;
            }
        }
        false
    }

    /// Gives the larger of a bridge's two trees the smaller one's totals, or else drops the bridge.
    #[inline]
    fn unite(&mut self, at: usize) -> Option<usize> {
        let level = &mut *self.level;
        let bridges = &level.work.bridges;
        let &(a, b) = bridges.get(at)?;
        if let Some(group) = self.fetched.next(bridges, at) {
            let ends = group.iter().flat_map(|&(a, b)| [a, b]);
            ends.clone().for_each(|it| level.graph.prefetch_vertex(it));
            ends.for_each(|it| level.prefetch_tree_of(it));
        }
        let (of_a, of_b) =
            (level.survivor(level.graph.at(a).tree), level.survivor(level.graph.at(b).tree));
        let is_a_small = level.tree(of_a).size <= level.tree(of_b).size;
        let (small, large) =
            std::hint::select_unpredictable(is_a_small, (of_a, of_b), (of_b, of_a));
        let it = level.tree(small);
        let may_merge = it.size <= level.bounds.small
            || it.is(Tree::MAY_MERGE) && it.size < level.bounds.heavy();
        if small == large || !may_merge || !level.graph.has_link(a, b) {
            level.work.bridges[at] = (0, 0);
            return Some(2);
        }
        let emptied = level.touch(small, self.witness);
        let old = *emptied;
        (emptied.size, emptied.shared, emptied.root) = (0, 0, large);
        emptied.flags |= Tree::MERGED;
        let it = level.touch(large, self.witness);
        it.add(old.totals(), old.is(Tree::STALE));
        (it.size, it.shared) = (it.size + old.size, it.shared + old.shared);
        Some(4)
    }

    /// Starts a survivor's flood across a bridge.
    #[inline]
    fn cross(&mut self, at: usize) -> Option<usize> {
        let bridges = &self.level.work.bridges;
        let &(a, b) = bridges.get(at)?;
        for &(a, b) in self.fetched.next(bridges, at).unwrap_or_default() {
            self.level.graph.prefetch_vertex(a);
            self.level.graph.prefetch_vertex(b);
        }
        for (near, far) in [(a, b), (b, a)] {
            let (tree, other) = (self.level.graph.at(near).tree, self.level.graph.at(far).tree);
            if tree != other && self.level.survivor(other) == tree {
                self.place(far, near, tree);
            }
        }
        Some(2)
    }

    #[inline]
    fn settle(&mut self, at: usize) -> Option<usize> {
        let touching = &self.level.work.touching;
        for it in self.fetched.next(touching, at).unwrap_or_default() {
            self.level.prefetch_tree(it.0);
        }
        let tree = touching.get(at)?.0;
        let (level, mut members) = (&mut *self.level, Vec::new());
        if level.tree(tree).is(Tree::DEEP) && level.tree(tree).size > 0 {
            level.walk(tree, &mut members);
        }
        for &slot in &members {
            let it = level.graph.at(slot);
            level.graph.at_mut(slot).rank = rank_under(level.graph.at(it.parent), it);
        }
        Some(members.len() + level.settle(tree))
    }
}
