//! The guard on what an epoch needs after its close. No count depends on the machine or on its load.
//!
//! The bounds are about a tenth above what the runs give. Lower them with each gain. A change that
//! needs them raised is a slowdown, and the journal must say what it buys. So small a graph
//! overstates the bytes, and its seeds are not fresh: judge a gain by `scripts/scorecard.py`.

use tidewater_sim::lockstep::Trial;
use tidewater_workload::Shape;

/// The bounds are on barriers, hops, MB to the busiest ranks, and MB to all ranks.
#[track_caller]
fn assert_within(shape: Shape, seed: u64, bounds: [f64; 4]) {
    let counts = Trial { shape, scale: 0.004, seed, epochs: 4, json: false }.run().unwrap();
    let found = [counts.barriers, counts.hops, counts.busiest_mb, counts.all_mb];
    for (count, most) in found.into_iter().zip(bounds) {
        assert!(count <= most, "{found:.1?} is not within {bounds:?}");
        // This also catches a yardstick that has stopped seeing what it counts.
        assert!(count > most * 0.7, "{found:.1?} is far below {bounds:?}, so lower the bounds");
    }
}

#[test]
fn payments_needs_no_more_after_a_close() {
    assert_within(Shape::Payments, 1, [2.0, 14.3, 2.9, 48.5]);
}

#[test]
fn identity_skewed_needs_no_more_after_a_close() {
    assert_within(Shape::IdentitySkewed, 1, [2.0, 16.5, 4.5, 62.0]);
}

#[test]
fn ordinary_graphs_need_no_more_after_a_close() {
    assert_within(Shape::Ordinary, 1, [2.0, 16.5, 6.6, 70.0]);
    assert_within(Shape::Ordinary, 2, [2.0, 15.4, 5.4, 68.5]);
    assert_within(Shape::Ordinary, 3, [2.0, 15.1, 4.0, 57.0]);
}
