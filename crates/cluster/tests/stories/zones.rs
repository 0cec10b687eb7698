//! Nodes that fail together, and a cluster that is rearranged while it runs.

use std::time::Duration;

use tidewater_cluster::ledger::{self, Objection, Rearrange, Resize, Stage};
use tidewater_cluster::{Config, Failure, IfLost, NodeId};

use crate::world::World;
use crate::{frequent_checkpoints, look_up, seconds};

/// Nodes 0 to 2 are in one zone, and so on, which is not how their ids would divide them.
fn zones_of_three(nodes: u32) -> Vec<(NodeId, String)> {
    (0..nodes).map(|node| (NodeId(node), format!("z{}", node / 3))).collect()
}

fn three_zones(config: &mut Config) {
    frequent_checkpoints(config);
    (config.replicas, config.zones) = (3, zones_of_three(9));
}

fn rearrange(world: &mut World, change: Rearrange) -> Result<(), Objection> {
    match world.request(0, |node, now| node.rearrange(change, None, now)) {
        Err(Failure::Ledger(ledger::Failure::Resize(objection))) => Err(objection),
        reply => reply.map(drop).map_err(|failure| panic!("{failure}")),
    }
}

fn replicas(count: u32) -> Rearrange {
    Rearrange { zones: Vec::new(), replicas: Some(count) }
}

/// The nodes of each running replica, in order.
fn layout(world: &World, according_to: u32) -> Vec<Vec<u32>> {
    let generations = world.node(according_to).status().generations.into_iter();
    let mut all =
        Vec::from_iter(generations.map(|it| Vec::from_iter(it.nodes.iter().map(|it| it.0))));
    all.iter_mut().for_each(|nodes| nodes.sort());
    all.sort();
    all
}

/// Keeps epochs coming until the replicas are as `expected`.
fn settle_on(world: &mut World, expected: &[&[u32]]) {
    let deadline = world.now + seconds(60);
    while layout(world, 0) != expected {
        assert!(world.now < deadline, "{:?}", layout(world, 0));
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    world.finish_epochs(0, 1);
}

fn outlook(world: &World) -> Vec<IfLost> {
    world.node(0).status().zones.iter().map(|it| it.if_lost).collect()
}

#[test]
fn the_loss_of_a_zone_without_the_leader_holds_up_no_batch_and_no_epoch() {
    let mut world = World::new(9, three_zones);
    assert_eq!(layout(&world, 0), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
    world.finish_epochs(0, 4);
    let leader = world.leader(0);
    let (lost, began) = ((leader / 3 + 1) % 3, world.now);
    (0..3).for_each(|node| world.pause(3 * lost + node, true));
    world.finish_epochs(leader, 1);
    assert!(world.now - began < Duration::from_millis(500), "{:?}", world.now - began);
    let epoch = world.node(leader).status().announced_epoch.unwrap();
    look_up(&mut world, leader, epoch);
}

#[test]
fn the_status_says_what_the_loss_of_each_zone_would_do() {
    let mut world = World::new(9, three_zones);
    assert_eq!(outlook(&world), [IfLost::CarriesOn; 3]);
    [5, 8].into_iter().for_each(|node| world.kill(node));
    world.run_for(seconds(8));
    assert_eq!(outlook(&world), [IfLost::Stops, IfLost::CarriesOn, IfLost::CarriesOn]);
    world.start(5);
    world.start(8);
    rearrange(&mut world, replicas(1)).unwrap();
    settle_on(&mut world, &[&Vec::from_iter(0..9)]);
    assert_eq!(outlook(&world), [IfLost::Pauses; 3]);
}

#[test]
fn a_running_cluster_is_told_its_zones_and_how_many_replicas_to_have() {
    let mut world = World::new(9, frequent_checkpoints);
    world.finish_epochs(0, 4);
    rearrange(&mut world, Rearrange { zones: zones_of_three(9), replicas: Some(3) }).unwrap();
    settle_on(&mut world, &[&[0, 1, 2], &[3, 4, 5], &[6, 7, 8]]);
    // The nodes' own settings still say that there is one replica, and no zone.
    (0..9).for_each(|node| world.kill(node));
    (0..9).for_each(|node| world.start(node));
    world.run_for(seconds(10));
    settle_on(&mut world, &[&[0, 1, 2], &[3, 4, 5], &[6, 7, 8]]);
    rearrange(&mut world, replicas(2)).unwrap();
    settle_on(&mut world, &[&[0, 1, 2, 6, 7, 8], &[3, 4, 5]]);
    assert_eq!(world.node(0).status().replicas, 2);
}

#[test]
fn fewer_replicas_cost_no_node_its_workers_while_no_epoch_closes() {
    let mut world = World::new(9, three_zones);
    rearrange(&mut world, replicas(1)).unwrap();
    world.run_until(|world| layout(world, 0) == [Vec::from_iter(0..9)]);
    let generations = world.generations.len();
    world.run_for(seconds(30));
    assert_eq!(world.generations.len(), generations);
}

#[test]
fn a_surplus_replica_makes_way_for_one_that_has_broken_meanwhile() {
    let mut world = World::new(3, |config| config.replicas = 2);
    world.finish_epochs(0, 4);
    let victim = if world.leader(0) == 2 { 0 } else { 2 };
    rearrange(&mut world, replicas(1)).unwrap();
    world.kill(victim);
    world.run_for(seconds(1));
    world.start(victim);
    let deadline = world.now + seconds(40);
    while layout(&world, 1).len() > 1 {
        assert!(world.now < deadline, "{:?}", layout(&world, 1));
        world.finish_epochs(1, 1);
    }
    world.finish_epochs(1, 2);
}

#[test]
fn a_node_that_replaces_another_works_in_its_own_zone() {
    let mut world = World::new(9, three_zones);
    world.finish_epochs(0, 4);
    world.kill(4);
    let change = Resize { add: vec![world.add_machine()], remove: vec![NodeId(4)] };
    world.run_for(seconds(3));
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    rearrange(&mut world, Rearrange { zones: vec![(NodeId(9), "z1".into())], replicas: None })
        .unwrap();
    world.run_until(|it| it.node(0).ledger().state().membership().stage() == Stage::Stable);
    settle_on(&mut world, &[&[0, 1, 2], &[3, 5, 9], &[6, 7, 8]]);
    assert_eq!(world.node(0).status().zones[1].nodes, [3, 5, 9].map(NodeId));
}

#[test]
fn what_cannot_be_arranged_is_refused_and_changes_nothing() {
    let mut world = World::new(3, |_| {});
    for count in [0, 4, u32::MAX] {
        assert_eq!(rearrange(&mut world, replicas(count)), Err(Objection::Replicas { nodes: 3 }));
    }
    let change = Rearrange { zones: zones_of_three(4), replicas: Some(3) };
    assert_eq!(rearrange(&mut world, change), Err(Objection::NotANode(NodeId(3))));
    assert_eq!((world.node(0).status().replicas, outlook(&world)), (1, Vec::new()));

    let mut earlier = World::of_format(18, 9, three_zones);
    assert_eq!(rearrange(&mut earlier, replicas(2)), Err(Objection::Upgrading));
    earlier.finish_epochs(0, 1);
}

#[test]
fn more_replicas_are_refused_if_one_would_not_fit_in_its_nodes_memory() {
    let mut world = World::new(5, |config| {
        frequent_checkpoints(config);
        config.memory_budget = 1 << 30;
    });
    world.worker_bytes = 120 << 20;
    world.finish_epochs(0, 5);
    let refusal = rearrange(&mut world, replicas(5));
    assert!(matches!(refusal, Err(Objection::TooManyReplicas { .. })), "{refusal:?}");
}

#[test]
fn a_late_copy_of_a_change_does_not_undo_a_later_one() {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(0, 1);
    let ask = |world: &mut World, count, based_on| {
        world.request(0, |node, now| node.rearrange(replicas(count), Some(based_on), now)).is_ok()
    };
    assert!(ask(&mut world, 2, 0) && ask(&mut world, 2, 0), "a repeat succeeds");
    assert!(ask(&mut world, 3, 1));
    assert!(!ask(&mut world, 2, 0));
    assert_eq!(world.node(0).ledger().state().arrangement().replicas(), Some(3));
}
