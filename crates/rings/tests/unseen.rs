//! The workloads of `examples/unseen`, made small, against an oracle of their own.

#[path = "../examples/unseen/script.rs"]
mod script;
#[path = "../examples/unseen/shapes.rs"]
mod shapes;

use rayon::prelude::*;
use tidewater::{Epoch, Rehearsal};
use tidewater_rings::{Change, LINKS, Limits, dataflow_within};

use self::script::Script;

fn check_every_shape(limits: Limits) {
    shapes::SHAPES.par_iter().zip(0..u32::MAX).for_each(|((name, write), seed)| {
        let mut script = Script::new(6000, 18, seed.into());
        write(&mut script);
        let job = move |scope: &_| dataflow_within(scope, limits);
        let mut run = Rehearsal::new(job, 1 + seed % 3, 5, seed.into()).unwrap();
        for (epoch, right) in script.epochs().zip(script.digests()) {
            let changes = script.changes(epoch).into_iter();
            let changes = changes.map(|it| Change { from: it.from, to: it.to, delta: it.delta });
            run.feed(LINKS, &changes.collect::<Vec<_>>());
            run.finish_epoch();
            assert_eq!(run.digest(Epoch(epoch.into())), right, "{name}, epoch {epoch}");
        }
    });
}

#[test]
fn graphs_that_the_job_was_not_tuned_on_get_the_right_digests() {
    check_every_shape(Limits::default());
}

#[test]
fn they_still_do_when_they_are_too_large_to_gather() {
    let (small_ring, piece, spread, in_flight) = (16, 500, 15, 5000);
    check_every_shape(Limits { small_ring, piece, spread, in_flight, ..Limits::default() });
}
