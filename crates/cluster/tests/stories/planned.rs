//! Planned stops cost next to nothing, and losses that are plain to see cost no timeout.

use std::time::Duration;

use crate::world::World;
use crate::{frequent_checkpoints, seconds, two_replicas};

/// How long it takes to do `what`, and then to have an epoch announced through `node`.
fn time_to_next_epoch(world: &mut World, node: u32, what: impl FnOnce(&mut World)) -> Duration {
    let began = world.now;
    what(world);
    world.finish_epochs(node, 1);
    world.now - began
}

#[test]
fn a_rolling_restart_that_goes_by_readiness_never_stops_both_replicas() {
    for nodes in [6, 7, 10] {
        let mut world = World::new(nodes, two_replicas);
        world.finish_epochs(0, 5);
        let usual = time_to_next_epoch(&mut world, 0, |_| {});
        for node in (0..nodes).chain(0..nodes) {
            let other = (node + 1) % nodes;
            let took = time_to_next_epoch(&mut world, other, |world| world.stop(node));
            assert!(took < usual + Duration::from_millis(400), "{took:?}, node {node} of {nodes}");
            world.start(node);
            world.run_until(|world| world.node(node).ready(world.now).is_ok());
            assert_eq!(world.members(other).len(), nodes as usize);
        }
    }
}

#[test]
fn a_node_that_is_stopped_politely_again_and_again_is_taken_back_as_soon_each_time() {
    let mut world = World::new(5, frequent_checkpoints);
    for _ in 0..6 {
        assert!(time_to_next_epoch(&mut world, 0, |world| world.stop(3)) < seconds(1));
        assert_eq!(world.node(0).status().generations[0].reason, "node 3 was stopped");
        world.start(3);
        world.run_for(seconds(5));
        assert_eq!(world.members(0).len(), 5);
    }
}

#[test]
fn with_two_replicas_a_killed_leader_delays_an_epoch_by_under_a_second() {
    let mut world = World::new(8, two_replicas);
    world.finish_epochs(0, 5);
    let (leader, usual) = (world.leader(0), time_to_next_epoch(&mut world, 0, |_| {}));
    let took = time_to_next_epoch(&mut world, (leader + 1) % 8, |it| it.kill_process(leader));
    assert!(took < usual + Duration::from_millis(800), "{took:?}");
}

#[test]
fn nodes_that_freeze_along_with_the_leader_cost_one_failure_timeout_and_one_generation() {
    let mut world = World::new(16, two_replicas);
    world.finish_epochs(0, 5);
    let (leader, began) = (world.leader(0), world.now);
    (0..7).for_each(|place| world.pause((leader + place) % 16, true));
    world.run_until(|world| world.generations.len() > 2);
    assert!(world.now - began < Duration::from_millis(2700), "{:?}", world.now - began);
    world.finish_epochs((leader + 7) % 16, 3);
    assert_eq!(world.generations.len(), 3);
}

#[test]
fn frozen_nodes_do_not_seem_to_return_when_the_rest_grow_busy() {
    let mut world = World::new(7, |_| {});
    world.finish_epochs(0, 1);
    let nodes = Vec::from_iter((0..7).map(|place| (world.leader(0) + place) % 7));
    let reached = |world: &World| world.node(nodes[0]).ledger().reachable().len();
    nodes[4..].iter().for_each(|&node| world.pause(node, true));
    world.run_until(|world| reached(world) == 4);
    for step in 0..60 {
        nodes[1..4].iter().for_each(|&node| world.pause(node, step % 10 < 7));
        world.run_for(seconds(1) / 10);
        assert_eq!(reached(&world), 4);
    }
    assert!(world.node(nodes[0]).ledger().slack() > seconds(1));
}
