//! The default algorithm against the oracle, under shuffled schedules.
//!
//! The modules test whatever `subject` is, and `crates/segments` runs them too.

mod any_graph;
mod cases;
mod every_shape;
mod trial;

use every_shape::check_every_shape;
use tidewater_rings::{self as subject, Limits};

/// Low limits, under which a graph of thousands is still quick.
fn brisk(random: &mut fastrand::Rng) -> Limits {
    Limits { step: 500, in_flight: 2000, woken: 1000, ..Limits::tiny(random) }
}

#[test]
fn every_shape_is_right_when_it_is_too_large_to_gather() {
    let (small_ring, piece, spread, in_flight) = (16, 500, 15, 5000);
    check_every_shape(Limits { small_ring, piece, spread, in_flight, ..Limits::default() });
}
