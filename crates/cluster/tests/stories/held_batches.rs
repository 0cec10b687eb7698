//! A member holds what it has fed until the rest of its replica has read as far, and waits if that is much.

use std::ops::Range;
use std::time::Duration;

use tidewater_cluster::{Config, NewBatch};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

/// Two replicas of two nodes, whose caches hold eight mebibytes.
fn two_replicas(config: &mut Config) {
    (config.replicas, config.ledger.max_pending_bytes) = (2, 32 << 20);
    config.checkpoints.every_bytes_per_node = 1 << 30;
}

/// Each of the `takers` takes a batch of one mebibyte for each of the `numbers`, 28 at a time.
fn load(world: &mut World, takers: &[u32], numbers: Range<u64>, epoch: u64) {
    let offer = |node: u32, number| {
        let batch = job::ballast_of(1024, 4 * number + u64::from(node));
        (node, NewBatch { epoch: Some(Epoch(epoch)), ..batch })
    };
    for round in Vec::from_iter(numbers).chunks(28) {
        let offers = round.iter().flat_map(|&it| takers.iter().map(move |&node| offer(node, it)));
        let answers = world.submit_at_once(offers.collect());
        assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    }
}

fn await_announcement(world: &mut World, epoch: u64) {
    world.run_until(|world| world.node(0).status().announced_epoch >= Some(Epoch(epoch)));
}

/// Every disk loses the first batches of an epoch, which is then announced.
fn after_losing_batches(takers: [u32; 2], tune: fn(&mut Config)) -> World {
    let mut world = World::new(4, tune);
    world.run_for(seconds(5));
    for taker in takers {
        world.act(taker, |node, now| node.submit(job::ballast(taker.into()), now));
    }
    for _ in 0..6 {
        (0..4).for_each(|node| world.lose_fragments_unseen(node));
        world.run_for(Duration::from_millis(1));
    }
    load(&mut world, &takers, 1..29, 0);
    world.close_empty_epochs(0, 1);
    await_announcement(&mut world, 0);
    world.run_for(seconds(30));
    world
}

#[test]
fn lost_batches_of_one_epoch_are_saved_though_more_than_a_member_may_hold_comes_after_them() {
    for takers in [[0, 3], [1, 2], [0, 1], [2, 3]] {
        let world = after_losing_batches(takers, two_replicas);
        assert_eq!(world.node(0).status().unreadable_blobs, 0);
    }
}

/// No replica then fetches them, so the loss is found only after their payloads have been dropped.
#[test]
fn lost_batches_that_were_pushed_to_every_replica_are_saved_at_the_next_close() {
    let mut world = after_losing_batches([0, 3], |config| {
        two_replicas(config);
        config.ledger.relay_from = 3;
    });
    world.close_empty_epochs(0, 2);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    assert_eq!(world.node(0).status().unreadable_blobs, 0);
    (0..4).for_each(|node| world.kill(node));
    (0..4).for_each(|node| world.start(node));
    world.close_empty_epochs(0, 3);
    await_announcement(&mut world, 2);
}

#[test]
fn epochs_that_are_larger_than_a_member_may_hold_and_read_ahead_are_computed_and_replayed() {
    let mut world = World::new(4, two_replicas);
    world.run_for(seconds(5));
    // One member of a replica has all of its share, and the later epoch is there first.
    load(&mut world, &[0], 0..20, 1);
    load(&mut world, &[0], 20..200, 0);
    world.close_empty_epochs(0, 2);
    await_announcement(&mut world, 1);
    (0..4).for_each(|node| world.kill(node));
    (0..4).for_each(|node| world.start(node));
    world.run_for(seconds(5));
    world.close_empty_epochs(0, 3);
    await_announcement(&mut world, 2);
}

#[test]
fn a_member_that_hangs_holds_up_no_other_replica() {
    for hung in 0..4 {
        let mut world = World::new(4, two_replicas);
        world.run_for(seconds(5));
        world.slow_down(hung, u64::MAX, 1);
        load(&mut world, &[0, 1, 2, 3], 0..20, 0);
        world.close_empty_epochs(0, 1);
        let closed_at = world.now;
        await_announcement(&mut world, 0);
        assert!(world.now < closed_at + seconds(2));
    }
}
