//! Accounts with very many links, which no one worker should have to handle alone.

use super::builder::Builder;

/// The best linked account goes, though the ring hardly needs it.
pub(super) fn hub_loss(graph: &mut Builder) {
    graph.random(graph.accounts / 2 * 3, graph.rate);
    let order = graph.order(graph.accounts);
    come_and_go(graph, graph.hot_links, move |link| order.at(link));
}

/// One ring becomes millions in one epoch, and they become one again in another.
pub(super) fn hub_shatter(graph: &mut Builder) {
    let size = graph.accounts / graph.hot_links;
    graph.trees(size, graph.rate);
    come_and_go(graph, graph.accounts.div_ceil(size), move |tree| tree * size);
}

/// Gives the hot account `count` links, which go in epoch 5 of every 20 and return in epoch 15.
fn come_and_go(graph: &mut Builder, count: u64, far: impl Fn(u64) -> u64 + Send + Sync + 'static) {
    let hot = graph.hot;
    graph.periodic(count, 20, 15..25, move |item, _| [(far(item % count), hot)]);
}

/// Nothing says in advance which account will be hot.
pub(super) fn new_hub(graph: &mut Builder) {
    let (paths, hubs) = (2 * graph.rate, graph.order(graph.accounts));
    let length = graph.accounts / paths;
    graph.paths(paths * length, length);
    graph.fleeting(paths, move |item, _| [(item % paths * length, hubs.at(item / paths))]);
}

/// Whatever is set up for an account with many links is set up and taken down all the time.
pub(super) fn pop_up_hubs(graph: &mut Builder) {
    let (accounts, links, hubs) = (graph.accounts, 2 * graph.rate, graph.order(graph.accounts));
    let each = links.min(500);
    graph.paths(accounts, 100);
    graph.fleeting(links, move |item, mut rng| [(rng.below(accounts), hubs.at(item / each))]);
}

/// Every link of the graph, and every change, has the same account at one end.
pub(super) fn star(graph: &mut Builder) {
    let hot = graph.hot;
    graph.flickering(graph.accounts, graph.accounts / 10, graph.rate, move |leaf| [(leaf, hot)]);
}
