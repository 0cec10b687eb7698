//! Trees, in which every removed link splits a ring unless another change mends it.

use super::builder::Builder;
use crate::rng::Rng;

/// A removed link can have any share of the graph below it.
pub(super) fn tree(graph: &mut Builder) {
    rewired(graph, graph.accounts);
}

/// News that moves one link at a time takes tens of thousands of rounds.
pub(super) fn deep_tree(graph: &mut Builder) {
    rewired(graph, graph.accounts.isqrt());
}

/// A tree in which each account's parent is among the `reach` before it.
fn rewired(graph: &mut Builder, reach: u64) {
    let (children, tenth) = (graph.accounts - 1, graph.rate.div_ceil(10));
    let order = graph.order(children);
    let to_parent = move |place, mut rng: Rng| {
        let child = 1 + order.at(place);
        (child, child - 1 - rng.below(child.min(reach)))
    };
    // A few children draw a parent in every epoch, and may get none. The rest take turns to move.
    graph.fleeting(tenth, move |item, mut rng| {
        rng.chance(0.75).then(|| to_parent(item % tenth, rng))
    });
    let rest = children - tenth;
    graph.sliding(rest, 8 * tenth, move |item, rng| [to_parent(tenth + item % rest, rng)]);
    graph.random(tenth, tenth);
}

/// Subtrees have 1, 600 or 360,000 accounts, so none is of a handy size to keep together.
pub(super) fn broom(graph: &mut Builder) {
    const CHILDREN: u64 = 600;
    let parents = graph.accounts / CHILDREN;
    let leaves = graph.accounts - parents;
    graph.fixed(parents - 1, |item, _| [(item + 1, item / CHILDREN)]);
    graph.sliding(leaves, 2 * graph.rate, move |item, mut rng| {
        [(parents + item % leaves, rng.below(parents))]
    });
}

/// A ring that was cheap to keep in one place grows 45 times larger, from rings that were not in it.
pub(super) fn caterpillar(graph: &mut Builder) {
    const LEG: u64 = 44;
    let (legs, rate) = (graph.accounts / (LEG + 1), 2 * graph.rate);
    let spine = legs * LEG;
    graph.paths(spine, LEG);
    graph.fixed(legs - 1, move |item, _| [(spine + item, spine + item + 1)]);
    graph.window(
        move |epoch| (epoch * rate).saturating_sub(legs)..epoch * rate,
        move |item, mut rng| [(item % legs * LEG, spine + rng.below(legs))],
    );
}
