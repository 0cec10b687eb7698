//! Graphs that are easy in themselves, but that arrive in an awkward way.

use super::builder::{Builder, Link};
use crate::rng::Rng;

/// Whatever is special about loading epoch 0 is of no use.
pub(super) fn late_graph(graph: &mut Builder) {
    let accounts = graph.accounts;
    graph.periodic(accounts / 2 * 3, 20, 3..13, move |_, rng| [to_hub(accounts, rng)]);
}

/// Every change has the same key, in one direction or the other, and only the last one matters.
pub(super) fn one_pair(graph: &mut Builder) {
    let half = graph.accounts / 2;
    let (one, other) = (half - 1, 2 * half - 1);
    graph.trees(half, 0);
    graph.periodic(4 * graph.rate, 2, 1..2, move |item, _| {
        [if item.is_multiple_of(2) { (one, other) } else { (other, one) }]
    });
}

/// A job that takes a sum other than zero for a link, or drops an early remove, gets these wrong.
pub(super) fn negative(graph: &mut Builder) {
    // Three turns must fit in half of the accounts, or a pair would be in both windows at once.
    let half = graph.accounts / 2;
    let rate = graph.rate.min(half / 3);
    graph.paths(graph.accounts, 4);
    let (left, right) = (graph.order(half), graph.order(half));
    let pair = move |item, _| [(left.at(item), half + right.at(item))];
    let turn = move |turn: u64| turn * rate..(turn + 1) * rate;
    graph.window(move |epoch| turn(epoch + 2), pair).negate();
    graph.window(turn, pair);
}

/// A hash that trusts an id's low bits puts every account in one place. `Accounts` makes the ids.
pub(super) fn colliding_ids(graph: &mut Builder) {
    let accounts = graph.accounts;
    graph.sliding(accounts / 2 * 3, graph.rate, move |_, rng| [to_hub(accounts, rng)]);
}

/// A link from any account to one that is likely to have many.
fn to_hub(accounts: u64, mut rng: Rng) -> Link {
    (rng.below(accounts), rng.early(accounts))
}
