//! A state that grows towards the nodes' memory budgets. Each story says how large the workers are,
//! and a process measures as large as those that it holds.

use tidewater_cluster::ledger::{Availability, Resize};
use tidewater_cluster::{Backpressure, Config, NewBatch, NodeId, Shortage};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, look_up, seconds};

const MIB: u64 = 1 << 20;

/// Input is refused above 750 MiB: workers of 625, and a fifth more for restoring them.
fn budget(config: &mut Config) {
    config.memory_budget = 1000 * MIB;
    config.checkpoints.every_epochs = 2;
}

fn shortage(world: &World, node: u32) -> Option<Shortage> {
    match world.node(node).admission() {
        Err(Backpressure::Memory(shortage)) => Some(shortage),
        _ => None,
    }
}

/// Finishes an epoch that leaves each of the ten workers with so many mebibytes.
fn grow_to(world: &mut World, mebibytes: u64) -> Epoch {
    let epoch = world.send_rows(0);
    world.worker_bytes = mebibytes * MIB;
    world.close(0, epoch);
    world.run_for(seconds(2));
    epoch
}

#[test]
fn input_is_refused_while_the_state_still_fits_on_a_majority_and_more_nodes_clear_that() {
    let mut world = World::new(5, budget);
    // Each node has two workers, and one of three survivors would have four.
    grow_to(&mut world, 150);
    assert_eq!(shortage(&world, 0), None);
    let epoch = grow_to(&mut world, 160);
    assert!((0..5).all(|node| shortage(&world, node).is_some_and(|it| it.needed < it.budget)));
    look_up(&mut world, 0, epoch);

    let change = Resize { add: vec![world.add_machine(), world.add_machine()], remove: Vec::new() };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_until(|world| world.node(0).admission().is_ok());
    world.finish_epochs(0, 2);
}

#[test]
fn the_smallest_budget_decides_for_every_node() {
    let mut world = World::new(5, |config| {
        config.memory_budget = if config.ledger.node == NodeId(3) { 500 * MIB } else { 1000 * MIB };
    });
    grow_to(&mut world, 100);
    assert!((0..5).all(|node| shortage(&world, node).is_some_and(|it| it.node == NodeId(3))));
}

#[test]
fn a_second_replica_is_not_counted_twice_but_one_that_has_lost_nodes_must_fit() {
    let mut world = World::new(8, |config| {
        budget(config);
        config.replicas = 2;
    });
    // A replica carries on with three of its four nodes, one of which then has four workers.
    grow_to(&mut world, 150);
    assert_eq!(shortage(&world, 0), None);
    grow_to(&mut world, 160);
    assert!(shortage(&world, 0).is_some());
}

#[test]
fn input_counts_before_it_is_computed() {
    let mut world = World::new(3, |config| config.memory_budget = 100 * MIB);
    world.finish_epochs(0, 1);
    world.run_for(seconds(1));
    // No worker sees a batch for a later epoch until those before it have closed.
    let early = |sequence| NewBatch { epoch: Some(Epoch(5)), ..job::ballast(sequence) };
    let is_taken = |&it: &u64| world.request(0, |node, now| node.submit(early(it), now)).is_ok();
    let taken = (0..100).take_while(is_taken).count();
    assert!((2..20).contains(&taken) && shortage(&world, 0).is_some(), "{taken} batches");
}

#[test]
fn nodes_that_have_all_restarted_refuse_input_before_they_have_restored_anything() {
    let mut world = World::new(3, budget);
    world.finish_epochs(0, 1);
    let epoch = grow_to(&mut world, 160);
    assert_eq!(world.node(0).status().checkpoint.unwrap().epoch, epoch);
    (0..3).for_each(|node| world.kill(node));
    (0..2).for_each(|node| world.start(node));
    world.run_until(|world| {
        let is_ready = world.node(0).ledger().availability() == Availability::Ready;
        assert!(!is_ready || shortage(world, 0).is_some(), "{:#?}", world.node(0).status());
        is_ready && world.members(0).len() == 2
    });
}
