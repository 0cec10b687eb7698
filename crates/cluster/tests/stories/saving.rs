//! A member that can compute but not save makes way, so that checkpoints go on.

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::{Build, NewBuild, Resize, Stage};

use crate::world::World;

/// Three replicas of three, each with one member that reaches only its own replica and the leader.
/// That is enough to compute, but too few disks to store a chunk on.
fn with_a_cut_off_member_in_each_replica() -> (World, u32) {
    let mut world = World::new(9, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (3, 3);
    });
    world.run_until(|world| world.node(0).status().generations.len() == 3);
    let leader = world.leader(0);
    for members in world.node(0).status().generations.into_iter().map(|it| it.nodes) {
        let victim = members.iter().find(|node| node.0 != leader).unwrap().0;
        let others = (0..9).filter(|&node| node != leader && !members.contains(&NodeId(node)));
        world.cuts.extend(others.map(|node| (victim, node)));
    }
    (world, leader)
}

#[test]
fn a_member_that_cannot_save_does_not_hold_up_a_job_change() {
    let (mut world, leader) = with_a_cut_off_member_in_each_replica();
    world.finish_epochs(leader, 1);
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    world.request(leader, |node, now| node.change_build(Some(new), now)).unwrap();
    world.run_until(|world| world.node(leader).ledger().state().builds().current == new.build);
}

#[test]
fn nor_does_it_keep_the_ledger_from_being_trimmed() {
    let (mut world, leader) = with_a_cut_off_member_in_each_replica();
    for _ in 0..100 {
        world.finish_epochs(leader, 1);
        world.run_for(crate::seconds(1));
    }
    assert!(world.node(leader).status().checkpoint.is_some());
}

#[test]
fn a_job_change_does_not_wait_for_a_replica_that_it_is_about_to_stop() {
    let mut world = World::new(4, |config| config.replicas = 2);
    world.finish_epochs(0, 1);
    // The first replica saves, and takes long enough over it for the second to start.
    (0..4).for_each(|node| world.slow_down(node, if node % 2 == 0 { 50 } else { u64::MAX }, 1));
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    world.request(0, |node, now| node.change_build(Some(new), now)).unwrap();
    world.run_until(|world| world.node(0).ledger().state().builds().current == new.build);
}

#[test]
fn a_returning_node_does_not_end_the_generation_that_holds_the_last_copy() {
    let mut world = World::new(3, |_| {});
    world.kill(2);
    world.run_for(crate::seconds(10));
    world.finish_epochs(0, 1);
    let epoch = world.send_rows(0);
    world.run_for(crate::seconds(1));
    world.lose_for_good();
    (0..2).for_each(|node| world.delete_fragments(node));
    let unreadable = |world: &World| world.node(0).status().unreadable_blobs;
    world.run_until(|world| unreadable(world) > 0);

    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    let refusal = world.request(0, |node, now| node.change_build(Some(new), now));
    assert!(refusal.unwrap_err().to_string().contains("cannot read"));
    world.start(2);
    world.run_for(crate::seconds(90));
    assert_eq!(world.members(0), [0, 1]);
    world.close(0, epoch);
    world.run_until(|world| unreadable(world) == 0 && world.members(0) == [0, 1, 2]);
    world.finish_epochs(2, 1);
}

#[test]
fn nor_does_one_that_is_due_its_workers_before_the_loss_is_listed() {
    let begin = || {
        let mut world = World::new(3, |_| {});
        world.kill(2);
        world.run_for(crate::seconds(10));
        world.finish_epochs(0, 1);
        let epoch = world.send_rows(0);
        world.start(2);
        (world, epoch)
    };
    let ((mut scout, _), (mut world, epoch)) = (begin(), begin());
    scout.run_until(|it| it.members(0) == [0, 1, 2]);
    world.run_for(scout.now - world.now - crate::seconds(1) / 4);
    world.lose_for_good();
    (0..3).for_each(|node| world.delete_fragments(node));
    world.run_for(crate::seconds(10));
    assert_eq!(world.members(0), [0, 1]);
    world.close(0, epoch);
    world.run_until(|world| world.members(0) == [0, 1, 2]);
    world.finish_epochs(2, 1);
}

/// Three nodes grow to nine, and the new ones `lose` their fragments just as the copying ends.
fn grow_with_a_loss(lose: fn(&mut World, u32)) {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(0, 1);
    let epoch = world.send_rows(0);
    let add = Vec::from_iter((0..6).map(|_| world.add_machine()));
    world.request(0, |node, now| node.resize(Resize { add, remove: Vec::new() }, now)).unwrap();
    world.run_until(|world| world.node(0).ledger().state().blobs_to_recode() == 0);
    (3..9).for_each(|node| lose(&mut world, node));
    world.run_until(|world| world.node(0).ledger().state().membership().stage() == Stage::Stable);
    world.kill(0);
    world.close(1, epoch);
    world.finish_epochs(1, 1);
}

#[test]
fn old_copies_are_kept_while_most_of_a_new_set_of_nodes_has_lost_its_own() {
    grow_with_a_loss(World::delete_fragments);
}

#[test]
fn so_are_they_if_none_of_those_nodes_has_noticed() {
    grow_with_a_loss(World::lose_fragments_unseen);
}

#[test]
fn nor_is_that_generation_ended_to_make_room_on_the_disks() {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(0, 1);
    let epoch = world.send_rows(0);
    for batch in (0..4).map(crate::job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.run_for(crate::seconds(1));
    world.lose_for_good();
    (0..3).for_each(|node| world.delete_fragments(node));
    world.run_until(|world| world.node(0).status().unreadable_blobs > 0);
    world.limit_disks(3 << 19);
    world.run_for(crate::seconds(30));
    world.close(0, epoch);
    world.run_until(|world| world.node(0).status().unreadable_blobs == 0);
    assert_eq!(world.generations.len(), 1);
}

#[test]
fn a_node_that_has_lost_its_fragments_holds_up_no_change_of_a_small_cluster() {
    let changes = [(1, 1, None), (2, 1, None), (2, 0, Some(1)), (2, 1, Some(1)), (3, 0, Some(2))];
    for (nodes, added, removed) in changes {
        for damaged in 0..nodes {
            let mut world = World::new(nodes, |_| {});
            world.finish_epochs(0, 1);
            let epoch = world.send_rows(0);
            world.run_for(crate::seconds(2));
            if nodes == 1 {
                world.lose_for_good();
            }
            world.delete_fragments(damaged);
            let add = Vec::from_iter((0..added).map(|_| world.add_machine()));
            let remove = Vec::from_iter(removed.map(NodeId));
            let change = Resize { add, remove };
            world.request(0, |node, now| node.resize_with_any_growth(change, now)).unwrap();
            if nodes == 1 {
                // The only copy is in its workers, which save it at the first close after the alarm.
                world.run_until(|it| it.node(0).status().checkpointing.is_some());
            }
            world.close(0, epoch);
            world.run_until(|it| it.node(0).ledger().state().membership().stage() == Stage::Stable);
            world.finish_epochs(0, 1);
        }
    }
}

/// Moving the workers waits for a checkpoint, to spare a long replay, and that waits for a close.
#[test]
fn a_node_is_removed_though_no_epoch_closes_and_the_replay_is_long() {
    let mut world = World::new(4, |_| {});
    world.finish_epochs(0, 1);
    (0..4).for_each(|node| world.slow_down(node, u64::MAX, 1));
    let epoch = world.send_epoch(0);
    world.run_for(crate::seconds(9));
    (0..4).for_each(|node| world.slow_down(node, 1, 1));
    world.run_until(|world| world.node(0).ledger().state().unannounced() > epoch);

    let change = Resize { add: Vec::new(), remove: vec![NodeId(3)] };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_for(crate::seconds(90));
    assert_eq!(world.node(0).status().resizing, None);
    world.finish_epochs(0, 1);
}
