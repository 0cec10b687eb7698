//! The initial nodes, empty and with the configuration from before a growth, look just like a new
//! cluster, and `form` can make one of them.

use tidewater_ledger::*;

use crate::resizing::{ask, await_nodes, with_batches};
use crate::salvage::salvage;
use crate::world::*;

/// Grows a cluster to `to` nodes, and starts the initial ones again, empty and cut off.
fn rebuilt(initial: usize, to: usize, removes_them: bool) -> (World, Vec<usize>) {
    let mut world = with_batches(initial, 5);
    let old = Vec::from_iter(0..initial);
    let added = Vec::from_iter((initial..to).map(|_| world.add_machine()));
    ask(&mut world, 0, &added, if removes_them { &old } else { &[] }).unwrap();
    await_nodes(&mut world, &Vec::from_iter(if removes_them { initial..to } else { 0..to }));
    world.isolate(&old);
    for &node in &old {
        world.replace_disk(node, MemoryDisk::default());
        world.machines[node].stopped = None;
        world.start(node);
    }
    world.run_for(seconds(5));
    (world, old)
}

fn form_a_second(world: &mut World, nodes: &[usize]) {
    let folders = nodes.iter().flat_map(|&node| world.ledger(node).folder()?.if_empty());
    world.ask_to_form(0, &Vec::from_iter(folders)).unwrap();
    world.run_until("the second", |world| world.ledger(0).availability() == Availability::Ready);
    world.run_for(seconds(1));
}

/// The transport of a node that was added keeps dialling every lower id.
fn reconnect(world: &mut World, later: usize, old: &[usize]) {
    world.cuts.clear();
    old.iter().for_each(|&node| world.connect(node, later, world.hello(later, node), false));
    world.run_for(seconds(2));
}

#[test]
fn removed_nodes_that_are_started_empty_stop_once_a_later_node_reaches_them() {
    for initial in 1..=3 {
        let (mut world, old) = rebuilt(initial, initial + 3, true);
        reconnect(&mut world, initial, &old);
        for node in old {
            assert!(world.machines[node].stopped.as_ref().unwrap().contains("has been removed"));
        }
    }
}

#[test]
fn a_second_cluster_gives_way_when_the_first_reaches_it() {
    let kept = [(1, 2), (1, 3), (2, 5), (3, 7)].map(|(from, to)| (from, to, false));
    for (from, to, removes_them) in kept.into_iter().chain((1..=3).map(|it| (it, it + 3, true))) {
        let (mut world, old) = rebuilt(from, to, removes_them);
        form_a_second(&mut world, &old);
        assert_eq!(world.submit(0, batch(100, None)), acknowledged(0));
        reconnect(&mut world, from, &old);
        for &node in &old {
            let machine = &mut world.machines[node];
            assert!(machine.stopped.as_ref().unwrap().contains("a second cluster"));
            assert!(machine.is_quarantined);
            machine.disk = MemoryDisk::default();
        }
        if !removes_them {
            old.iter().for_each(|&node| world.start(node));
            world.settle();
        }
        assert_eq!(world.read_everything(from).len(), 5, "{from} to {to}");
    }
}

#[test]
fn a_minority_that_survives_of_an_old_cluster_cannot_stop_a_new_one() {
    for (to, removes_them) in [(6, true), (7, false)] {
        let (mut world, old) = rebuilt(3, to, removes_them);
        (if removes_them { 4..6 } else { 6..7 }).for_each(|node| world.kill(node));
        form_a_second(&mut world, &old);
        reconnect(&mut world, 3, &old);
        world.run_for(seconds(30));
        assert!(old.iter().all(|&node| world.machines[node].stopped.is_none()));
        assert_eq!(world.submit(0, batch(100, None)), acknowledged(0));
    }
}

#[test]
fn nor_can_it_stop_a_node_of_the_new_one_that_is_starting() {
    let (mut world, old) = rebuilt(3, 7, false);
    world.kill(6);
    form_a_second(&mut world, &old);
    old.iter().for_each(|&node| world.kill(node));
    world.start(0);
    world.run_for(millis(100));
    (3..6).for_each(|later| reconnect(&mut world, later, &[0]));
    assert_eq!(world.machines[0].stopped, None);
}

#[test]
fn a_cluster_that_has_lost_most_of_its_disks_cannot_stop_a_new_one() {
    let (mut world, old) = rebuilt(3, 6, true);
    for node in 4..6 {
        world.replace_disk(node, MemoryDisk::default());
        world.start(node);
    }
    world.run_for(seconds(20));
    assert_eq!(world.ledger(3).availability(), Availability::DisksLost { lost: 2, of: 3 });
    form_a_second(&mut world, &old);
    reconnect(&mut world, 3, &old);
    world.run_for(seconds(30));
    assert!(old.iter().all(|&node| world.machines[node].stopped.is_none()));
}

/// It has the old one's name, and as many nodes as that began with.
#[test]
fn a_salvaged_cluster_never_gives_way_to_the_one_that_it_was_made_from() {
    for (from, to) in [(1, 2), (1, 3), (3, 7)] {
        let (mut old, _) = rebuilt(from, to, false);
        let disks = Vec::from_iter(old.machines.drain(from..).map(|it| it.disk));
        let (mut world, _) = salvage(&disks, from, false).unwrap();
        assert_eq!(world.submit(0, batch(100, None)), acknowledged(0));
        let running = world.running();
        for disk in disks {
            world.machines.push(Machine::default());
            world.replace_disk(world.machines.len() - 1, disk);
        }
        (from..to).for_each(|node| world.start(node));
        world.run_for(seconds(30));
        assert!(running.iter().all(|&node| world.machines[node].stopped.is_none()), "of {to}");
        assert_eq!(world.read_everything(0).len(), 6);
    }
}

/// Until the two meet, the second is bit for bit a cluster on its first day.
#[test]
#[should_panic(expected = "the first cluster lacks an acknowledged batch")]
fn known_bug_a_second_cluster_acknowledges_batches_until_the_first_reaches_it() {
    let (mut world, old) = rebuilt(1, 3, false);
    form_a_second(&mut world, &old);
    let is_acknowledged = world.submit(0, batch(100, None)).is_ok();
    reconnect(&mut world, 1, &old);
    let is_kept = world.read_everything(1).contains_key(&100);
    assert!(is_kept || !is_acknowledged, "the first cluster lacks an acknowledged batch");
}
