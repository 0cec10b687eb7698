//! Chooses the [class](crate::middles) of each new label, so that it lies beside its neighbour. No answer depends on it.
//!
//! A home knows its ghosts' labels, but a ghost does not know its home's. So a tree that shares nothing but one ghost
//! first *asks* that ghost's home, and has no label until it is answered or changes. That takes two hops, so a small
//! repair after the close guesses instead.

use crate::forest::{Forest, Tier};
use crate::ids::{FIRST_PORT, Label, Slot};
use crate::middles::Middles;

#[derive(Clone, Copy)]
pub enum Wish {
    Class(u32),
    /// To ask the home of this ghost.
    Ask(Slot),
}

#[derive(Default)]
pub struct Wishes {
    /// A repair asks if it has given at least so many shared vertices another tree.
    pub asks_from: usize,
    /// The ghosts whose homes have yet to be asked, and those whose homes have answered, each with a class.
    pub questions: Vec<Slot>,
    pub answers: Vec<(Slot, u32)>,
}

/// The wishes of one repair's trees. A tree's first counts.
#[derive(Default)]
pub struct ByTree(Vec<(u32, Wish)>);

/// A vertex's tree, if that is about to get a label.
#[inline]
pub fn unlabelled_tree(forest: &Forest, slot: Slot) -> Option<u32> {
    let vertex = forest.graph().at(slot);
    let is_new = |&tree: &u32| tree != 0 && forest.tree(Tier::Lower, tree).label == 0;
    Some(vertex.tree).filter(|_| vertex.is_shared()).filter(is_new)
}

/// The wish of a shared vertex of such a tree. It had the label `before`, and may have a `ghost` with a label.
#[inline]
pub fn wish_of(
    (forest, slot): (&Forest, Slot),
    (before, ghost): (Label, impl FnOnce() -> Option<Label>),
    middles: Middles,
    may_ask: bool,
) -> Option<Wish> {
    if let Some(class) = middles.class_of(before).filter(|_| before.port() >= FIRST_PORT) {
        return Some(Wish::Class(class));
    }
    let vertex = forest.graph().at(slot);
    let tree = forest.tree(Tier::Lower, vertex.tree);
    match vertex.home() {
        Some(_) if may_ask && tree.shared == 1 && tree.upper == 0 => Some(Wish::Ask(slot)),
        Some(home) => Some(Wish::Class(middles.usual_class(home))),
        None => middles.class_of(ghost()?).map(Wish::Class),
    }
}

impl ByTree {
    #[inline]
    pub fn add(&mut self, tree: u32, wish: Wish) {
        self.0.push((tree, wish));
    }

    /// Call it before [`Self::of`].
    pub fn sort(&mut self) {
        // To sort by class too would favour one.
        self.0.sort_by_key(|it| it.0);
        self.0.dedup_by_key(|it| it.0);
    }

    #[inline]
    pub fn of(&self, tree: u32) -> Option<Wish> {
        Some(self.0[self.0.binary_search_by_key(&tree, |it| it.0).ok()?].1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use tidewater_dataflow::TestCluster;

    use super::*;
    use crate::{Change, LINKS, Limits, audit, dataflow_within};

    #[test]
    fn a_new_label_lies_at_its_neighbours_middle() {
        let limits = Limits {
            middles: 4,
            workers_a_middle: 1,
            second_middles: 0,
            moved: 0,
            born: 1,
            step: 4,
            ..Limits::default()
        };
        audit::begin();
        let mut run =
            TestCluster::new(move |it: &_| dataflow_within(it, limits), 2, 16, 0).unwrap();
        // The first of every four pairs gains another in each epoch, so it has a label when the later ones come.
        let pairs = Vec::from_iter((0..1200u64).map(|it| (2 * it, 2 * it + 1)));
        let joins = |pair: u64| Vec::from_iter((0..300u64).map(|it| (8 * it, 8 * it + 2 * pair)));
        let epochs = [pairs, joins(1), joins(2), joins(3), Vec::new()];
        for links in &epochs {
            run.feed(
                LINKS,
                &Vec::from_iter(links.iter().map(|&(from, to)| Change { from, to, delta: 1 })),
            );
            run.finish_epoch();
        }
        let pictures = audit::audit(3, &epochs.concat().into_iter().map(|it| (it, 1)).collect());
        let (middles, mut classes) = (Middles::new(16, &limits), BTreeMap::<_, BTreeSet<_>>::new());
        for (account, (_, label)) in pictures.into_iter().flat_map(|it| it.ghosts) {
            classes.entry(account / 8).or_default().insert(middles.class_of(label));
        }
        let split = classes.values().filter(|it| it.len() > 1).count();
        assert!(classes.len() > 250 && split == 0, "{split} of {} rings", classes.len());
    }
}
