//! A slow save slows input, and does not stop it.

use super::{MOST_UNSAVED, Producer, each_second, unsaved, with_chores};
use crate::seconds;
use crate::world::World;

/// With saves of four times `chunk_seconds`, after so many seconds of input.
fn with_saves_of(chunk_seconds: u64, seconds_of_input: u64) -> (World, Producer) {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    (0..3).for_each(|node| world.slow_saves(node, seconds(chunk_seconds)));
    assert!(!producer.run(&mut world, seconds_of_input, |world| unsaved(world) > MOST_UNSAVED));
    (world, producer)
}

#[test]
fn saves_that_are_too_slow_for_the_input_never_stop_it_for_5_s() {
    for chunk_seconds in [5, 7] {
        let (_, producer) = with_saves_of(chunk_seconds, 100);
        producer.expect_no_wait_of_5_s();
        // No rule could take more than one limit in two saves.
        let (taken, most) = (producer.offered - producer.refused, 100 * 50 / (8 * chunk_seconds));
        assert!(producer.refused > 0 && taken >= most * 3 / 4, "{taken} of at most {most}");
    }
}

#[test]
fn saves_that_end_in_time_delay_no_input() {
    assert_eq!(with_saves_of(2, 60).1.refused, 0);
}

#[test]
fn the_leader_says_why_it_saves_in_full() {
    let (mut world, _) = with_saves_of(2, 6);
    let decision = world.act(world.leader(0), |node, _| node.take_cut_decision()).unwrap();
    assert!(decision.text.contains("in full, since no generation knows"), "{decision:?}");
    assert!(!decision.is_routine);
}
