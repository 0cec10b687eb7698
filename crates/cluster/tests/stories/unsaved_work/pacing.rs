//! A slow save slows input, and does not stop it.

use tidewater_cluster::NewBatch;
use tidewater_dataflow::encode_batch;

use super::{MOST_UNSAVED, Producer, each_second, unsaved, with_chores};
use crate::world::World;
use crate::{job, seconds};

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

/// A save of a minute shows no progress here, and a chore is a fiftieth of the limit.
#[test]
#[should_panic(expected = "times in a row")]
fn known_bug_input_still_stops_if_a_save_outlasts_the_room_that_was_kept_for_it() {
    with_saves_of(15, 75).1.expect_no_wait_of_5_s();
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

/// A node that held input by its own estimate would get no turn while the others took it.
#[test]
fn every_node_gets_its_turn_whatever_it_estimates() {
    let mut world = World::running(job::doing_chores_at_once(), 3, each_second);
    let strict = (world.leader(0) + 1) % 3;
    (0..3).for_each(|node| world.slow_saves(node, seconds(15)));
    (0..3).for_each(|node| world.share_one_core(node, if node == strict { 5 } else { 4 }));
    let mut has_paced = false;
    for sequence in 0..20 {
        let agree = |world: &World| {
            (1..3).all(|it| world.node(it).admission() == world.node(0).admission())
        };
        let is_under =
            |world: &World| (0..3).all(|it| world.node(it).status().percent_unsaved < 100);
        let end = world.now + seconds(2);
        world.run_until(|world| agree(world) || !is_under(world) || world.now >= end);
        assert!(world.now < end, "one node holds input, and another takes it");
        let is_early = world.node(world.leader(0)).status().percent_unsaved < 70;
        assert!(!is_early || !is_under(&world) || world.node(strict).admission().is_ok());
        has_paced |= is_under(&world) && world.node(strict).admission().is_err();
        let batch = NewBatch { rows: 1, payload: encode_batch(&[0u64]), ..job::chore(sequence) };
        world.act(world.leader(0), |node, now| node.submit(batch, now));
        world.run_until(|world| world.now >= end);
    }
    assert!(has_paced);
}
