//! Graphs in which the accounts that belong together keep changing.

use super::builder::Builder;

/// Any grouping of neighbours is in shreds a few epochs later.
pub(super) fn shuffle(graph: &mut Builder) {
    let cuts = 2 * graph.rate;
    let accounts = graph.accounts / cuts * cuts;
    let (order, rng) = (graph.order(accounts), graph.rng());
    // Each account has one link out and one link in. The `cuts` accounts whose turn it is share
    // out the accounts that follow them by number, in a new way at each turn.
    graph.sliding(accounts, cuts, move |item, _| {
        let (turn, place) = (item / cuts, item % cuts);
        let other = turn * cuts + rng.numbered(turn as i64).permute(place, cuts);
        [(order.at(item), (order.at(other) + 1) % accounts)]
    });
}

/// Moving the smaller ring into the larger moves most of the graph in every epoch.
pub(super) fn join(graph: &mut Builder) {
    let paths = 2 * graph.rate;
    let length = graph.accounts / paths;
    graph.paths(paths * length, length);
    graph
        .fleeting(paths, move |item, mut rng| [(item % paths * length, rng.below(paths * length))]);
}

/// If each ring joins its largest neighbour, the choices form a chain that is 300 long.
pub(super) fn stairs(graph: &mut Builder) {
    let steps = graph.accounts.isqrt().min(300);
    let start_of = |step: u64| step * (step + 1) / 2;
    let flight = start_of(steps);
    let flights = graph.accounts / flight;
    graph.fixed(flights * flight, move |account, _| {
        let place = account % flight;
        (start_of((2 * place).isqrt()) != place).then(|| (account, account - 1))
    });
    graph.periodic(flights * (steps - 1), 2, 1..2, move |item, _| {
        let account = item / (steps - 1) % flights * flight + start_of(1 + item % (steps - 1));
        [(account, account - 1)]
    });
}

/// The ring is renamed in every epoch, and state that is kept for departed accounts piles up.
pub(super) fn ageing(graph: &mut Builder) {
    let reach = graph.accounts / 10;
    graph.opened_per_epoch = graph.rate.div_ceil(2);
    // An account's links are to younger accounts, so the oldest has no others when they go.
    graph.sliding(graph.accounts - reach, graph.opened_per_epoch, move |account, mut rng| {
        [(); 2].map(|()| (account, account + 1 + rng.below(reach)))
    });
}
