//! A forest against a union-find, with any budget and tiny bounds, through restores and rollbacks.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;

use super::audit::audit;
use super::tiers::{Forest, SavedForest};
use super::tree::{Bounds, Totals, Tree};
use super::trial::{self, Links, any_budget, term, tiny_bounds, total};
use super::witness::{Tier, Witness};
use crate::change::mix;
use crate::graph::Vertex;
use crate::look_up::Ring;

#[derive(Clone, Default)]
struct Model {
    links: Links,
    vertices: Vec<Vertex>,
    digest: u64,
}

/// Keeps what each vertex and tree first held.
#[derive(Default)]
struct Before {
    slots: BTreeMap<(Tier, u32), Vertex>,
    trees: BTreeMap<(Tier, u32), Tree>,
}

impl Witness for Before {
    fn slot(&mut self, tier: Tier, slot: u32, before: &Vertex) {
        self.slots.entry((tier, slot)).or_insert(*before);
    }

    fn tree(&mut self, tier: Tier, tree: u32, before: &Tree) {
        self.trees.entry((tier, tree)).or_insert(*before);
    }
}

impl Before {
    fn all_of(forest: &Forest) -> Self {
        let mut all = Self::default();
        for tier in [Tier::Lower, Tier::Upper] {
            (0..).zip(forest.graph_of(tier).vertices()).for_each(|(at, it)| all.slot(tier, at, it));
            (0..).zip(forest.trees(tier)).for_each(|(at, it)| all.tree(tier, at, it));
        }
        all
    }

    /// Checks that it and the forest together give all that the forest held.
    fn rewinds(&self, forest: &Forest, to: &Self) {
        let seen = |it: &Vertex| (it.id, it.tree, it.home(), it.ghosts(), it.is_shared());
        for (&(tier, slot), old) in &to.slots {
            let it = self.slots.get(&(tier, slot)).unwrap_or(forest.vertex(tier, slot));
            assert_eq!(seen(it), seen(old));
        }
        for (&(tier, tree), old) in &to.trees {
            assert_eq!(self.trees.get(&(tier, tree)).unwrap_or(forest.tree(tier, tree)), old);
        }
    }
}

fn slot(index: usize) -> u32 {
    index as u32 + 1
}

fn change(forest: &mut Forest, model: &mut Model, random: &mut Rng, witness: &mut Before) {
    let vertices = model.vertices.len();
    for (a, b, delta, old) in model.links.change(vertices, random) {
        assert_eq!(forest.add(slot(b), slot(a), delta, witness), old);
    }
    for _ in 0..random.usize(..6) {
        let (index, id, choice) = (random.usize(..vertices), random.u64(..), random.u8(..8));
        let change = |it: &mut Vertex| match choice {
            0 => it.set_home(Some(7)),
            1 if it.home().is_none() => it.set_ghosts(1 + id as u16 % 3),
            2 | 3 => it.id = id,
            _ => it.set_home(None),
        };
        change(&mut model.vertices[index]);
        forest.update(slot(index), witness, change);
    }
}

/// Returns the digest of the rings that are whole here.
fn check(forest: &Forest, model: &Model, giant: u64) -> u64 {
    audit(forest);
    let ends = (0..model.vertices.len())
        .flat_map(|a| forest.graph().ends(slot(a)).map(move |(b, sum)| ((a, b as usize - 1), sum)));
    let both_ways = model.links.0.iter().flat_map(|(&(a, b), &sum)| [((a, b), sum), ((b, a), sum)]);
    assert_eq!(BTreeMap::from_iter(ends), BTreeMap::from_iter(both_ways));
    let (mut digest, mut members) = (0u64, Vec::new());
    for group in model.links.groups(model.vertices.len()) {
        let (copies, tree) =
            (group.iter().map(|&it| model.vertices[it]), forest.graph().at(slot(group[0])).tree);
        if group.len() == 1 && model.vertices[group[0]].ghosts() == 0 {
            assert_eq!(tree, 0);
            continue;
        }
        let totals = total(copies.clone().filter(|it| it.home().is_none()).map(|it| Totals {
            sum: mix(it.id),
            least: it.id,
            accounts: 1,
        }));
        let (tier, whole) = forest.ring_tree(tree);
        let is_open = copies.clone().any(|it| it.is_shared()) || totals.accounts >= giant;
        assert_eq!(forest.tree(tier, whole).own_totals(), totals);
        assert_eq!(forest.is_open(forest.tree(tier, whole)), is_open);
        forest.ring_members(Tier::Lower, tree, &mut members);
        members.sort();
        assert!(members.iter().copied().eq(group.iter().map(|&it| slot(it))));
        digest = digest.wrapping_add(if is_open { 0 } else { term(totals) });
    }
    digest
}

/// Checks that whoever publishes the forest hears of each tree's new totals, and of each shared vertex's new tree.
fn check_news(forest: &mut Forest, old: &Before) {
    for tier in [Tier::Lower, Tier::Upper] {
        let (touched, moved) =
            (BTreeMap::from_iter(forest.take_touched(tier)), forest.take_moved(tier));
        for (tree, it) in (0..).zip(forest.trees(tier)) {
            let old = old.trees.get(&(tier, tree)).copied().unwrap_or_default();
            assert_eq!(touched.get(&tree).copied().unwrap_or(it.own_totals()), old.own_totals());
            assert!(touched.contains_key(&tree) || forest.is_open(it) == forest.is_open(&old));
        }
        let place = |it: &Vertex| if it.is_shared() { it.tree } else { 0 };
        for (slot, it) in (0..).zip(forest.graph_of(tier).vertices()) {
            assert!(
                old.slots.get(&(tier, slot)).map_or(0, place) == place(it) || moved.contains(&slot)
            );
        }
    }
}

#[test]
fn trees_and_seams_equal_a_union_find_with_any_budget() {
    (0..300).into_par_iter().for_each(|seed| {
        let random = &mut Rng::with_seed(seed);
        let bounds = tiny_bounds(random);
        let vertices =
            Vec::from_iter((0..4 << random.u8(..8)).map(|_| Vertex::at_home(random.u64(..))));
        trial::run(seed, Model { vertices, ..Model::default() }, move |scope| {
            let saved = SavedForest::new(scope, "forest", bounds);
            move |model: &mut Model, epoch, random: &mut Rng, breaks_off| {
                if epoch == 0 {
                    model.vertices.iter().for_each(|&it| _ = saved.lock().push(it));
                }
                for _ in 0..random.u8(1..4) {
                    let (old, witness) = (Before::all_of(&saved.lock()), &mut Before::default());
                    saved.lock().close_seams(random.usize(..3), epoch, witness);
                    change(&mut saved.lock(), model, random, witness);
                    let budget = any_budget(random);
                    if saved.lock().is_shattered() || mix(random.get_seed()).is_multiple_of(8) {
                        saved.lock().uproot();
                    }
                    while !saved.lock().repair(&mut { budget }, witness) {
                        if breaks_off && random.u8(..20) == 0 {
                            return;
                        }
                    }
                    let forest = &mut saved.lock();
                    model.digest = model.digest.wrapping_add(forest.take_digest());
                    assert_eq!(
                        [model.digest, forest.whole_digest()],
                        [check(forest, model, bounds.giant); 2]
                    );
                    witness.rewinds(forest, &old);
                    check_news(forest, &old);
                }
            }
        });
    });
}

#[test]
fn a_large_tree_that_loses_its_root_keeps_its_number_and_is_not_placed_again() {
    let bounds = Bounds { small: 32, full: 1 << 20, giant: u64::MAX };
    trial::run(1, (), move |scope| {
        let saved = SavedForest::new(scope, "forest", bounds);
        move |_: &mut (), epoch, _: &mut Rng, _| {
            if epoch > 0 {
                return;
            }
            let (forest, budget) = (&mut saved.lock(), &mut { usize::MAX });
            (0..50).for_each(|id| _ = forest.push(Vertex::at_home(id)));
            (1..50).for_each(|it| _ = forest.add(it, it + 1, 1, &mut ()));
            assert!(forest.repair(budget, &mut ()));
            let (tree, placed) = (forest.graph().at(50).tree, forest.placed());
            assert_eq!(forest.tree(Tier::Lower, tree).root, 1);

            forest.add(2, 3, -1, &mut ());
            assert!(forest.repair(budget, &mut ()));
            audit(forest);
            assert_eq!((forest.graph().at(50).tree, forest.placed() - placed), (tree, 2));
            assert_eq!(forest.tree(Tier::Lower, tree).ring(), Ring { id: 2, size: 48 });
        }
    });
}

#[test]
fn a_huge_tree_finds_its_next_smallest_ids_before_it_needs_them() {
    let bounds = Bounds { small: 32, full: 1 << 20, giant: u64::MAX };
    trial::run(1, (), move |scope| {
        let saved = SavedForest::new(scope, "forest", bounds);
        move |_: &mut (), epoch, _: &mut Rng, _| {
            if epoch > 0 {
                return;
            }
            let (forest, hub) = (&mut saved.lock(), 300);
            (1..=hub).for_each(|id| _ = forest.push(Vertex::at_home(id.into())));
            (1..hub).for_each(|it| _ = forest.add(it, hub, 1, &mut ()));
            assert!(forest.repair(&mut { usize::MAX }, &mut ()));
            for oldest in 1..200 {
                (0..3).for_each(|_| forest.close_seams(1, 0, &mut ()));
                forest.add(oldest, hub, -1, &mut ());
                let mut budget = 1000;
                assert!(forest.repair(&mut budget, &mut ()));
                assert!(budget > 950, "the repair has searched the tree");
                let tree = forest.tree(Tier::Lower, forest.graph().at(hub).tree);
                assert_eq!(tree.least, u64::from(oldest) + 1);
            }
        }
    });
}

#[test]
fn a_shattered_forest_is_uprooted_for_less_and_its_largest_tree_keeps_its_number() {
    let dataflow = |scope: &tidewater_dataflow::Scope| {
        let bounds = Bounds { small: 32, full: 1 << 20, giant: 256 };
        let saved = ["walked", "uprooted"].map(|name| SavedForest::new(scope, name, bounds));
        scope.epochs().inspect(move |_, ()| {
            let costs = [false, true].map(|uproots| {
                let (forest, mut budget) = (&mut saved[usize::from(uproots)].lock(), usize::MAX);
                (0..4000).for_each(|it| _ = forest.push(Vertex::at_home(it)));
                (1..4000).for_each(|it| _ = forest.add(it, it + 1, 1, &mut ()));
                assert!(!forest.is_shattered() && forest.repair(&mut { budget }, &mut ()));
                let number = forest.graph().at(1).tree;
                forest.add(3990, 3991, -1, &mut ());
                assert!(!forest.is_shattered());
                for at in (20..3980).step_by(20) {
                    forest.add(at, at + 1, -1, &mut ());
                    forest.add(at, at + 20, 1, &mut ());
                }
                assert!(forest.is_shattered());
                uproots.then(|| forest.uproot());
                assert!(forest.repair(&mut budget, &mut ()));
                audit(forest);
                assert_eq!(forest.graph().at(3000).tree, number);
                usize::MAX - budget
            });
            assert!(3 * costs[1] < 2 * costs[0], "{costs:?}");
        });
    };
    tidewater_dataflow::TestCluster::new(dataflow, 1, 1, 0).unwrap().finish_epoch();
}
