//! Ladders and grids: deep, without hubs, and with no link that is a bridge by itself.

use super::builder::Builder;

/// Like a path, but it cannot be shortened by skipping accounts that have only two links.
pub(super) fn ladder(graph: &mut Builder) {
    cut_ladder(graph, 1);
}

/// Every ring of an epoch is made of pieces of the rings before, each held by two links.
pub(super) fn ladder_storm(graph: &mut Builder) {
    cut_ladder(graph, graph.rate);
}

/// The even accounts are one rail, and the odd accounts the other.
fn cut_ladder(graph: &mut Builder, cuts: u64) {
    let rungs = graph.accounts / 2;
    graph.fixed(rungs, |rung, _| [(2 * rung, 2 * rung + 1)]);
    graph.flickering(rungs - 1, cuts, cuts, |rung| {
        [2 * rung, 2 * rung + 1].map(|account| (account, account + 2))
    });
}

/// Each rail is laid out before its rungs are known, so the rungs join parts that lie far apart.
pub(super) fn late_rungs(graph: &mut Builder) {
    const LIFE: u64 = 12;
    let (rail, rate) = (graph.accounts / 2, 2 * graph.rate);
    graph.paths(graph.accounts, rail);
    graph.window(
        move |epoch| epoch.saturating_sub(LIFE) * rate..epoch * rate,
        move |item, _| [(4 * item % rail, rail + 4 * item % rail)],
    );
}

/// Any region has a long border, with many links across it.
pub(super) fn grid(graph: &mut Builder) {
    sparse_grid(graph, 20);
}

/// One link can join or part rings of any size, whose borders are as ragged as can be.
pub(super) fn grid_critical(graph: &mut Builder) {
    sparse_grid(graph, 2);
}

/// A grid that lacks one link in every `one_in`.
fn sparse_grid(graph: &mut Builder, one_in: u64) {
    let side = graph.accounts.isqrt();
    let links = 2 * side * (side - 1);
    graph.flickering(links, links / one_in, graph.rate, move |link| {
        let (line, place) = (link / 2 % side, link / 2 / side);
        let (across, down) = (line * side + place, place * side + line);
        [if link.is_multiple_of(2) { (across, across + 1) } else { (down, down + side) }]
    });
}

/// Thousands of links must all be gone before the ring splits, and each has a way round until then.
pub(super) fn grid_cut(graph: &mut Builder) {
    let side = graph.accounts.isqrt();
    let gaps = graph.order(side - 1);
    graph.paths(side * side, side);
    graph.sliding((side - 2) * side, side, move |item, _| {
        let above = gaps.at(item / side) * side + item % side;
        [(above, above + side)]
    });
}
