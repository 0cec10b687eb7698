//! A bulk load is announced only once its checkpoint is sealed, whatever happens on the way.

use std::time::Duration;

use tidewater_cluster::{Config, NodeId};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, look_up, seconds};

/// Every epoch of the stories' job is large enough, and only a hurried checkpoint would ever end.
fn tiny_bulk_loads(config: &mut Config) {
    config.latency_target = Duration::ZERO;
    config.checkpoints.every_bytes_per_node = 50;
    config.checkpoints.bytes_per_second = 1;
}

fn with_two_replicas(config: &mut Config) {
    tiny_bulk_loads(config);
    config.replicas = 2;
}

/// Closes epoch 0 once the leader has had time to plan its checkpoint.
fn load(world: &mut World) {
    for batch in job::batches(Epoch(0)) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.run_for(seconds(1));
    world.send_epoch(0);
}

#[track_caller]
fn expect_checkpoint_first(world: &mut World, nodes: &[u32]) {
    let statuses = |world: &World| Vec::from_iter(nodes.iter().map(|&it| world.node(it).status()));
    world.run_until(|world| statuses(world).iter().any(|it| it.announced_epoch.is_some()));
    assert!(statuses(world).iter().any(|it| it.checkpoint.is_some()), "announced, but not saved");
    look_up(world, nodes[0], Epoch(0));
    world.finish_epochs(nodes[0], 3);
}

#[test]
fn a_restart_at_any_moment_of_a_bulk_load_does_not_cost_it_its_checkpoint() {
    for (victim, millis) in (0..3).flat_map(|node| (0..40).step_by(4).map(move |it| (node, it))) {
        let mut world = World::new(3, tiny_bulk_loads);
        load(&mut world);
        world.run_for(Duration::from_millis(millis));
        world.kill(victim);
        world.start(victim);
        expect_checkpoint_first(&mut world, &[0, 1, 2]);
    }
}

#[test]
fn a_restart_of_every_node_does_not_either() {
    let mut world = World::new(3, tiny_bulk_loads);
    (0..3).for_each(|node| world.slow_down(node, 500, 1));
    load(&mut world);
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    expect_checkpoint_first(&mut world, &[0, 1, 2]);
}

#[test]
fn a_bulk_load_that_closes_before_the_leader_has_planned_for_it_is_saved_too() {
    let mut world = World::new(3, |config| {
        tiny_bulk_loads(config);
        // Only the last batch makes it one.
        config.checkpoints.every_bytes_per_node = 150;
    });
    world.send_epoch(0);
    expect_checkpoint_first(&mut world, &[0, 1, 2]);
}

#[test]
fn if_the_replica_that_was_to_save_a_bulk_load_fails_the_other_saves_what_it_has_computed() {
    let mut world = World::new(8, with_two_replicas);
    (0..8).for_each(|node| world.slow_down(node, 50, 1));
    load(&mut world);
    let state = world.node(0).ledger().state();
    let saver = state.pending_checkpoint().unwrap().cut().generation;
    let mut records = [0, 1].map(|replica| state.generation(replica).unwrap().clone());
    records.sort_by_key(|record| record.generation != saver);
    let victim = records[0].members[0].node.0;
    world.kill(victim);

    let survivors = Vec::from_iter((0..8).filter(|&node| node != victim));
    let sealed =
        |world: &World| Some(world.node(survivors[0]).ledger().state().checkpoint()?.cut());
    world.run_until(|world| {
        sealed(world).is_some() || world.node(survivors[0]).announcements().latest().is_some()
    });
    assert_eq!(sealed(&world).map(|cut| cut.generation), Some(records[1].generation));
    world.finish_epochs(survivors[0], 3);
}

#[test]
fn a_bulk_load_whose_checkpoint_does_not_fit_is_announced_without_one() {
    let mut world = World::new(3, tiny_bulk_loads);
    (0..3).for_each(|node| world.slow_down(node, 500, 1));
    load(&mut world);
    world.limit_disks(0);
    world.run_until(|world| world.node(0).announcements().latest().is_some());
    assert!(world.node(0).status().checkpoint.is_none());
}

#[test]
fn a_member_that_can_compute_but_not_store_does_not_hold_a_bulk_load_back_for_ever() {
    let mut world = World::new(9, |config| {
        tiny_bulk_loads(config);
        config.replicas = 3;
    });
    (0..9).for_each(|node| world.slow_down(node, 50, 1));
    load(&mut world);
    let (leader, status) = (world.leader(0), world.node(0).status());
    let saver = world.node(0).ledger().state().pending_checkpoint().unwrap().cut().generation;
    let members = &status.generations.iter().find(|it| it.generation == saver).unwrap().nodes;
    let victim = members.iter().find(|node| node.0 != leader).unwrap().0;
    let others = (0..9).filter(|&node| node != leader && !members.contains(&NodeId(node)));
    world.cuts.extend(others.map(|node| (victim, node)));
    world.run_until(|world| world.node(leader).announcements().latest().is_some());
    assert!(world.node(leader).status().checkpoint.is_none());
}

#[track_caller]
fn expect_load_despite(hang: fn(&mut World, u32)) {
    let mut world = World::new(3, tiny_bulk_loads);
    let victim = if world.leader(0) == 1 { 2 } else { 1 };
    hang(&mut world, victim);
    load(&mut world);
    world.run_for(seconds(30));
    assert_eq!(world.node(0).status().announced_epoch, Some(Epoch(0)));
    for _ in 0..100 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    assert!(world.node(0).status().checkpoint.is_some());
}

#[test]
fn a_member_whose_workers_give_no_chunk_does_not_hold_up_a_bulk_load() {
    expect_load_despite(|world, node| world.hang_saves(node, true));
}

#[test]
fn nor_does_one_that_never_finishes_coding_a_chunk() {
    expect_load_despite(World::hang_coding);
}
