//! One request hangs on a disk that goes on finishing all the others.

use tidewater_cluster::{Availability, DiskRequest, NotServing, Unready, Urgency};

use crate::world::World;
use crate::{frequent_checkpoints, seconds};

fn unready(world: &World, node: u32) -> Option<Unready> {
    world.node(node).ready(world.now).err()
}

#[test]
fn a_read_that_hangs_is_asked_of_another_node_and_its_own_is_not_ready() {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(1, 5);
    world.hang(0, |request| matches!(request, DiskRequest::GetFragment { is_check: false, .. }));
    // With nothing left in any node's memory, every batch must be read from a disk.
    (0..3).for_each(|node| world.start(node));
    world.run_for(seconds(5));
    world.finish_epochs(1, 1);
    world.run_until(|world| unready(world, 0) == Some(Unready::HungDisk));
    assert_eq!([1, 2].map(|node| unready(&world, node)), [None; 2]);
}

#[test]
fn a_node_whose_log_is_stuck_says_so_though_that_leaves_no_majority() {
    for stuck in 0..2 {
        let mut world = World::new(2, |_| {});
        world.hang(stuck, |request| matches!(request, DiskRequest::WriteLog { .. }));
        world.run_for(seconds(30));
        let why = NotServing::Ledger(Availability::StalledLog);
        assert_eq!(unready(&world, stuck), Some(Unready::NotServing(why)));
    }
}

#[test]
fn checkpoints_go_on_without_the_nodes_on_which_their_writes_hang() {
    let mut world = World::new(5, frequent_checkpoints);
    for node in [3, 4] {
        world
            .hang(node, |it| matches!(it, DiskRequest::PutFragment { urgency: Urgency::Bulk, .. }));
    }
    for _ in 0..100 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1) / 4);
    }
    assert!(world.node(0).status().checkpoint.is_some_and(|it| it.epoch.0 > 90));
    assert_eq!([0, 3].map(|node| unready(&world, node)), [None, Some(Unready::HungDisk)]);
    assert_eq!(world.generations.len(), 1, "the workers had no reason to move");
}
