//! Every shape that the generator has, made small.

use rayon::prelude::*;
use tidewater_rings::Limits;
use tidewater_workload::{Part, Recipe, Shape, Workload};

use crate::trial::{Ending, Trial};

/// Runs past epoch 15, by which every shape has done all that it does.
fn check_every_shape(limits: Limits) {
    Shape::ALL.par_iter().zip(0..u32::MAX).for_each(|(&shape, seed)| {
        let workload = Workload::new(Recipe::new(shape, 0.000_016, seed.into())).unwrap();
        let run = || {
            let mut trial = Trial::within(limits, 1 + seed % 3, 5, seed.into());
            for epoch in 0..=18 {
                let ending = match (epoch + u64::from(seed)) % 12 {
                    11 => Ending::Restart,
                    4 | 5 if epoch < 18 => Ending::Overlap,
                    _ => Ending::Finish,
                };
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
    check_every_shape(Limits::default());
}

#[test]
fn every_shape_is_right_when_it_fills_many_blocks() {
    let (degree, cached, heavy, block, bulk, hot) = (12, 16, 128, 1024, 64, 16);
    check_every_shape(Limits { degree, cached, heavy, block, bulk, hot, ..Limits::default() });
}
