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

#[test]
fn a_link_is_paid_for_from_one_of_its_ends() {
    let dense = |first: u64| (0..60 * 60).map(move |it| (first + it / 60, first + 100 + it % 60));
    let chain = [(59, 5000), (5000, 5001), (5001, 5002), (5002, 1059)];
    let run = graph(dense(0).chain(dense(1000)).chain(chain), 5001);
    let job = TestSnapshot(&run, Epoch(0));
    let length = |search: Option<Result<Search, _>>| match search.unwrap().unwrap() {
        Search::Path(path) => Some(path.len()),
        _ => None,
    };
    let to_flag = |most| length(reads::path_to_flagged(&job, 0, most).now_or_never());
    assert_eq!((to_flag(4500), to_flag(3000)), (Some(5), None));
    let between = |most| length(rings::shortest_path(&job, (0, 1000), most).now_or_never());
    assert_eq!((between(9500), between(3000)), (Some(9), None));
}
