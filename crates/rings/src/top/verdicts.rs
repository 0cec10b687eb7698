//! Tells the labels their rings after each repair, while they are still in the processor's cache. Only the giants'
//! names and sizes wait for the close.
//!
//! The invariant, between repairs: a label has been told its tree as an alias just if that tree is [`ALIASED`], and
//! otherwise its ring. Nothing else here is saved, since at a cut the workers have been told just what the forest holds.

use fixedbitset::FixedBitSet;

use super::aliases::Aliases;
use super::messages::{FromTop, Verdict};
use super::slots::Labels;
use crate::fetch::{Fetched, prefetch, push_if};
use crate::forest::{Cursor, Forest, Tier, Tree, Witness};
use crate::graph::Vertex;
use crate::look_up::Ring;

/// A tree at the top has this for its label if it was in a giant when its labels were last told.
const ALIASED: u32 = 1;
/// A list keeps room for so many entries from one repair to the next.
const ROOM: usize = 1 << 16;

/// A set of numbers, in the order in which they came.
#[derive(Default)]
struct Changed {
    list: Vec<u32>,
    bits: FixedBitSet,
}

impl Changed {
    /// Returns whether it is new.
    #[inline]
    fn insert(&mut self, number: u32) -> bool {
        if self.bits.len() <= number as usize {
            self.bits.grow(2 * number as usize + 64);
        }
        let is_new = !self.bits.put(number as usize);
        push_if(&mut self.list, is_new, number);
        is_new
    }

    #[inline]
    fn prefetch(&self, number: u32) {
        prefetch(self.bits.as_slice(), number as usize / usize::BITS as usize);
    }

    fn clear(&mut self) {
        self.list.drain(..).for_each(|it| self.bits.remove(it as usize));
        self.list.shrink_to(ROOM);
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    #[default]
    Idle,
    // After a repair.
    UpperSlots,
    UpperTrees,
    Labels,
    Trees,
    Members,
    // After the close.
    Gather,
    Count,
    Giants,
}

#[derive(Default)]
pub struct Verdicts {
    giant: u64,
    step: Step,
    cursor: Cursor,
    fetched: Fetched,
    /// What has changed since the labels were last told, in each tier, with repeats: slots, each with the tree that
    /// it was in, and trees.
    slots: [Vec<(u32, u32)>; 2],
    trees: [Vec<u32>; 2],
    /// The lower slots among those that have been seen to.
    seen: Changed,
    /// In each tier, the trees that have been in a giant and have changed in this epoch.
    unsettled: [Changed; 2],
    aliases: Aliases,
    /// The labels that are to be told. All trees are walked together, since most are too small to fetch ahead in.
    members: Vec<u32>,
}

const LOWER: usize = Tier::Lower as usize;
const UPPER: usize = Tier::Upper as usize;

impl Witness for Verdicts {
    const SEES_CHANGES_IN_PLACE: bool = false;

    #[inline]
    fn slot(&mut self, tier: Tier, slot: u32, before: &Vertex) {
        self.slots[tier as usize].push((slot, before.tree));
    }

    #[inline]
    fn tree(&mut self, tier: Tier, tree: u32, _: &Tree) {
        self.trees[tier as usize].push(tree);
    }
}

/// A lower tree's ring, unless it is empty.
#[inline]
fn ring_of(forest: &Forest, tree: u32) -> Option<Ring> {
    let (tier, whole) = forest.ring_tree(tree);
    (forest.tree(Tier::Lower, tree).size > 0).then(|| forest.tree(tier, whole).ring())
}

#[inline]
fn is_aliased(forest: &Forest, tree: u32) -> bool {
    forest.tree(Tier::Lower, tree).label == ALIASED
}

/// Returns whether it was.
#[inline]
fn set_aliased(forest: &mut Forest, tier: Tier, tree: u32, is_aliased: bool) -> bool {
    let was_aliased = forest.tree(tier, tree).label == ALIASED;
    if was_aliased != is_aliased {
        forest.set_label(tier, tree, ALIASED * u32::from(is_aliased), &mut ());
    }
    was_aliased
}

impl Verdicts {
    /// As they are when the workers know all that the forest holds.
    pub fn of(forest: &Forest, labels: Labels, giant: u64) -> Self {
        let mut it = Self { giant, ..Self::default() };
        let trees = 1..forest.trees(Tier::Lower).len() as u32;
        let aliases = Vec::from_iter(trees.filter(|&tree| is_aliased(forest, tree)));
        for (slot, vertex) in (0..).zip(forest.graph().vertices()) {
            if is_aliased(forest, vertex.tree) {
                it.aliases.hold(vertex.tree, labels.worker(slot), 1);
            }
        }
        aliases.into_iter().for_each(|alias| _ = it.tell_holders(forest, alias, &mut |_, _| {}));
        it
    }

    /// Whether a call has run out of budget. The forest must not change until [`Self::go_on`] has finished it.
    pub fn is_busy(&self) -> bool {
        self.step != Step::Idle
    }

    /// Call it when a repair has finished.
    pub fn begin_labels(&mut self) {
        self.step = Step::UpperSlots;
    }

    /// Call it when the labels have heard of an epoch's last repair.
    pub fn begin_giants(&mut self) {
        self.step = Step::Gather;
    }

    #[inline]
    fn giant_of(&self, forest: &Forest, tree: u32) -> Option<Ring> {
        ring_of(forest, tree).filter(|it| it.size >= self.giant)
    }

    /// Returns `None` if the budget was spent first.
    pub fn go_on(
        &mut self,
        forest: &mut Forest,
        labels: Labels,
        budget: &mut usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<()> {
        while self.is_busy() {
            let (step, mut cursor) = (self.step, self.cursor);
            let has_ended = cursor.run(budget, |at| match step {
                Step::Idle => None,
                Step::UpperSlots => {
                    let tree = forest.tree_of_upper(self.slots[UPPER].get(at)?.0);
                    self.trees[LOWER].extend((tree != 0).then_some(tree));
                    Some(1)
                }
                Step::UpperTrees => self.see_to_upper_tree(forest, at),
                Step::Labels => self.tell_label(forest, labels, at, out),
                Step::Trees => self.see_to_tree(forest, at),
                Step::Members => self.tell_member(forest, labels, at, out),
                Step::Gather => {
                    let tree = *self.unsettled[UPPER].list.get(at)?;
                    let (is_giant, trees) = (
                        forest.tree(Tier::Upper, tree).label == ALIASED,
                        &mut self.unsettled[LOWER],
                    );
                    Some(if is_giant { list(forest, tree, |it| _ = trees.insert(it)) } else { 1 })
                }
                Step::Count => {
                    let alias = *self.unsettled[LOWER].list.get(at)?;
                    if let Some(ring) = self.giant_of(forest, alias) {
                        self.aliases.count(alias, ring, forest.tree(Tier::Lower, alias).accounts);
                    }
                    Some(4)
                }
                Step::Giants => {
                    let alias = *self.unsettled[LOWER].list.get(at)?;
                    Some(self.tell_holders(forest, alias, out))
                }
            });
            self.cursor = cursor;
            has_ended?;
            self.step = self.end(step);
        }
        Some(())
    }

    /// Returns the next step.
    fn end(&mut self, step: Step) -> Step {
        match step {
            Step::Idle => Step::Idle,
            Step::UpperSlots => Step::UpperTrees,
            Step::UpperTrees => Step::Labels,
            Step::Labels => Step::Trees,
            Step::Trees => Step::Members,
            Step::Members => {
                self.members.clear();
                self.members.shrink_to(ROOM);
                for tier in [LOWER, UPPER] {
                    self.slots[tier].clear();
                    self.slots[tier].shrink_to(ROOM);
                    self.trees[tier].clear();
                    self.trees[tier].shrink_to(ROOM);
                }
                self.seen.clear();
                Step::Idle
            }
            Step::Gather => Step::Count,
            Step::Count => {
                self.aliases.pair();
                Step::Giants
            }
            Step::Giants => {
                self.unsettled.iter_mut().for_each(Changed::clear);
                Step::Idle
            }
        }
    }

    /// Its lower trees have changed with it, unless it was a giant and still is.
    fn see_to_upper_tree(&mut self, forest: &mut Forest, at: usize) -> Option<usize> {
        let tree = *self.trees[UPPER].get(at)?;
        let it = *forest.tree(Tier::Upper, tree);
        let is_giant = it.size > 0 && it.accounts >= self.giant;
        let was_giant = set_aliased(forest, Tier::Upper, tree, is_giant);
        if is_giant {
            self.unsettled[UPPER].insert(tree);
        }
        let has_news = it.size > 0 && !(is_giant && was_giant);
        Some(if has_news { list(forest, tree, |it| self.trees[LOWER].push(it)) } else { 1 })
    }

    /// Counts a label out of the alias that it has left, and tells it of an old one that it has joined.
    #[inline]
    fn tell_label(
        &mut self,
        forest: &Forest,
        labels: Labels,
        at: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<usize> {
        if let Some(group) = self.fetched.next(&self.slots[LOWER], at) {
            for &(slot, old) in group {
                forest.prefetch_to_weigh(slot);
                forest.prefetch_tree(Tier::Lower, old);
                self.seen.prefetch(slot);
            }
            group.iter().for_each(|it| forest.prefetch_tree_of(it.0));
        }
        let &(slot, old) = self.slots[LOWER].get(at)?;
        let new = forest.graph().at(slot).tree;
        let [was_aliased, is_aliased] = [old, new].map(|it| is_aliased(forest, it));
        if !self.seen.insert(slot) || old == new || !was_aliased && !is_aliased {
            return Some(1);
        }
        let (worker, is_in_giant) = (labels.worker(slot), self.giant_of(forest, new).is_some());
        if was_aliased {
            self.aliases.hold(old, worker, -1);
        }
        if was_aliased && is_in_giant {
            self.aliases.carry(old, new, forest.totals_of(Tier::Lower, slot).accounts);
        }
        if is_aliased && is_in_giant {
            self.aliases.hold(new, worker, 1);
            let verdict = Verdict::Giant(new);
            out(worker, FromTop::Verdict { label: labels.label(slot), verdict });
        }
        Some(4)
    }

    /// Has all of a tree's labels told, unless it was in a giant and still is.
    #[inline]
    fn see_to_tree(&mut self, forest: &mut Forest, at: usize) -> Option<usize> {
        for &tree in self.fetched.next(&self.trees[LOWER], at).unwrap_or_default() {
            forest.prefetch_tree(Tier::Lower, tree);
        }
        let tree = *self.trees[LOWER].get(at)?;
        let ring = ring_of(forest, tree);
        let is_giant = ring.is_some_and(|it| it.size >= self.giant);
        let was_giant = set_aliased(forest, Tier::Lower, tree, is_giant);
        if is_giant || was_giant {
            self.unsettled[LOWER].insert(tree);
            // A ring is settled as a whole, so that all its aliases agree on what it continues.
            if let (Tier::Upper, upper) = forest.ring_tree(tree) {
                self.unsettled[UPPER].insert(upper);
            }
        }
        if was_giant && !is_giant {
            self.aliases.release(tree);
        }
        let root = forest.tree(Tier::Lower, tree).root;
        push_if(&mut self.members, ring.is_some() & !(is_giant & was_giant), root);
        Some(1)
    }

    /// Tells a label its verdict, and lists its children.
    #[inline]
    fn tell_member(
        &mut self,
        forest: &Forest,
        labels: Labels,
        at: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<usize> {
        let (graph, members) = (forest.graph(), &mut self.members);
        if let Some(group) = self.fetched.next(members, at) {
            graph.prefetch_around(group.iter().copied());
            group.iter().for_each(|&it| forest.prefetch_tree_of(it));
        }
        let slot = *members.get(at)?;
        let (list, tree) = (graph.list(slot), graph.at(slot).tree);
        list.iter().for_each(|&it| push_if(members, graph.at(it).parent == slot, it));
        let (label, ring) =
            (labels.label(slot), ring_of(forest, tree).expect("the label is in it"));
        let verdict = if ring.size >= self.giant {
            self.aliases.hold(tree, label.worker(), 1);
            Verdict::Giant(tree)
        } else {
            Verdict::Ring(ring)
        };
        out(label.worker(), FromTop::Verdict { label, verdict });
        Some(1 + list.len())
    }

    fn tell_holders(
        &mut self,
        forest: &Forest,
        alias: u32,
        out: &mut impl FnMut(u16, FromTop),
    ) -> usize {
        let standing = (self.giant_of(forest, alias), forest.tree(Tier::Lower, alias).accounts);
        self.aliases.tell(alias, standing, out)
    }
}

/// Lists an upper tree's lower trees, and returns the cost.
fn list(forest: &Forest, tree: u32, each: impl FnMut(u32)) -> usize {
    let mut slots = Vec::new();
    forest.walk(Tier::Upper, tree, &mut slots);
    slots.iter().map(|&it| forest.tree_of_upper(it)).for_each(each);
    slots.len()
}
