//! Tells the labels their rings, once an epoch's last repair has finished.
//!
//! It is the forest's witness, and so knows what the epoch has changed. Nothing of it is saved, since at a cut the
//! workers have been told just what the forest holds.

use fixedbitset::FixedBitSet;

use super::aliases::Aliases;
use super::messages::{FromTop, Verdict};
use super::slots::Labels;
use crate::fetch::prefetch;
use crate::forest::{Cursor, Forest, Tier, Tree, Witness};
use crate::graph::Vertex;
use crate::look_up::Ring;

/// A set of numbers, in the order in which they came.
#[derive(Default)]
struct Changed {
    list: Vec<u32>,
    bits: FixedBitSet,
}

impl Changed {
    #[inline]
    fn insert(&mut self, number: u32) {
        if self.bits.len() <= number as usize {
            self.bits.grow(2 * number as usize + 64);
        }
        if !self.bits.put(number as usize) {
            self.list.push(number);
        }
    }

    fn clear(&mut self) {
        self.list.drain(..).for_each(|it| self.bits.remove(it as usize));
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    #[default]
    Idle,
    Raise,
    Lower,
    Trees,
    Labels,
    Giants,
}

#[derive(Default)]
pub struct Verdicts {
    giant: u64,
    step: Step,
    cursor: Cursor,
    slots: Changed,
    trees: Changed,
    upper_trees: Changed,
    /// The alias that each slot's label has been told, or 0.
    told: Vec<u32>,
    aliases: Aliases,
    members: Vec<u32>,
}

impl Witness for Verdicts {
    #[inline]
    fn slot(&mut self, tier: Tier, slot: u32, _: &Vertex) {
        if tier == Tier::Lower {
            self.slots.insert(slot);
        }
    }

    #[inline]
    fn tree(&mut self, tier: Tier, tree: u32, _: &Tree) {
        if tier == Tier::Lower { &mut self.trees } else { &mut self.upper_trees }.insert(tree);
    }
}

fn ring_of(forest: &Forest, tree: u32) -> Ring {
    let (tier, tree) = forest.ring_tree(tree);
    forest.tree(tier, tree).ring()
}

impl Verdicts {
    /// As they are when the workers know all that the forest holds.
    pub fn of(forest: &Forest, labels: Labels, giant: u64) -> Self {
        let mut it = Self { giant, ..Self::default() };
        for (slot, vertex) in (0..).zip(forest.graph().vertices()) {
            let alias = it.giant_of(forest, vertex.tree).map_or(0, |_| vertex.tree);
            it.told.push(alias);
            if alias != 0 {
                it.aliases.hold(alias, labels.worker(slot), 1);
                it.trees.insert(alias);
            }
        }
        for &alias in &it.trees.list {
            it.aliases.tell(alias, Some(ring_of(forest, alias)), &mut |_, _| {});
        }
        it.trees.clear();
        it
    }

    pub fn is_sending(&self) -> bool {
        self.step != Step::Idle
    }

    fn giant_of(&self, forest: &Forest, tree: u32) -> Option<Ring> {
        let ring = (forest.tree(Tier::Lower, tree).size > 0).then(|| ring_of(forest, tree));
        ring.filter(|it| it.size >= self.giant)
    }

    /// Returns `None` if the budget was spent first.
    pub fn send(
        &mut self,
        forest: &Forest,
        labels: Labels,
        budget: &mut usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<()> {
        loop {
            let (step, mut cursor) = (self.step, self.cursor);
            let has_ended = cursor.run(budget, |at| match step {
                Step::Idle => None,
                Step::Raise => self.raise(forest, at),
                Step::Lower => self.lower(forest, at),
                Step::Trees => self.tell_tree(forest, labels, at, out),
                Step::Labels => self.tell_label(forest, labels, at, out),
                Step::Giants => {
                    let alias = *self.trees.list.get(at)?;
                    let ring = self.giant_of(forest, alias);
                    Some(self.aliases.tell(alias, ring, out))
                }
            });
            self.cursor = cursor;
            has_ended?;
            self.step = match step {
                Step::Idle => {
                    self.told.resize(forest.graph().vertices().len(), 0);
                    Step::Raise
                }
                Step::Raise => Step::Lower,
                Step::Lower => Step::Trees,
                Step::Trees => Step::Labels,
                Step::Labels => {
                    self.aliases.pair();
                    Step::Giants
                }
                Step::Giants => {
                    self.slots.clear();
                    self.trees.clear();
                    self.upper_trees.clear();
                    self.step = Step::Idle;
                    return Some(());
                }
            };
        }
    }

    /// A ring changes as a whole, so that all its aliases agree on what it continues.
    fn raise(&mut self, forest: &Forest, at: usize) -> Option<usize> {
        self.trees.list.get(at + 12).inspect(|&&it| forest.prefetch_tree(Tier::Lower, it));
        if let (Tier::Upper, tree) = forest.ring_tree(*self.trees.list.get(at)?) {
            self.upper_trees.insert(tree);
        }
        Some(1)
    }

    fn lower(&mut self, forest: &Forest, at: usize) -> Option<usize> {
        let tree = *self.upper_trees.list.get(at)?;
        let size = forest.tree(Tier::Upper, tree).size as usize;
        if size > 0 {
            forest.walk(Tier::Upper, tree, &mut self.members);
            self.members.iter().for_each(|&it| self.trees.insert(forest.tree_of_upper(it)));
        }
        Some(1 + size)
    }

    /// Tells every label of a ring that is no giant. Those of a new giant are left for the next step.
    fn tell_tree(
        &mut self,
        forest: &Forest,
        labels: Labels,
        at: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<usize> {
        let ahead = |by: usize| self.trees.list.get(at + by).copied();
        let root =
            |tree| Some(forest.tree(Tier::Lower, tree)).filter(|it| it.size > 0).map(|it| it.root);
        ahead(15).inspect(|&it| forest.prefetch_tree(Tier::Lower, it));
        ahead(10).and_then(root).inspect(|&it| forest.graph().prefetch_vertex(it));
        ahead(5).and_then(root).inspect(|&it| forest.graph().prefetch_neighbours(it));
        let tree = ahead(0)?;
        let it = forest.tree(Tier::Lower, tree);
        if it.size == 0 {
            return Some(1);
        }
        let ring = ring_of(forest, tree);
        let (is_giant, was_giant) = (ring.size >= self.giant, self.aliases.told(tree).is_some());
        if is_giant && was_giant {
            self.aliases.flow(tree, ring, it.accounts as i64);
            return Some(2);
        }
        forest.walk(Tier::Lower, tree, &mut self.members);
        for &slot in &self.members {
            if is_giant || was_giant {
                self.slots.insert(slot);
            }
            if !is_giant {
                let verdict = Verdict::Ring(ring);
                out(labels.worker(slot), FromTop::Verdict { label: labels.label(slot), verdict });
            }
        }
        Some(1 + self.members.len())
    }

    /// Tells a label if it has another alias.
    fn tell_label(
        &mut self,
        forest: &Forest,
        labels: Labels,
        at: usize,
        out: &mut impl FnMut(u16, FromTop),
    ) -> Option<usize> {
        if let Some(&slot) = self.slots.list.get(at + 16) {
            forest.prefetch_vertex(slot);
            prefetch(&self.told, slot as usize);
        }
        self.slots.list.get(at + 8).inspect(|&&it| forest.prefetch_tree_of(it));
        let slot = *self.slots.list.get(at)?;
        let tree = forest.graph().at(slot).tree;
        let giant = self.giant_of(forest, tree);
        let new = giant.map_or(0, |_| tree);
        let old = std::mem::replace(&mut self.told[slot as usize], new);
        if old == new {
            return Some(2);
        }
        let worker = labels.worker(slot);
        if old != 0 {
            self.aliases.hold(old, worker, -1);
        }
        if let Some(ring) = giant {
            let homes = forest.totals_of(Tier::Lower, slot).accounts as i64;
            self.aliases.flow(old, ring, homes);
            self.aliases.flow(new, ring, -homes);
            self.aliases.hold(new, worker, 1);
            out(
                worker,
                FromTop::Verdict { label: labels.label(slot), verdict: Verdict::Giant(new) },
            );
        }
        Some(6)
    }
}
