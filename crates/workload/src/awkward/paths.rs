//! Paths and cycles: the deepest graphs that there are.

use super::builder::Builder;

/// Two changes move a third of all accounts, on average.
pub(super) fn path(graph: &mut Builder) {
    cut_path(graph, 1);
}

/// Every ring of an epoch is made of pieces of the rings before.
pub(super) fn path_storm(graph: &mut Builder) {
    cut_path(graph, 2 * graph.rate);
}

fn cut_path(graph: &mut Builder, cuts: u64) {
    graph.flickering(graph.accounts - 1, cuts, cuts, |place| [(place, place + 1)]);
}

/// All the depth is new, so nothing that was prepared in earlier epochs helps.
pub(super) fn new_path(graph: &mut Builder) {
    let (links, order) = (2 * graph.rate, graph.order(graph.accounts));
    graph.fleeting(links, move |item, _| {
        let place = item + item / links;
        [(order.at(place), order.at(place + 1))]
    });
}

/// A search from the ends of each removed link, however local, adds up to a walk of the whole graph.
pub(super) fn cycles(graph: &mut Builder) {
    let length = (graph.accounts / 10).min(4000);
    let (cycles, order) = (graph.accounts / length, graph.order(length));
    // Consecutive items belong to different cycles, so each cycle lacks exactly two links.
    graph.sliding(cycles * (length - 2), 2 * cycles, move |item, _| {
        let (first, place) = (item % cycles * length, order.at(item / cycles));
        [(first + place, first + (place + 1) % length)]
    });
}

/// No removed link splits the ring, but each takes a long search to prove it.
pub(super) fn chords(graph: &mut Builder) {
    const LONGEST: u64 = 2000;
    let accounts = graph.accounts;
    graph.paths(accounts, accounts);
    graph.fleeting(2 * graph.rate, move |_, mut rng| {
        let start = rng.below(accounts - LONGEST);
        [(start, start + 2 + rng.below(LONGEST - 1))]
    });
}

/// If neighbours are kept on one worker, that worker gets every change.
pub(super) fn hot_spot(graph: &mut Builder) {
    const WIDTH: u64 = 1000;
    let (links, spots) = (2 * graph.rate, graph.order(graph.accounts - WIDTH));
    graph.paths(graph.accounts, graph.accounts);
    graph.fleeting(links, move |item, mut rng| {
        let first = spots.at(item / links);
        [(first + rng.below(WIDTH), first + rng.below(WIDTH))]
    });
}
