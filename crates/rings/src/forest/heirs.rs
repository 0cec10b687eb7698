//! Lets a large tree keep its number when most of it has been placed anew, as when it has lost its root.
//!
//! Above the shards a tree's number stands for its label or its alias. If that changed, each of the tree's ghosts would
//! have to speak, or each label below it be told again. No answer depends on this.

use fixedbitset::FixedBitSet;

use super::level::Level;
use super::tree::Tree;
use super::witness::{Tier, Witness};
use crate::fetch::push_if;
use crate::map::Map;

/// A tree is large if it has so many times as many accounts as a small one has vertices.
const LARGE: u64 = 8;
const SORTED_ONE_IN: usize = 4096;

/// Call it when both tiers have been mended, before their trees are released. Returns the cost.
pub fn keep_numbers(lower: &mut Level, upper: &mut Level, witness: &mut impl Witness) -> usize {
    let (mut cost, mut swapped) = (lower.work.arrivals.len(), Vec::new());
    for (heir, (old, accounts)) in origins(lower) {
        let (of_heir, of_old) = (lower.tree(heir).accounts, lower.tree(old));
        let remnant = if of_old.size == 0 { 0 } else { of_old.accounts };
        if 2 * accounts > of_heir
            && accounts > remnant
            && of_old.is(Tree::TOUCHED)
            && !(swapped.contains(&heir) || swapped.contains(&old))
        {
            swapped.extend([heir, old]);
            cost += swap(lower, upper, [heir, old], witness);
        }
    }
    lower.work.arrivals.clear();
    cost
}

/// For each large tree that has taken in vertices: the tree that most of their accounts came from, by a majority vote,
/// and at least how many did.
fn origins(level: &Level) -> Vec<(u32, (u32, u64))> {
    let mut origins = Map::<u32, (u32, u64)>::default();
    let large = LARGE * u64::from(level.bounds.small);
    let tree_of = |slot| level.graph.at(slot).tree;
    let arrivals = level.work.arrivals.iter().copied();
    let arrivals = arrivals.filter(|it| level.tree(tree_of(it.0)).accounts >= large);
    let mut arrivals = Vec::from_iter(arrivals);
    // A vertex may have passed through another tree. If very many have arrived, a bit for each slot is cheaper.
    if arrivals.len() < level.graph.len() as usize / SORTED_ONE_IN {
        arrivals.sort_by_key(|it| it.0);
        arrivals.dedup_by_key(|it| it.0);
    } else {
        let mut seen = FixedBitSet::with_capacity(level.graph.len() as usize);
        arrivals.retain(|it| !seen.put(it.0 as usize));
    }
    for (slot, old) in arrivals.into_iter().filter(|&(slot, old)| tree_of(slot) != old) {
        let (origin, votes) = origins.entry(tree_of(slot)).or_insert((old, 0));
        let accounts = level.totals_of(slot).accounts;
        if *origin == old {
            *votes += accounts;
        } else {
            *origin = if *votes < accounts { old } else { *origin };
            *votes = votes.abs_diff(accounts);
        }
    }
    let mut origins = Vec::from_iter(origins);
    origins.sort_unstable();
    origins
}

/// Two touched trees change numbers. Each label stays with its number.
fn swap(
    lower: &mut Level,
    upper: &mut Level,
    [a, b]: [u32; 2],
    witness: &mut impl Witness,
) -> usize {
    let walked = [a, b].map(|tree| {
        let mut members = Vec::new();
        lower.walk(tree, &mut members);
        (*lower.tree(tree), members)
    });
    for (number, (tree, members)) in [b, a].into_iter().zip(&walked) {
        for &slot in members {
            witness.slot(Tier::Lower, slot, lower.graph.at(slot));
            lower.graph.at_mut(slot).tree = number;
            push_if(&mut lower.work.moved, lower.graph.at(slot).is_shared(), slot);
        }
        witness.tree(Tier::Lower, number, lower.tree(number));
        *lower.trees.at_mut(number) = Tree { label: lower.tree(number).label, ..*tree };
        if tree.upper != 0 {
            witness.slot(Tier::Upper, tree.upper, upper.graph.at(tree.upper));
            *upper.stands_for.at_mut(tree.upper) = number;
            upper.work.moved.push(tree.upper);
        }
    }
    lower.renumber(a, b);
    walked.iter().map(|it| it.1.len()).sum()
}
