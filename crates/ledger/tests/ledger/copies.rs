//! Disks that are put back from a copy, and can tell. `rollbacks.rs` has those that cannot.

use tidewater_ledger::*;

use crate::resizing::{ask, await_nodes, with_batches};
use crate::world::*;

fn has_no_leader(world: &World) -> bool {
    world.running().into_iter().all(|node| world.ledger(node).leader().is_none())
}

/// The holder and the victim commit a batch. The holder is then cut off, and the victim put back.
fn forget_a_batch(back_up: impl Fn(&MemoryDisk) -> MemoryDisk) -> (World, [usize; 3]) {
    let mut world = World::new(3);
    let nodes @ [holder, victim, stale] = world.leader_first().try_into().unwrap();
    world.run_for(millis(100));
    let old = back_up(&world.machines[victim].disk);
    world.isolate(&[stale]);
    assert_eq!(world.submit(holder, batch(1, None)), acknowledged(0));
    world.cuts.clear();
    world.isolate(&[holder]);
    world.replace_disk(victim, old);
    world.start(victim);
    world.run_for(seconds(60));
    (world, nodes)
}

#[test]
fn a_copy_waits_for_the_only_node_that_knows_better_however_long_and_says_so() {
    let (mut world, [_, victim, stale]) = forget_a_batch(MemoryDisk::copied);
    assert!(has_no_leader(&world));
    assert_eq!(world.ledger(victim).availability(), Availability::Copied);
    world.start(victim);
    world.run_for(seconds(60));
    assert!(has_no_leader(&world), "a restart does not make it any less a copy");

    world.cuts.clear();
    world.settle();
    assert_eq!(world.read_everything(stale), [(1, 0)].into());
    assert!(!world.machines[victim].disk.log.contains_key(&LogKey::COPIED));
}

/// `journal/bugs/old-disk-votes-while-leader-is-paused.md` shows that no node can prevent this.
#[test]
#[should_panic(expected = "the batch is lost")]
fn known_bug_a_disk_that_goes_back_without_a_trace_votes_while_every_witness_is_away() {
    let (mut world, [_, _, stale]) = forget_a_batch(MemoryDisk::clone);
    world.cuts.clear();
    world.run_for(seconds(10));
    assert!(world.read_everything(stale).contains_key(&1), "the batch is lost");
}

/// The restored nodes reach every node that they remember. One of those may have slept through it all.
#[test]
fn copies_from_before_a_growth_do_not_carry_on_as_the_cluster_that_they_remember() {
    for (from, restored, to) in [(1, 1, 3), (2, 2, 5), (3, 2, 5), (3, 2, 7), (3, 3, 7)] {
        let mut world = with_batches(from, 1);
        let old = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
        let added = Vec::from_iter((from..to).map(|_| world.add_machine()));
        ask(&mut world, 0, &added, &[]).unwrap();
        await_nodes(&mut world, &Vec::from_iter(0..to));
        assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));

        let remembered = Vec::from_iter(0..from.min((to - 1) / 2));
        world.isolate(&remembered);
        for &node in &remembered {
            let disk = if node < restored { old[node].copied() } else { old[node].clone() };
            world.replace_disk(node, disk);
        }
        remembered.iter().for_each(|&node| world.start(node));
        world.run_for(seconds(60));
        assert!(remembered.iter().all(|&node| world.ledger(node).leader().is_none()));

        world.cuts.clear();
        world.settle();
        assert_eq!(world.read_everything(0).len(), 2);
    }
}

#[test]
fn folders_that_were_all_moved_wait_until_an_operator_has_vouched_for_a_majority() {
    for nodes in 1..=5 {
        let mut world = with_batches(nodes, 3);
        for node in 0..nodes {
            world.replace_disk(node, world.machines[node].disk.copied());
        }
        (0..nodes).for_each(|node| world.start(node));
        world.run_for(seconds(60));
        assert!((0..nodes).all(|node| world.ledger(node).availability() == Availability::Copied));

        for node in 0..=nodes / 2 {
            world.kill(node);
            world.machines[node].disk.log.remove(&LogKey::COPIED);
            world.start(node);
        }
        world.settle();
        assert_eq!(world.read_everything(nodes - 1).len(), 3);
    }
}

#[test]
fn folders_that_are_moved_one_at_a_time_need_nobody_to_vouch_for_them() {
    for nodes in 2..=5 {
        let mut world = with_batches(nodes, 3);
        for node in 0..nodes {
            world.replace_disk(node, world.machines[node].disk.copied());
            world.start(node);
            world.settle();
        }
        assert_eq!(world.read_everything(0).len(), 3);
    }
}
