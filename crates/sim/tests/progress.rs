//! The share of the progress simulation that every test run includes.

use tidewater_dataflow::Pacing;
use tidewater_sim::progress::{
    Bug, OVERLAPPING, Size, Traffic, run_seed, run_seed_with_small_queues,
};
use tidewater_sim::{Failure, run_seeds};

const SEEDS: u64 = 500;

fn failures(seeds: u64, bug: Option<Bug>) -> Vec<Failure> {
    run_seeds(0..seeds, |seed| run_seed(seed, None, bug).map(drop))
}

#[test]
fn frontiers_are_never_early_backwards_or_stuck() {
    assert_eq!(failures(SEEDS, None), []);
}

#[test]
fn full_queues_never_deadlock_a_loop() {
    let size = |seed| Size::given(Some(2 + seed as u32 % 10), Some(12));
    assert_eq!(
        run_seeds(0..200, |seed| run_seed_with_small_queues(seed, size(seed)).map(drop)),
        []
    );
}

#[test]
fn a_thousand_workers_keep_twenty_epochs_of_forty_iterations_apart() {
    let reach = run_seed(0, Size::given(None, Some(1000)), None).unwrap();
    assert!(reach.is_large(), "{reach:?}");
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 0..20 {
        for bug in [None, Some(Bug::Reorder)] {
            assert_eq!(run_seed(seed, None, bug), run_seed(seed, None, bug));
        }
    }
}

#[test]
fn every_planted_bug_is_caught_for_the_harm_that_it_does() {
    for (name, bug) in Bug::NAMED {
        let harm = match bug {
            Bug::ClampNegatives | Bug::RefuseWhenFull => "stuck",
            Bug::UnnumberedFrontiers => "backwards",
            _ => "early",
        };
        let caught = |seed| run_seed(seed, None, Some(bug)).is_err_and(|why| why.starts_with(harm));
        let caught = |seed| std::panic::catch_unwind(|| caught(seed)).unwrap_or(false);
        // One of the first hundred seeds must show it, and not by luck: so must ten in a thousand.
        let finds: Vec<u64> = (0..1000).filter(|&seed| caught(seed)).take(10).collect();
        assert!(finds.len() == 10 && finds[0] < 100, "`{name}` was {harm} only in {finds:?}");
    }
}

#[test]
fn tampering_that_the_theory_allows_is_not_taken_for_a_bug() {
    for harmless in [Bug::Delay, Bug::PositivesFirst] {
        assert_eq!(failures(100, Some(harmless)), [], "{harmless:?}");
    }
}

#[test]
fn traffic_is_measured_with_all_twenty_epochs_in_flight() {
    let size = Size { machines: 4, workers: 16 };
    let traffic = Traffic::measure(size, Pacing::for_ranks(4), OVERLAPPING).unwrap();
    assert_eq!(traffic.in_flight, 20);
    // In a tree of one level, every message is to the root or from it.
    let (root, all) = (traffic.loads[0].progress, traffic.total(|load| load.progress));
    assert!(root.messages > 0.0 && (2.0 * root.messages - all.messages).abs() < 0.01);
}
