//! Checks a repaired forest's invariants. A broken one would give a wrong answer only if later changes leant on it.

use std::collections::BTreeMap;

use super::tiers::Forest;
use super::tree::{Totals, Tree};
use super::witness::Tier;
use crate::graph::Vertex;

pub fn audit(forest: &Forest) {
    assert!(!forest.needs_repair());
    assert_eq!(forest.size(), forest.trees(Tier::Lower).iter().map(|it| it.size).sum::<u32>());
    let seams = audit_tier(forest, Tier::Lower);
    assert_eq!(audit_tier(forest, Tier::Upper), BTreeMap::new(), "the upper forest has no seams");
    let (upper, mut lifted) = (forest.graph_of(Tier::Upper), BTreeMap::new());
    for slot in 1..upper.len() {
        let tree = forest.tree_of_upper(slot);
        assert_eq!(tree != 0, upper.at(slot).is_linked());
        if tree != 0 {
            let it = forest.tree(Tier::Lower, tree);
            assert_eq!((it.upper, it.totals()), (slot, forest.totals_of(Tier::Upper, slot)));
            assert_eq!(it.shared > 0, upper.at(slot).is_shared());
        }
        lifted.extend(upper.ends(slot).map(|(far, sum)| ((tree, forest.tree_of_upper(far)), sum)));
    }
    assert_eq!(seams, lifted, "the upper forest counts the links between trees");
    for (tree, it) in (0..).zip(forest.trees(Tier::Lower)).filter(|it| it.1.upper != 0) {
        assert_eq!(forest.tree_of_upper(it.upper), tree);
    }
}

/// Returns how many links there are from each tree to each other.
fn audit_tier(forest: &Forest, tier: Tier) -> BTreeMap<(u32, u32), i64> {
    let (graph, mut seams) = (forest.graph_of(tier), BTreeMap::new());
    let mut trees = vec![Tree { least: u64::MAX, ..Tree::default() }; forest.trees(tier).len()];
    for (slot, it) in (0..).zip(graph.vertices()) {
        assert_eq!(it.tree != 0, it.is_linked(), "{it:?} is in a tree just if it is linked");
        assert_eq!(graph.neighbours(slot).count(), it.degree() as usize);
        assert!(!it.is(Vertex::QUEUED));
        if it.tree == 0 {
            continue;
        } else if it.parent == 0 {
            assert_eq!(forest.tree(tier, it.tree).root, slot);
        } else {
            let parent = graph.at(it.parent);
            assert!(
                graph.has_link(slot, it.parent) && parent.tree == it.tree && parent.rank < it.rank
            );
        }
        let tree = &mut trees[it.tree as usize];
        tree.add(forest.totals_of(tier, slot), false);
        (tree.size, tree.shared) = (tree.size + 1, tree.shared + u32::from(it.is_shared()));
        for other in
            graph.neighbours(slot).map(|far| graph.at(far).tree).filter(|&far| far != it.tree)
        {
            *seams.entry((it.tree, other)).or_default() += 1;
        }
    }
    for (counted, it) in trees.iter().zip(forest.trees(tier)) {
        let totals = if it.size > 0 { it.totals() } else { Totals::NONE };
        assert_eq!((counted.size, counted.shared, counted.totals()), (it.size, it.shared, totals));
    }
    seams
}
