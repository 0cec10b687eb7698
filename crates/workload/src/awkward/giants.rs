//! Large, well-connected groups of accounts, with few links between them.

use super::builder::Builder;

/// One change moves half of all accounts to another ring.
pub(super) fn twins(graph: &mut Builder) {
    let half = graph.accounts / 2;
    for first in [0, half] {
        graph.sliding(2 * half, graph.rate.div_ceil(2), move |_, mut rng| {
            [(first + rng.below(half), first + rng.zipf(half))]
        });
    }
    // The first few accounts of each half are hubs, so they are sure to be in its giant ring.
    graph.periodic(1, 2, 1..2, move |_, mut rng| [(rng.below(10), half + rng.below(10))]);
}

/// The link that keeps a ring whole is one among hundreds of millions, and no recent change points
/// to it. Nothing tells it from the links that were made with it, until they go.
pub(super) fn old_bridges(graph: &mut Builder) {
    const PAIRS: u64 = 15;
    const AGE: u64 = 8;
    let size = graph.accounts / (PAIRS + 1);
    graph.groups(size, graph.rate);
    // The pairs take turns. Of the three links that a pair gains together, two go `AGE` epochs
    // later, along with the last turn's survivor. The third survives until the next turn.
    for life in [AGE, AGE, AGE + PAIRS] {
        graph.sliding(life, 1, move |item, mut rng| {
            let first = item % PAIRS * size;
            [(first + rng.below(size), first + size + rng.below(size))]
        });
    }
}

/// A sample of the links out of a group finds only the lowest level that it has not yet crossed.
pub(super) fn nested(graph: &mut Builder) {
    const LEVELS: u32 = 6;
    let size = graph.accounts >> LEVELS;
    graph.groups(size, graph.rate);
    for level in 0..LEVELS {
        let (side, pairs) = (size << level, 1 << (LEVELS - 1 - level));
        // From half a link an account at the lowest level, down to a single link at the top.
        let power = f64::from(LEVELS - 1 - level) / f64::from(LEVELS - 1);
        let live = pairs * libm::pow(size as f64 / 2.0, power) as u64;
        let rate = (live * graph.rate).div_ceil(graph.accounts);
        graph.sliding(live, rate, move |item, mut rng| {
            let first = item % pairs * 2 * side;
            [(first + rng.below(side), first + side + rng.below(side))]
        });
    }
}

/// Rings of every size form afresh in each epoch, from groups that are too large to move cheaply.
pub(super) fn clusters(graph: &mut Builder) {
    let size = (graph.accounts / 20).min(4000);
    graph.groups(size, graph.rate);
    graph.random(graph.accounts / size, graph.accounts / size);
}

/// Few accounts have many links each, and nearly all of those lead nowhere new.
pub(super) fn cliques(graph: &mut Builder) {
    // With an odd size, linking each member to the half that follow it makes each pair once.
    let size = (graph.accounts.isqrt() / 2).min(299) | 1;
    let pairs = size * (size - 1) / 2;
    let cliques = graph.accounts * 3 / 2 / pairs;
    graph.flickering(cliques * pairs, graph.rate, graph.rate, move |link| {
        let (first, pair) = (link / pairs * size, link % pairs);
        [(first + pair % size, first + (pair + 1 + pair / size) % size)]
    });
    let members = cliques * size;
    graph.fleeting(cliques / 2, move |_, mut rng| [(rng.below(members), rng.below(members))]);
}

/// There are no hubs, and most links are bridges.
pub(super) fn critical(graph: &mut Builder) {
    graph.random(graph.accounts / 20 * 11, graph.rate);
}
