//! A forest's two tiers together. This is all that others see of it.

use std::mem::take;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_dataflow::Scope;

use super::blanks::Unused;
use super::budget::Cursor;
use super::heirs::keep_numbers;
use super::level::{Level, SavedLevel, Weight};
use super::repair::Repair;
use super::seams::Lift;
use super::tree::{Bounds, Totals, Tree};
use super::uprooting;
use super::witness::{Tier, Witness};
use crate::change::mix;
use crate::graph::{Graph, Vertex};

/// A tree of `size` vertices that a sweep passes joins a neighbour with a chance of `EFFORT / size`.
const EFFORT: u64 = 64;

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    #[default]
    Idle,
    Lower,
    Lift,
    Upper,
    Release(Tier),
}

/// How far a repair has got.
#[derive(Default)]
struct Progress {
    generation: Option<u64>,
    step: Step,
    repair: Repair,
    lift: Lift,
    cursor: Cursor,
}

#[derive(Clone)]
pub struct SavedForest {
    lower: SavedLevel,
    upper: SavedLevel,
    progress: Arc<Mutex<Progress>>,
}

pub struct Forest<'a> {
    lower: Level<'a>,
    upper: Level<'a>,
    progress: MutexGuard<'a, Progress>,
}

impl SavedForest {
    pub fn new(scope: &Scope, name: &str, bounds: Bounds) -> Self {
        let unbounded = Bounds { small: u32::MAX, full: u32::MAX, ..bounds };
        Self {
            lower: SavedLevel::new(scope, name, Tier::Lower, bounds),
            upper: SavedLevel::new(scope, &format!("{name} upper"), Tier::Upper, unbounded),
            progress: Arc::default(),
        }
    }

    pub fn lock(&self) -> Forest<'_> {
        let mut progress = self.progress.lock();
        let (lower, upper) = (self.lower.lock(), self.upper.lock());
        let generation = Some(lower.generation() + upper.generation());
        if progress.generation != generation {
            *progress = Progress { generation, lift: Lift::of(&upper), ..Progress::default() };
        }
        Forest { lower, upper, progress }
    }
}

impl<'a> Forest<'a> {
    #[inline]
    fn level(&self, tier: Tier) -> &Level<'a> {
        if tier == Tier::Lower { &self.lower } else { &self.upper }
    }

    #[inline]
    fn level_mut(&mut self, tier: Tier) -> &mut Level<'a> {
        if tier == Tier::Lower { &mut self.lower } else { &mut self.upper }
    }

    /// Another after a restore or a rollback.
    pub fn generation(&self) -> u64 {
        self.progress.generation.expect("locking has set it")
    }

    /// How many times a repair has placed a vertex, since the last restore or rollback.
    pub fn placed(&self) -> u64 {
        self.lower.work.placed + self.upper.work.placed
    }

    /// How many of the lower tier's vertices are in trees.
    pub fn size(&self) -> u32 {
        self.lower.work.in_trees
    }

    /// The lower tier's graph.
    #[inline]
    pub fn graph(&self) -> &Graph<'a> {
        &self.lower.graph
    }

    #[inline]
    pub fn graph_of(&self, tier: Tier) -> &Graph<'a> {
        &self.level(tier).graph
    }

    #[inline]
    pub fn vertex(&self, tier: Tier, slot: u32) -> &Vertex {
        self.level(tier).graph.at(slot)
    }

    /// What a vertex adds to its tree.
    #[inline]
    pub fn totals_of(&self, tier: Tier, slot: u32) -> Totals {
        self.level(tier).totals_of(slot)
    }

    #[inline]
    pub fn tree(&self, tier: Tier, tree: u32) -> &Tree {
        self.level(tier).tree(tree)
    }

    /// Every tree, by number. Even tree 0 is absent until the tier has a vertex.
    #[inline]
    pub fn trees(&self, tier: Tier) -> &[Tree] {
        &self.level(tier).trees
    }

    /// Whether the top must know of a tree.
    #[inline]
    pub fn is_open(&self, tree: &Tree) -> bool {
        tree.is_open(self.lower.bounds.giant)
    }

    /// The tree in which a lower tree's totals count: its upper tree, or else itself.
    #[inline]
    pub fn ring_tree(&self, tree: u32) -> (Tier, u32) {
        match self.lower.tree(tree).upper {
            0 => (Tier::Lower, tree),
            slot => (Tier::Upper, self.upper.graph.at(slot).tree),
        }
    }

    /// The lower tree that an upper vertex stands for, or 0.
    #[inline]
    pub fn tree_of_upper(&self, slot: u32) -> u32 {
        self.upper.stands_for[slot as usize]
    }

    /// Fetches a lower vertex's tree.
    #[inline]
    pub fn prefetch_tree_of(&self, slot: u32) {
        self.lower.prefetch_tree_of(slot);
    }

    #[inline]
    pub fn prefetch_tree(&self, tier: Tier, tree: u32) {
        self.level(tier).prefetch_tree(tree);
    }

    #[inline]
    pub fn prefetch_to_weigh(&self, slot: u32) {
        self.lower.graph.prefetch_vertex(slot);
        self.lower.weights.prefetch_to_write(slot);
    }

    /// Replaces `members` with a tree's vertices.
    pub fn walk(&self, tier: Tier, tree: u32, members: &mut Vec<u32>) {
        members.clear();
        self.level(tier).walk(tree, members);
    }

    /// Replaces `members` with some trees' vertices, and shows them to `each` a few at a time, while they are in the
    /// cache. For small trees this is many times quicker than a walk of each. No tree may be named twice.
    #[inline]
    pub fn walk_all(
        &self,
        tier: Tier,
        trees: &[u32],
        members: &mut Vec<u32>,
        each: impl FnMut(&[u32]),
    ) {
        members.clear();
        self.level(tier).walk_all(trees, members, each);
    }

    /// Replaces `members` with every lower vertex that is connected to a tree here.
    pub fn ring_members(&self, tier: Tier, tree: u32, members: &mut Vec<u32>) {
        members.clear();
        match if tier == Tier::Lower { self.ring_tree(tree) } else { (tier, tree) } {
            (Tier::Lower, tree) => self.lower.walk(tree, members),
            (Tier::Upper, tree) => {
                let mut slots = Vec::new();
                self.upper.walk(tree, &mut slots);
                slots.iter_mut().for_each(|it| *it = self.tree_of_upper(*it));
                self.lower.walk_all(&slots, members, |_| {});
            }
        }
    }

    /// The change since the last call in the digest of the rings that are whole here. It follows the repairs.
    pub fn take_digest(&mut self) -> u64 {
        take(&mut self.lower.work.digest).wrapping_add(take(&mut self.upper.work.digest))
    }

    /// The digest of those rings, by a scan.
    pub fn whole_digest(&self) -> u64 {
        self.lower.whole_digest().wrapping_add(self.upper.whole_digest())
    }

    /// Adds a copy of an account, and returns its slot.
    pub fn push(&mut self, vertex: Vertex) -> u32 {
        assert!(!self.is_repairing() && self.lower.weights.is_empty());
        self.lower.push(vertex)
    }

    /// The runs of at least `least` that the lower tier does not use. Its `free_slots` are put in order.
    pub fn unused(&mut self, free_slots: &mut Vec<u32>, least: u32) -> Unused {
        assert!(!self.is_repairing());
        Unused::of(&mut self.lower, free_slots, least)
    }

    /// Blanks about so many of those elements, and returns whether it has finished.
    pub fn blank_some(&mut self, unused: &mut Unused, most: u32) -> bool {
        unused.blank_some(&mut self.lower, most)
    }

    /// Must come before a free slot is used again.
    #[inline]
    pub fn unblank(&mut self, slot: u32) {
        self.lower.graph.unblank(slot);
    }

    /// Adds a vertex whose totals are given by [`Self::weigh`]. A forest's vertices are all of one kind.
    pub fn push_weighed(&mut self) -> u32 {
        self.lower.push_weighed()
    }

    /// Lets `change` alter a vertex's id, home, ghosts or flags. One with no ends and no tree may be overwritten.
    #[inline]
    pub fn update(
        &mut self,
        slot: u32,
        witness: &mut impl Witness,
        change: impl FnOnce(&mut Vertex),
    ) {
        assert!(!self.is_repairing());
        let mut vertex = *self.lower.graph.at(slot);
        change(&mut vertex);
        self.lower.replace(slot, vertex, None, witness);
    }

    /// Sets a weighed vertex's totals, and whether it is in a tree even with no link.
    #[inline]
    pub fn weigh(
        &mut self,
        slot: u32,
        totals: Totals,
        is_pinned: bool,
        witness: &mut impl Witness,
    ) {
        assert!(!self.is_repairing());
        let mut vertex = *self.lower.graph.at(slot);
        vertex.id = totals.least;
        vertex.set(Vertex::PINNED, is_pinned);
        self.lower.replace(slot, vertex, Some(Weight::new(totals)), witness);
    }

    /// Adds to a link's sum, and returns what that was. The trees follow in the next repair.
    #[inline]
    pub fn add(&mut self, a: u32, b: u32, delta: i64, _: &mut impl Witness) -> i64 {
        assert!(!self.is_repairing());
        self.lower.add(a, b, delta)
    }

    #[inline]
    pub fn set_label(&mut self, tier: Tier, tree: u32, label: u32, witness: &mut impl Witness) {
        let it = self.level_mut(tier).trees.at_mut(tree);
        witness.tree(tier, tree, it);
        it.label = label;
    }

    /// Whether a repair has begun and not finished. Nothing else may change the forest until it has.
    #[inline]
    pub fn is_repairing(&self) -> bool {
        self.progress.step != Step::Idle
    }

    pub fn needs_repair(&self) -> bool {
        self.is_repairing() || self.lower.needs_repair()
    }

    /// Mends the trees, and takes the cost from the budget. Returns whether it has finished.
    ///
    /// An empty tree must give up its label before the next repair.
    pub fn repair(&mut self, budget: &mut usize, witness: &mut impl Witness) -> bool {
        !self.needs_repair() || self.go_on(budget, witness).is_some()
    }

    /// Whether the next repair would cut off nearly every vertex.
    pub fn is_shattered(&self) -> bool {
        self.lower.needs_repair() && uprooting::is_shattered(&self.lower)
    }

    /// Begins a repair that [places every vertex anew](uprooting). [`Self::repair`] goes on with it.
    pub fn uproot(&mut self) {
        assert!(!self.is_repairing());
        uprooting::forget_links(&mut self.lower, &self.upper);
        self.progress.repair.begin_by_uprooting();
        self.progress.step = Step::Lower;
    }

    fn go_on(&mut self, budget: &mut usize, witness: &mut impl Witness) -> Option<()> {
        let (lower, upper) = (&mut self.lower, &mut self.upper);
        let Progress { step, repair, lift, cursor, .. } = &mut *self.progress;
        loop {
            *step = match *step {
                Step::Idle => Step::Lower,
                Step::Lower => repair.run(lower, budget, witness).map(|()| Step::Lift)?,
                Step::Lift => lift.run(lower, upper, budget, witness).map(|()| Step::Upper)?,
                Step::Upper => {
                    repair.run(upper, budget, witness)?;
                    *budget = budget.saturating_sub(keep_numbers(lower, upper, witness));
                    Step::Release(Tier::Upper)
                }
                Step::Release(Tier::Upper) => {
                    cursor.run(budget, |at| upper.release(at))?;
                    Step::Release(Tier::Lower)
                }
                Step::Release(Tier::Lower) => {
                    cursor.run(budget, |at| lower.release(at))?;
                    lower.finish();
                    upper.finish();
                    *step = Step::Idle;
                    return Some(());
                }
            };
        }
    }

    /// The trees that finished repairs have changed, each with its own totals before that.
    pub fn take_touched(&mut self, tier: Tier) -> Vec<(u32, Totals)> {
        take(&mut self.level_mut(tier).work.touched)
    }

    pub fn forget_touched(&mut self) {
        [&mut self.lower, &mut self.upper].into_iter().for_each(|it| it.work.touched.clear());
    }

    /// The vertices, shared now or before, that may have another tree or home, or have begun or ceased to be shared.
    /// Some are listed twice.
    pub fn take_moved(&mut self, tier: Tier) -> Vec<u32> {
        take(&mut self.level_mut(tier).work.moved)
    }

    /// Looks at one in `sweep` of the trees with seams, and has the next repair merge some into a neighbour. Huge
    /// trees also look ahead for their smallest ids.
    pub fn close_seams(&mut self, sweep: usize, epoch: u64, witness: &mut impl Witness) {
        if sweep == 0 || self.is_repairing() {
            return;
        }
        self.lower.find_ids_ahead();
        let (lower, mut members) = (&mut self.lower, Vec::new());
        for &tree in
            self.upper.stands_for.iter().skip((epoch % sweep as u64) as usize).step_by(sweep)
        {
            let it = *lower.tree(tree);
            if tree == 0
                || it.size >= lower.bounds.heavy()
                || mix(it.sum ^ epoch) % u64::from(it.size) >= EFFORT
            {
                continue;
            }
            members.clear();
            lower.walk(tree, &mut members);
            let graph = &lower.graph;
            let links = members.iter().flat_map(|&a| graph.neighbours(a).map(move |b| (a, b)));
            let seam = { links }.find(|link| {
                let other = graph.at(link.1).tree;
                other != tree && lower.tree(other).size >= it.size
            });
            if let Some(seam) = seam {
                lower.work.bridges.push(seam);
                lower.touch(tree, witness).flags |= Tree::MAY_MERGE;
            }
        }
    }
}
