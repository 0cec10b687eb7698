//! Every shape that the generator has, made small.

use rayon::prelude::*;
use tidewater_rings::Limits;
use tidewater_workload::{Part, Recipe, Shape, Workload};

use crate::trial::{Ending, Trial};

/// Runs past epoch 15, by which every shape has done all that it does.
fn few_restarts(seed: u64) -> Vec<Ending> {
    let ending = |epoch| match (epoch + seed) % 12 {
        11 => Ending::Restart,
        4 | 5 if epoch < 18 => Ending::Overlap,
        _ => Ending::Finish,
    };
    (0..=18).map(ending).collect()
}

/// Some epochs follow a restore, and some do not. The test cluster compares the chain with a full image at every cut.
fn many_restarts(seed: u64) -> Vec<Ending> {
    let mut endings = [Ending::Restart, Ending::Restart, Ending::Finish, Ending::Overlap].repeat(4);
    fastrand::Rng::with_seed(seed).shuffle(&mut endings);
    [&endings[..], &[Ending::Restart, Ending::Finish]].concat()
}

/// The test cluster compares every worker that it rolls back with a full image of the cut.
fn many_failures(seed: u64) -> Vec<Ending> {
    let mut endings = [Ending::Failures, Ending::Finish, Ending::Finish, Ending::Overlap].repeat(4);
    fastrand::Rng::with_seed(seed).shuffle(&mut endings);
    [&[Ending::Restart], &endings[..], &[Ending::Failures]].concat()
}

fn many_trees() -> Limits {
    let (hub, small, full, top_full, giant, sweep) = (16, 4, 1024, 256, 32, 3);
    let (born, piece, staged, workers_a_middle, heavy) = (64, 256, 128, 1, 4);
    Limits {
        hub,
        small,
        full,
        top_full,
        giant,
        sweep,
        born,
        piece,
        staged,
        workers_a_middle,
        heavy,
        ..Limits::default()
    }
}

fn check_every_shape(limits: Limits, endings: fn(u64) -> Vec<Ending>) {
    Shape::ALL.par_iter().zip(0..u32::MAX).for_each(|(&shape, seed)| {
        let workload = Workload::new(Recipe::new(shape, 0.000_016, seed.into())).unwrap();
        let run = || {
            let mut trial = Trial::within(limits, 1 + seed % 3, 5, seed.into());
            for (epoch, ending) in (0..).zip(endings(seed.into())) {
                trial.epoch(&workload.changes(epoch, Part::WHOLE), ending);
            }
        };
        // A failure names its thread, and so its shape.
        let thread = std::thread::Builder::new().name(shape.to_string());
        std::thread::scope(|scope| _ = thread.spawn_scoped(scope, run).unwrap());
    });
}

#[test]
fn every_shape_gets_the_right_digests_feed_and_look_ups() {
    check_every_shape(Limits::default(), few_restarts);
}

#[test]
fn every_shape_is_right_when_it_fills_many_trees() {
    check_every_shape(many_trees(), few_restarts);
}

#[test]
fn every_shape_is_right_when_it_is_restored_from_increments_again_and_again() {
    check_every_shape(many_trees(), many_restarts);
}

#[test]
fn every_shape_is_right_when_it_is_rolled_back_from_any_step() {
    check_every_shape(many_trees(), many_failures);
}
