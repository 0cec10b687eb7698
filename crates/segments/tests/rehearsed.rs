//! Segments against the oracle: all the default algorithm's trials, and a few of their own.

#[path = "../../rings/tests/rehearsed/any_graph.rs"]
mod any_graph;
#[path = "../../rings/tests/rehearsed/cases.rs"]
mod cases;
#[path = "../../rings/tests/rehearsed/every_shape.rs"]
mod every_shape;
#[path = "../../rings/tests/rehearsed/trial.rs"]
mod trial;

use cases::{add, chain, remove};
use every_shape::check_every_shape;
use tidewater::Epoch;
use tidewater_segments::{self as subject, Limits};
use trial::{Ending, Trial};

/// Low limits, under which a graph of thousands is still quick.
fn brisk(random: &mut fastrand::Rng) -> Limits {
    Limits { step: 500, in_flight: 2000, ..Limits::tiny(random) }
}

#[test]
fn every_shape_is_right_when_it_fills_many_blocks() {
    let (degree, cached, heavy, block, bulk) = (12, 16, 128, 1024, 64);
    check_every_shape(Limits { degree, cached, heavy, block, bulk, ..Limits::default() });
}

#[test]
fn cutting_a_ladder_takes_a_few_dozen_iterations_however_long_it_is() {
    const RUNGS: u64 = 20_000;
    let small_blocks = Limits { heavy: 256, block: 4096, ..Limits::default() };
    let rails = |at: u64| [(2 * at, 2 * at + 2), (2 * at + 1, 2 * at + 3)];
    let ladder = (0..RUNGS).flat_map(|at| rails(at).into_iter().chain([(2 * at, 2 * at + 1)]));
    let mut trial = Trial::within(small_blocks, 2, 6, 5);
    trial.epoch(&ladder.map(|(from, to)| add(from, to)).collect::<Vec<_>>(), Ending::Restart);
    for (epoch, change) in (1..).zip([remove, add, remove, add]) {
        trial.epoch(&rails(RUNGS / 3).map(|(from, to)| change(from, to)), Ending::Finish);
        let iterations = trial.run.wait_for(Epoch(epoch)).iterations;
        assert!(iterations < 60, "epoch {epoch} took {iterations}");
    }
}

/// Its rows are made when it is read, from journals that would otherwise have been dropped.
#[test]
fn the_feed_of_a_large_split_stays_right_while_its_accounts_move_on() {
    let limits = Limits { heavy: 16, block: 128, listed_one_in: 1000, ..Limits::default() };
    let (mut trial, mut random) = (Trial::within(limits, 2, 3, 6), fastrand::Rng::with_seed(6));
    let mut parents: Vec<u64> = (0..200).map(|it: u64| it.saturating_sub(1)).collect();
    trial.epoch(&chain(&Vec::from_iter(0..200)), Ending::Finish);
    trial.epoch(&[remove(99, 100)], Ending::Finish);
    for epoch in 2..=300 {
        let account = random.u64(101..200);
        let old = std::mem::replace(&mut parents[account as usize], random.u64(100..account));
        let ending = if epoch % 100 == 0 { Ending::Restart } else { Ending::Overlap };
        trial.epoch(&[remove(account, old), add(account, parents[account as usize])], ending);
    }
    assert!(trial.look_ups_are_right(1).is_err(), "the journals are kept only for the feed");
    trial.feed_is_right(1).unwrap();
}
