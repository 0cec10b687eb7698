//! Which messages solving needs.

use std::cell::RefCell;

use tidewater::TestCluster;

use super::Message;
use crate::{Change, LINKS, Limits, dataflow_within};

thread_local! {
    /// The messages that have been handled, while a test is watching. A test cluster has one thread.
    pub static HANDLED: RefCell<Option<Vec<Message>>> = const { RefCell::new(None) };
}

fn cluster(limits: Limits, seed: u64) -> TestCluster {
    TestCluster::new(move |scope: &_| dataflow_within(scope, limits), 2, 8, seed).unwrap()
}

/// Runs an epoch that adds these links.
fn messages(run: &mut TestCluster, links: impl IntoIterator<Item = (u64, u64)>) -> Vec<Message> {
    HANDLED.set(Some(Vec::new()));
    let changes = links.into_iter().map(|(from, to)| Change { from, to, delta: 1 });
    run.feed(LINKS, &Vec::from_iter(changes));
    run.finish_epoch();
    HANDLED.take().unwrap()
}

fn searched(messages: Vec<Message>) -> bool {
    messages.iter().any(|it| matches!(it, Message::Cells(..)))
}

#[test]
fn pairs_whose_probes_were_sent_ahead_are_solved_with_no_message() {
    let needed = |limits, seed| {
        let mut run = cluster(limits, seed);
        run.finish_epoch();
        let is_empty = |it: &_| matches!(it, Message::Edges(_, edges) if edges.sets == 0);
        messages(&mut run, [(1, 2)]).iter().filter(|it| !is_empty(it)).count()
    };
    for seed in 0..10 {
        assert_eq!(needed(Limits::default(), seed), 0);
        assert!(needed(Limits { ahead: 0, ..Limits::default() }, seed) > 0);
    }
}

#[test]
fn a_link_that_took_a_search_to_find_is_not_searched_for_again() {
    let limits = Limits { heavy: 256, block: 2048, ..Limits::default() };
    let clique =
        |first: u64| (0..100).flat_map(move |a| (0..a).map(move |b| (first + a, first + b)));
    for seed in 0..3 {
        let mut run = cluster(limits, seed);
        messages(&mut run, clique(0).chain(clique(100)));
        (0..3).for_each(|_| _ = run.finish_epoch());
        assert!(searched(messages(&mut run, [(50, 150)])));
        assert!(!searched(messages(&mut run, [])));
    }
}

#[test]
fn short_new_chains_need_no_forest_even_beside_a_hot_account() {
    for spokes in [0, 200] {
        let mut run = cluster(Limits { hot: 64, ..Limits::default() }, 0);
        run.finish_epoch();
        let chains = (0..4000).filter(|it| it % 40 > 0).map(|it| (it - 1, it));
        let all = messages(&mut run, chains.chain((0..spokes).map(|it| (5000, 6000 + it))));
        assert!(!all.iter().any(|it| matches!(it, Message::Find(..) | Message::Unite(..))));
        assert!(spokes > 0 || !all.iter().any(|it| matches!(it, Message::Report(_))));
        assert!(all.len() <= 2 * 4000, "{}", all.len());
    }
}
