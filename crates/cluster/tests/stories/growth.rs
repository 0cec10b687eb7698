//! No growth is allowed after which one restored machine could fork the cluster.

use tidewater_cluster::ledger::{self, Objection, Resize, Stage};
use tidewater_cluster::{Failure, NodeId};
use tidewater_progress::Epoch;

use crate::seconds;
use crate::world::World;

fn two_machines(world: &mut World) -> Vec<(NodeId, String)> {
    vec![world.add_machine(), world.add_machine()]
}

/// Asks for a change, and waits until it is over, unless it is refused.
fn resize(world: &mut World, add: &[(NodeId, String)], remove: &[u32]) -> Result<(), Objection> {
    let change = Resize { add: add.to_vec(), remove: remove.iter().copied().map(NodeId).collect() };
    match world.request(0, |node, now| node.resize(change, now)) {
        Err(Failure::Ledger(ledger::Failure::Resize(objection))) => return Err(objection),
        reply => reply.unwrap(),
    };
    world.run_until(|it| it.node(0).ledger().state().membership().stage() == Stage::Stable);
    Ok(())
}

#[test]
fn a_growth_is_refused_just_when_one_restored_machine_and_those_that_missed_it_could_go_on_alone() {
    for (nodes, away) in [(1, 0), (2, 0), (3, 0), (3, 1), (4, 1), (5, 1), (5, 2), (6, 2)] {
        let mut world = World::new(nodes, |_| {});
        (nodes - away..nodes).for_each(|node| world.kill(node));
        world.run_for(seconds(10));
        let mut restored = world.fork(&Vec::from_iter((nodes - away..nodes).chain([0])));
        let add = two_machines(&mut world);
        let growth = resize(&mut world, &add, &[]);
        world.finish_epochs(0, 1);

        restored.run_for(seconds(20));
        let goes_on = restored.request(0, |node, now| node.close(Epoch(0), None, now)).is_ok();
        assert_eq!(growth.is_err(), goes_on, "{away} of {nodes} away: {growth:?}");
    }
}

#[test]
fn a_cluster_grows_once_the_member_that_was_away_is_back_or_is_removed() {
    for is_back in [true, false] {
        let mut world = World::new(3, |_| {});
        world.kill(2);
        world.run_for(seconds(10));
        let add = two_machines(&mut world);
        assert_eq!(resize(&mut world, &add, &[]), Err(Objection::MemberAway(NodeId(2))));
        if is_back {
            world.start(2);
            world.run_for(seconds(5));
        }
        resize(&mut world, &add, if is_back { &[] } else { &[2] }).unwrap();
        world.finish_epochs(0, 1);
    }
}

#[test]
fn a_growth_that_has_begun_may_be_asked_for_again_while_a_member_is_away() {
    let mut world = World::new(3, |_| {});
    let change = Resize { add: vec![world.add_machine()], remove: Vec::new() };
    world.kill(3);
    world.request(0, |node, now| node.resize(change.clone(), now)).unwrap();
    world.kill(2);
    world.run_for(seconds(10));
    world.request(0, |node, now| node.resize(change, now)).unwrap();
}

#[test]
fn a_cluster_that_has_shrunk_to_one_node_does_not_grow_again() {
    let mut world = World::new(3, |_| {});
    resize(&mut world, &[], &[1, 2]).unwrap();
    world.finish_epochs(0, 1);
    let add = two_machines(&mut world);
    for remove in [&[][..], &[0]] {
        assert_eq!(resize(&mut world, &add, remove), Err(Objection::LoneNode));
    }
}

#[test]
fn a_log_in_which_a_lone_node_grew_replays_as_it_did_and_that_cluster_grows_further() {
    let mut world = World::new(1, |_| {});
    world.finish_epochs(0, 1);
    let change = Resize { add: two_machines(&mut world), remove: Vec::new() };
    world.request(0, |node, now| node.resize_with_any_growth(change, now)).unwrap();
    world.run_until(|it| it.node(0).ledger().state().membership().stage() == Stage::Stable);
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    world.finish_epochs(0, 1);
    world.run_for(seconds(5));
    let add = two_machines(&mut world);
    resize(&mut world, &add, &[]).unwrap();
    assert_eq!(world.node(0).status().nodes.len(), 5);
    world.finish_epochs(0, 1);
}
