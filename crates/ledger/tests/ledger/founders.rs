//! Founders with empty folders and their first configuration look just like a new cluster. No
//! fault that the cluster promises to survive may leave them so.

use tidewater_ledger::*;

use crate::resizing::{ask, await_nodes, with_batches};
use crate::world::*;

/// Wipes these nodes, starts them where they reach only each other, and offers them a batch.
fn acknowledge_when_wiped_and_cut_off(world: &mut World, nodes: &[usize]) -> bool {
    world.isolate(nodes);
    nodes.iter().for_each(|&node| world.replace_disk(node, MemoryDisk::default()));
    nodes.iter().for_each(|&node| world.start(node));
    world.run_for(seconds(30));
    nodes.iter().any(|&node| world.submit(node, batch(100, None)).is_ok())
}

#[test]
fn no_growth_lets_a_survivable_loss_of_disks_found_a_second_cluster() {
    let mut forked = Vec::new();
    for (from, to) in (1..=4).flat_map(|from| (from + 1..=10).map(move |to| (from, to))) {
        let mut world = with_batches(from, 1);
        let added: Vec<_> = (from..to).map(|_| world.add_machine()).collect();
        if ask(&mut world, 0, &added, &[]).is_ok() {
            await_nodes(&mut world, &Vec::from_iter(0..to));
            // A pair survives the loss of either disk, too.
            let lost = Vec::from_iter(0..from.min(((to - 1) / 2).max(1)));
            if acknowledge_when_wiped_and_cut_off(&mut world, &lost) {
                forked.push((from, to));
            }
        }
    }
    assert_eq!(forked, []);
}

fn outgrows(most: u32) -> Answer {
    Err(Failure::Resize(Objection::OutgrowsFounders { most }))
}

#[test]
fn once_a_founder_has_left_the_cluster_may_grow_and_lose_the_disks_of_the_rest() {
    for (founders, most) in [(1, 1), (2, 4), (3, 6)] {
        let mut world = with_batches(founders, 5);
        let added: Vec<_> = (founders..8).map(|_| world.add_machine()).collect();
        assert_eq!(ask(&mut world, 0, &added, &[]), outgrows(most));
        let retired = founders - 1;
        ask(&mut world, 0, &added, &[retired]).unwrap();
        let mut nodes = Vec::from_iter((0..8).filter(|&node| node != retired));
        await_nodes(&mut world, &nodes);

        nodes.extend([(); 8].map(|()| world.add_machine()));
        ask(&mut world, 7, &nodes[7..], &[]).unwrap();
        await_nodes(&mut world, &nodes);
        assert!(!acknowledge_when_wiped_and_cut_off(&mut world, &nodes[..7]));
        world.cuts.clear();
        assert_eq!(world.read_everything(nodes[0]).len(), 5);
    }
}

#[test]
fn a_founder_cannot_be_kept_by_altering_the_change_that_retires_it() {
    let mut world = with_batches(3, 1);
    ask(&mut world, 0, &[3, 4, 5, 6], &[2]).unwrap();
    assert_eq!(ask(&mut world, 0, &[2], &[]), outgrows(6));
}

#[test]
fn two_changes_that_are_each_within_the_limit_cannot_pass_it_together() {
    let mut world = with_batches(3, 1);
    ask(&mut world, 0, &[3, 4, 5], &[2]).unwrap();
    let asked = [resize(&[2], &[]), resize(&[6], &[])]
        .map(|change| world.ask(0, |ledger, now| ledger.resize(change, now)));
    assert_eq!(asked.map(|it| world.await_answer(it)), [Ok(Reply::Done), outgrows(6)]);
}

#[test]
fn founders_that_know_of_later_nodes_never_form_a_second_cluster() {
    let config = Config { nodes: 3, ..Config::new(NodeId(0), 1) };
    let mut ledger = Ledger::new(config, Stored::default(), 0, seconds(0)).unwrap();
    for now in (0..100).map(seconds) {
        for effect in ledger.poll(now) {
            if let Effect::Disk { id, .. } = effect {
                ledger.disk_done(id, Ok(None), now);
            }
        }
    }
    assert_eq!(ledger.standing(), Standing::Forming);
}

/// Replaces every founder, and starts them all again, empty and with their first configuration.
fn with_founders_revived(founders: usize, is_cut_off: bool) -> (World, Vec<usize>) {
    let mut world = with_batches(founders, 5);
    let (old, new) = (Vec::from_iter(0..founders), [(); 3].map(|()| world.add_machine()));
    ask(&mut world, 0, &new, &old).unwrap();
    await_nodes(&mut world, &new);
    if is_cut_off {
        world.isolate(&old);
    }
    for &node in &old {
        world.replace_disk(node, MemoryDisk::default());
        world.machines[node].stopped = None;
        world.start(node);
    }
    (world, old)
}

/// The transport of each later node keeps dialling every lower id.
fn connect(world: &mut World, later: usize, founders: &[usize]) {
    for &node in founders {
        world.machines[node].ledger.as_mut().unwrap().meet(NodeId(later as u32), world.now);
    }
}

#[test]
fn removed_founders_that_a_later_node_reaches_never_form_a_second_cluster() {
    for founders in 1..=3 {
        let (mut world, old) = with_founders_revived(founders, false);
        world.run_for(millis(500));
        connect(&mut world, founders, &old);
        world.run_for(seconds(5));
        for node in old {
            assert!(world.machines[node].stopped.as_ref().unwrap().contains("has been removed"));
        }
    }
}

#[test]
fn a_second_cluster_that_formed_while_cut_off_stops_for_good_when_the_first_reaches_it() {
    for founders in 1..=3 {
        let (mut world, old) = with_founders_revived(founders, true);
        world.run_for(seconds(5));
        assert_eq!(world.ledger(0).standing(), Standing::Ready);
        world.cuts.clear();
        connect(&mut world, founders, &old);
        world.run_for(seconds(1));
        for &node in &old {
            assert!(world.machines[node].stopped.as_ref().unwrap().contains("a second cluster"));
            let config = Config { node: NodeId(node as u32), ..world.config.clone() };
            let again = Ledger::new(config, world.machines[node].disk.stored(), 0, world.now);
            assert_eq!(again.err(), Some(StartError::SecondCluster));
        }
        assert_eq!(world.read_everything(founders).len(), 5);
    }
}

#[test]
fn a_lone_survivor_of_an_old_cluster_cannot_stop_a_new_one() {
    let (mut world, old) = with_founders_revived(3, true);
    [4, 5].into_iter().for_each(|node| world.kill(node));
    world.run_for(seconds(5));
    world.cuts.clear();
    connect(&mut world, 3, &old);
    world.run_for(seconds(5));
    assert_eq!(world.submit(0, batch(100, None)), acknowledged(0));
}

#[test]
fn any_one_founder_that_knows_of_growth_prevents_a_second_cluster() {
    for knower in 0..3 {
        let mut world = World::switched_off(3, 0);
        for node in 0..3 {
            world.config.has_grown = node == knower;
            world.start(node);
        }
        world.run_for(seconds(30));
        assert_eq!(world.ledger(0).standing(), Standing::Forming);
    }
}
