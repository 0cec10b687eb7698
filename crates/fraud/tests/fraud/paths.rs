//! A search gives up only once it has read as many different links, or gone as deep, as it may.

use futures_util::FutureExt;
use tidewater::{Epoch, Ids, TestCluster, TestSnapshot};
use tidewater_fraud::{self as fraud, Mark, reads};
use tidewater_rings::{self as rings, Limits, Search};

fn graph(links: impl Iterator<Item = (u64, u64)>, flagged: u64) -> TestCluster {
    let job = |scope: &_| fraud::dataflow(scope, &Ids::Numbers, Limits::default());
    let mut run = TestCluster::new(job, 1, 2, 0).unwrap();
    run.feed(rings::LINKS, &Vec::from_iter(links.map(|(from, to)| (from, to, 1i8))));
    run.feed(fraud::FLAGS, &[Mark { account: flagged, value: true }]);
    run.finish_epoch();
    run
}

#[test]
fn links_that_are_read_again_are_not_paid_for_again() {
    let customers = |merchant: u64| {
        (merchant * 10_000..).take(4200).chain([90_000]).map(move |it| (merchant, it))
    };
    let run = graph(customers(1).chain(customers(2)), 0);
    let found =
        rings::shortest_path(&TestSnapshot(&run, Epoch(0)), (10_000, 20_000), 9500).now_or_never();
    assert_eq!(found.unwrap().unwrap(), Search::Path(vec![10_000, 1, 90_000, 2, 20_000]));
}

#[test]
fn a_level_with_a_small_hub_costs_no_more_than_another() {
    let links_of = |hub: u64| (hub * 1000..).take(200).chain([hub + 1]).map(move |it| (hub, it));
    let run = graph((1..=40).flat_map(links_of), 41);
    let search = |per_level: usize| {
        reads::path_to_flagged(&TestSnapshot(&run, Epoch(0)), 1, 40 * per_level).now_or_never()
    };
    assert_eq!(search(260).unwrap().unwrap(), Search::Path(Vec::from_iter(1..=41)));
    assert_eq!(search(200).unwrap().unwrap(), Search::OverLimit);
}
