//! Random dataflows, each computed in three ways.

mod differential;
mod model;
mod ours;
mod program;

use self::program::{NODES, Program};
use crate::strain::{churn, run, sums};

fn check(seeds: std::ops::Range<u64>) {
    let mut with_busy_inner_loops = 0;
    for seed in seeds.clone() {
        let mut random = fastrand::Rng::with_seed(seed);
        let epochs = churn(&mut random, 8, [5, 3], |it| (it.u8(..NODES), it.u8(..NODES)));
        // A random loop need not have a fixed point, so draw until the model finds them all.
        let (program, expected, inner_iterations) = loop {
            let (program, mut inner_iterations) = (Program::random(&mut random), 0);
            let solve = |inputs| model::solve(&program, inputs, &mut inner_iterations);
            if let Some(expected) = sums(&epochs).map(solve).collect::<Option<Vec<_>>>() {
                break (program, expected, inner_iterations);
            }
        };
        with_busy_inner_loops += usize::from(inner_iterations >= 4);
        assert_eq!(differential::run(&program, &epochs), expected, "seed {seed}: {program:?}");
        let copy = program.clone();
        let ours = run(move |scope| ours::build(&copy, scope), &epochs, seed);
        assert_eq!(ours, expected, "seed {seed}: {program:?}");
    }
    assert!(with_busy_inner_loops >= seeds.count() / 8, "only {with_busy_inner_loops}");
}

#[test]
fn random_dataflows_equal_the_model_and_differential_in_every_epoch() {
    check(0..150);
}

#[test]
#[ignore = "takes minutes"]
fn many_more_random_dataflows_do() {
    std::thread::scope(|threads| {
        (1..=4).for_each(|part| _ = threads.spawn(move || check(1000 * part..1000 * (part + 1))));
    });
}
