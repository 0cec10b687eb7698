//! Tells the labels whose home is this middle their rings.
//!
//! The invariant, between repairs: each such label in a tree was last sent what `trees` has for that tree, unless that is
//! `None`. Nothing here is saved, since at a cut the labels have been told just what the forest and the top say.

use bytemuck::{Pod, Zeroable};
use fixedbitset::FixedBitSet;
use smallvec::SmallVec;
use tidewater_dataflow::Array;

use super::holders::Holders;
use crate::fetch::{BURST, prefetch};
use crate::forest::{Forest, Tier, Tree, Witness};
use crate::graph::Vertex;
use crate::ids::{ABSENT, Home, Port, Slot};
use crate::look_up::Ring;
use crate::numbering::Tags;
use crate::shard::Verdicts;
use crate::top::{FromTop, Labels, Verdict};

/// A label's tree when it was last looked at, and the alias that it was last sent, or 0.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Told {
    tree: u32,
    alias: u32,
}

/// A [`Verdict`] that never lies in two cache lines, or zeros for none. An alias has a size that no ring has.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Packed {
    id: u64,
    size: u64,
}

impl Packed {
    #[inline]
    fn of(verdict: Option<Verdict>) -> Self {
        match verdict {
            None => Self::zeroed(),
            Some(Verdict::Giant(alias)) => Self { id: alias.into(), size: u64::MAX },
            // For a moment a ring may have no accounts.
            Some(Verdict::Ring(Ring { id, size })) => Self { id, size: size + 1 },
        }
    }

    #[inline]
    fn verdict(self) -> Option<Verdict> {
        match self.size {
            0 => None,
            u64::MAX => Some(Verdict::Giant(self.id as u32)),
            size => Some(Verdict::Ring(Ring { id: self.id, size: size - 1 })),
        }
    }
}

/// What the relay reads.
#[derive(Clone, Copy)]
pub struct View<'a, 'f> {
    pub forest: &'a Forest<'f>,
    pub labels: Labels<'a>,
    pub verdicts: &'a Verdicts<'f>,
    pub tags: Tags,
}

#[derive(Default)]
pub struct Relay {
    slots: Array<Told>,
    /// In each tier, the verdict of each tree.
    trees: [Array<Packed>; 2],
    /// In each tier, what may have changed since the labels were told, and the trees that had no label then.
    changed_slots: [Vec<Slot>; 2],
    changed_trees: [Vec<u32>; 2],
    unlabelled: [Vec<u32>; 2],
    /// The ports that have a new tree, of which the top has said nothing yet. Their labels wait for that.
    awaited: FixedBitSet,
    pub holders: Holders,
    members: Vec<Slot>,
}

const LOWER: usize = Tier::Lower as usize;
const UPPER: usize = Tier::Upper as usize;

impl Witness for Relay {
    const SEES_CHANGES_IN_PLACE: bool = false;

    #[inline]
    fn slot(&mut self, tier: Tier, slot: Slot, before: &Vertex) {
        if before.home().is_none() {
            self.changed_slots[tier as usize].push(slot);
        }
    }

    #[inline]
    fn tree(&mut self, tier: Tier, tree: u32, before: &Tree) {
        let lists = if before.label == 0 { &mut self.unlabelled } else { &mut self.changed_trees };
        lists[tier as usize].push(tree);
    }
}

impl Relay {
    /// As it is when the workers know all that the forest holds.
    pub fn of(view: View) -> Self {
        let mut relay = Self::default();
        for tier in [Tier::Lower, Tier::Upper] {
            let mut trees = Array::zeros(view.forest.trees(tier).len());
            (0..)
                .zip(&mut *trees)
                .for_each(|(tree, it)| *it = Packed::of(relay.verdict(view, tier, tree)));
            relay.trees[tier as usize] = trees;
        }
        relay.changed_slots[LOWER].extend(1..view.forest.graph().len());
        relay.tell(view, &mut |_, _| {});
        relay.changed_slots[LOWER] = Vec::new();
        relay.holders.tell(|it| view.verdicts.giant(it), |_, _| {});
        relay
    }

    /// Notes that the top has spoken of a port, or will not.
    pub fn hear_of(&mut self, port: Port, tree: Option<(Tier, u32)>) {
        if port.index() < self.awaited.len() {
            self.awaited.remove(port.index());
        }
        tree.inspect(|&(tier, tree)| self.changed_trees[tier as usize].push(tree));
    }

    pub fn awaited(&self) -> Vec<Port> {
        self.awaited.ones().map(|it| Port(it as u32)).collect()
    }

    /// A lower tree goes by its own label if it has one, so that no alias of the top stands for too much at once.
    #[inline]
    fn verdict(&self, view: View, tier: Tier, number: u32) -> Option<Verdict> {
        let mut tree = Some(view.forest.tree(tier, number)).filter(|it| it.size > 0)?;
        if tree.label == 0 && tree.upper != 0 {
            tree = view.forest.tree(Tier::Upper, view.forest.ring_tree(number).1);
        }
        match view.tags.port(tree) {
            // One that is open has asked for the class of its label.
            ABSENT => (tree.shared == 0).then(|| Verdict::Ring(tree.ring())),
            port if self.awaited.contains(port.index()) => None,
            port => view.verdicts.of(port),
        }
    }

    /// Notes the trees that have got a label. Call it whenever the forest has been published.
    pub fn await_verdicts(&mut self, view: View) {
        let forest = view.forest;
        for tier in [Tier::Lower, Tier::Upper] {
            for trees in self.unlabelled[tier as usize].chunks(BURST) {
                trees.iter().for_each(|&it| forest.prefetch_tree(tier, it));
                for port in trees.iter().map(|&it| view.tags.port(forest.tree(tier, it))) {
                    if port != ABSENT {
                        self.awaited.grow_and_insert(port.index());
                    }
                }
            }
            self.changed_trees[tier as usize].append(&mut self.unlabelled[tier as usize]);
        }
    }

    /// How many changes [`Self::tell`] has to look at.
    pub fn untold(&self) -> usize {
        self.changed_trees.iter().chain(&self.changed_slots).map(Vec::len).sum()
    }

    /// Tells the labels what has changed. The forest must have been repaired and published.
    pub fn tell(&mut self, view: View, out: &mut impl FnMut(Home, FromTop)) {
        let forest = view.forest;
        self.slots.grow_to(forest.graph().len() as usize);
        for tier in [Tier::Lower, Tier::Upper] {
            self.trees[tier as usize].grow_to(forest.trees(tier).len());
        }
        let mut lower = std::mem::take(&mut self.changed_trees[LOWER]);
        for tree in std::mem::take(&mut self.changed_trees[UPPER]) {
            if self.revise(view, Tier::Upper, tree).is_some() {
                forest.walk(Tier::Upper, tree, &mut self.members);
                lower.extend(self.members.iter().map(|&it| forest.tree_of_upper(it)));
            }
        }
        lower.extend(self.changed_slots[UPPER].drain(..).map(|it| forest.tree_of_upper(it)));
        lower.chunks(BURST).for_each(|it| self.tell_trees(view, it, out));
        let mut slots = std::mem::take(&mut self.changed_slots[LOWER]);
        slots.chunks(BURST).for_each(|it| self.tell_slots(view, it, out));
        slots.clear();
        self.changed_slots[LOWER] = slots;
    }

    /// Returns a tree's verdict, if it has one that its labels have not been sent.
    #[inline]
    fn revise(&mut self, view: View, tier: Tier, tree: u32) -> Option<Verdict> {
        let verdict = self.verdict(view, tier, tree);
        let old =
            std::mem::replace(&mut self.trees[tier as usize][tree as usize], Packed::of(verdict));
        verdict.filter(|_| old != Packed::of(verdict))
    }

    fn tell_trees(&mut self, view: View, trees: &[u32], out: &mut impl FnMut(Home, FromTop)) {
        let (forest, graph) = (view.forest, view.forest.graph());
        for &tree in trees {
            forest.prefetch_tree(Tier::Lower, tree);
            prefetch(&self.trees[LOWER], tree as usize);
        }
        for tree in trees.iter().map(|&it| forest.tree(Tier::Lower, it)) {
            graph.prefetch_vertex(tree.root);
            view.verdicts.prefetch(view.tags.port(tree));
        }
        let revised = trees.iter().filter(|&&it| self.revise(view, Tier::Lower, it).is_some());
        let revised = SmallVec::<[u32; BURST]>::from_iter(revised.copied());
        let mut members = std::mem::take(&mut self.members);
        forest.walk_all(Tier::Lower, &revised, &mut members, |slots| {
            slots.iter().for_each(|&it| prefetch(&self.slots, it as usize));
            for (slot, it) in slots.iter().map(|&it| (it, graph.at(it))) {
                if it.home().is_none() {
                    self.send(
                        view,
                        slot,
                        it.tree,
                        self.trees[LOWER][it.tree as usize].verdict(),
                        out,
                    );
                }
            }
        });
        self.members = members;
    }

    fn tell_slots(&mut self, view: View, slots: &[Slot], out: &mut impl FnMut(Home, FromTop)) {
        for &slot in slots {
            prefetch(&self.slots, slot as usize);
            view.forest.graph().prefetch_vertex(slot);
        }
        for tree in slots.iter().map(|&it| view.forest.graph().at(it).tree) {
            prefetch(&self.trees[LOWER], tree as usize);
        }
        for &slot in slots {
            let vertex = view.forest.graph().at(slot);
            if vertex.home().is_none() && self.slots[slot as usize].tree != vertex.tree {
                self.send(
                    view,
                    slot,
                    vertex.tree,
                    self.trees[LOWER][vertex.tree as usize].verdict(),
                    out,
                );
            }
        }
    }

    /// Without a verdict, the label is in no tree, or keeps its alias until it is sent one.
    #[inline]
    fn send(
        &mut self,
        view: View,
        slot: Slot,
        tree: u32,
        verdict: Option<Verdict>,
        out: &mut impl FnMut(Home, FromTop),
    ) {
        let alias = match verdict {
            Some(Verdict::Giant(alias)) => alias,
            None if tree != 0 => self.slots[slot as usize].alias,
            _ => 0,
        };
        let old = std::mem::replace(&mut self.slots[slot as usize], Told { tree, alias }).alias;
        if old == alias && (alias != 0 || verdict.is_none()) {
            return;
        }
        let label = view.labels.label(slot);
        for (alias, delta) in [(old, -1), (alias, 1)].into_iter().filter(|it| it.0 != 0) {
            self.holders.count(alias, label.worker(), delta);
        }
        verdict.inspect(|&verdict| out(label.worker(), FromTop::Verdict { label, verdict }));
    }
}
