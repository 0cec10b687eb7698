//! Whoever holds the key of a removed node can say anything over a connection that proves its id.

use tidewater_ledger::*;

use crate::resizing::{ask, await_nodes, with_batches};
use crate::world::*;

fn remove(world: &mut World, node: usize) {
    let rest = Vec::from_iter(world.running().into_iter().filter(|&it| it != node));
    ask(world, 0, &[], &[node]).unwrap();
    await_nodes(world, &rest);
}

/// The first message of that kind which is sent in the story.
fn overhear(world: &mut World, kind: &str, story: impl FnOnce(&mut World)) -> Message {
    world.overheard = Some(Vec::new());
    story(world);
    let mut messages = world.overheard.take().unwrap().into_iter().map(|(.., message)| message);
    messages.find(|message| format!("{message:?}").contains(kind)).unwrap()
}

#[test]
fn a_removed_node_cannot_tell_a_member_that_it_has_been_removed() {
    let mut world = with_batches(4, 1);
    let disk = world.machines[3].disk.clone();
    remove(&mut world, 3);
    let notice = overhear(&mut world, "Removed", |world| {
        world.replace_disk(3, disk);
        world.start(3);
        world.run_for(seconds(1));
    });
    world.deliver(3, 0, notice.clone());
    assert_eq!(world.machines[0].stopped, None);
    world.deliver(2, 0, notice);
    assert!(world.machines[0].stopped.is_some(), "a member is believed");
}

#[test]
fn nor_one_that_has_lost_its_log_and_knows_of_the_removal_only_from_its_configuration() {
    let mut world = with_batches(4, 1);
    let disk = world.machines[3].disk.clone();
    remove(&mut world, 3);
    let notice = overhear(&mut world, "Removed", |world| {
        world.replace_disk(3, disk);
        world.start(3);
        world.run_for(seconds(1));
    });
    world.config.removed = vec![NodeId(3)];
    world.replace_disk(0, MemoryDisk::default());
    world.start(0);
    world.run_until("it to find its cluster", |world| world.ledger(0).cluster().is_some());
    world.deliver(3, 0, notice);
    assert_eq!(world.machines[0].stopped, None);
    assert_eq!(world.read_everything(0).len(), 1);
}

#[test]
fn a_removed_nodes_hello_cannot_have_a_member_quarantined() {
    let removed = || {
        let mut world = with_batches(4, 1);
        remove(&mut world, 3);
        world
    };
    let (mut world, mut future) = (removed(), removed());
    future.run_for(seconds(10));
    let accusation = future.hello(1, 0);
    world.connect(0, 3, accusation, false);
    assert_eq!(world.machines[0].stopped, None);
    world.connect(0, 1, accusation, false);
    assert!(world.machines[0].is_quarantined, "a member is believed");
}

#[test]
fn a_relay_is_not_believed_until_it_knows_of_the_latest_change_of_nodes() {
    let mut world = World::with(5, 0, |config| config.relay_from = 2);
    let leader = world.leader_first()[0];
    let [relay, receiver, removed] = [1, 2, 3].map(|it| (leader + it) % 5);
    let is_answered = |world: &mut World, message: &Message| {
        let before = world.machines[receiver].packets_sent;
        world.deliver(relay, receiver, message.clone());
        world.machines[receiver].packets_sent > before
    };
    let heartbeat = overhear(&mut world, "Passed([", |world| world.run_for(seconds(1)));
    assert!(is_answered(&mut world, &heartbeat));
    ask(&mut world, leader, &[], &[removed]).unwrap();
    await_nodes(&mut world, &Vec::from_iter((0..5).filter(|&it| it != removed)));
    assert_eq!(world.leader_first()[0], leader);
    assert!(!is_answered(&mut world, &heartbeat));
}

/// A probe from a node of another cluster that has had more changes of nodes, and more leaders.
fn probe_from_a_later_history() -> Message {
    let mut other = World::with(5, 1, |_| {});
    remove(&mut other, 4);
    remove(&mut other, 3);
    for _ in 0..3 {
        other.start(other.leader_first()[0]);
        other.settle();
    }
    overhear(&mut other, "Probe { nonce", |other| {
        other.start(0);
        other.run_for(seconds(1));
    })
}

/// Such a probe is answered, since the node may only have lost its disk.
#[test]
fn a_probe_from_another_cluster_under_a_removed_id_does_not_stop_elections() {
    let mut world = with_batches(4, 1);
    remove(&mut world, 3);
    let probe = probe_from_a_later_history();
    (1..200).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    let [leader, told, _] = world.leader_first()[..] else { unreachable!() };
    world.deliver(3, told, probe);
    world.kill(leader);
    world.settle();
    assert_eq!(world.read_everything(told).len(), 200);
}
