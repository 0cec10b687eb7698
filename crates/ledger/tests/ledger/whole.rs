//! When a node counts as whole, and when the cluster admits that it cannot read its data.

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::world::*;

fn holding(nodes: usize, count: u64) -> World {
    let mut world = World::new(nodes);
    (0..count).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    world.run_for(seconds(1));
    world
}

fn unreadable(world: &World) -> Vec<usize> {
    world.running().into_iter().map(|it| world.ledger(it).state().unreadable_blobs()).collect()
}

/// The writer never reaches the node, which so always lacks the latest fragments.
#[test]
fn a_node_that_always_trails_the_writes_becomes_whole_and_stays_so() {
    let mut world = holding(3, 20);
    let [_, writer, node] = world.leader_first()[..] else { unreachable!() };
    world.cuts.insert((writer, node));
    world.replace_disk(node, MemoryDisk::default());
    world.start(node);
    for sequence in 20..620 {
        assert_eq!(world.submit(writer, batch(sequence, None)), acknowledged(0));
        world.run_for(millis(100));
        let ledger = world.ledger(node);
        if ledger.is_whole() {
            assert!(world.machines[node].disk.fragments.len() >= 20);
        }
        if sequence >= 120 {
            assert!(ledger.is_whole() && ledger.statistics().missing_fragments > 0);
        }
    }
}

#[test]
fn a_late_fragment_is_rebuilt_in_time_however_long_the_election_timeout() {
    let mut world = World::with(3, 0, |config| config.election_timeout = seconds(10));
    let [_, writer, node] = world.leader_first()[..] else { unreachable!() };
    world.cuts.insert((writer, node));
    assert_eq!(world.submit(writer, batch(1, None)), acknowledged(0));
    for _ in 0..60 {
        world.run_for(seconds(1));
        assert!(world.ledger(node).is_whole());
    }
    assert_eq!(world.machines[node].disk.fragments.len(), 1);
}

/// A slow link holds a fragment up for 8 s, and is quick again once the writer has died.
fn expect_to_outlast_a_slow_writer(configure: fn(&mut Config)) {
    let mut world = World::with(3, 0, configure);
    let [_, writer, node] = world.leader_first()[..] else { unreachable!() };
    (world.payload_delay, world.delayed_holder) = (seconds(1000), Some(node));
    assert_eq!(world.submit(writer, batch(1, None)), acknowledged(0));
    world.run_for(seconds(8));
    world.kill(writer);
    world.payload_delay = millis(0);
    for _ in 0..300 {
        world.run_for(millis(100));
        assert!(world.ledger(node).is_whole(), "a sound node is unready");
    }
    assert_eq!(world.machines[node].disk.fragments.len(), 1);
}

#[test]
fn a_fragment_whose_slow_writer_dies_is_rebuilt_in_time() {
    expect_to_outlast_a_slow_writer(|_| {});
}

#[test]
#[should_panic(expected = "a sound node is unready")]
fn known_bug_with_a_long_election_timeout_a_slow_writer_that_dies_makes_its_holder_unready() {
    expect_to_outlast_a_slow_writer(|config| config.election_timeout = seconds(10));
}

#[test]
fn a_node_that_goes_on_lacking_a_fragment_is_not_whole() {
    let mut world = World::new(3);
    world.machines[1].fragments_fail = Some(DiskError::Full);
    assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));
    world.run_until("it to be overdue", |world| !world.ledger(1).is_whole());
    world.machines[1].fragments_fail = None;
    world.run_until("it to be rebuilt", |world| world.ledger(1).is_whole());
    assert_eq!(world.machines[1].disk.fragments.len(), 1);
}

/// With two of five down, each of the others stores a whole copy, and those two store nothing.
#[test]
fn a_node_that_returns_is_whole_only_with_what_was_coded_without_it() {
    let mut world = World::new(5);
    (3..5).for_each(|node| world.kill(node));
    world.settle();
    (0..20).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    world.start(3);
    world.run_until("it to be whole", |world| world.ledger(3).is_whole());
    assert_eq!(world.machines[3].disk.fragments.len(), 20);
}

#[test]
fn rot_that_the_scan_finds_ends_wholeness_until_it_is_repaired() {
    let mut world = holding(3, 20);
    let sound = world.machines[1].disk.fragments.clone();
    flip_a_bit(world.machines[1].disk.fragments.values_mut().next().unwrap(), &mut world.rng);
    world.run_until("the scan", |world| !world.ledger(1).is_whole());
    world.run_until("repair", |world| world.ledger(1).is_whole());
    assert!(world.machines[1].disk.fragments == sound);
    assert_eq!(unreadable(&world), [0; 3]);
}

#[test]
fn a_blob_that_has_rotted_on_too_many_disks_is_reported_by_all_even_after_a_restart() {
    for (nodes, rotten) in [(1, 1), (3, 3), (5, 4)] {
        let mut world = holding(nodes, 3);
        for machine in &mut world.machines[..rotten] {
            flip_a_bit(machine.disk.fragments.values_mut().next().unwrap(), &mut world.rng);
        }
        world.run_until("the report", |world| unreadable(world) == vec![1; nodes]);
        (0..nodes).for_each(|node| world.start(node));
        world.settle();
        for node in 0..nodes {
            assert_eq!(world.submit(node, batch(9, None)), Err(Failure::Unreadable));
        }
    }
}

#[test]
fn input_is_taken_again_once_the_node_with_the_last_copies_returns() {
    let mut world = holding(3, 300);
    world.kill(0);
    for node in 1..3 {
        world.machines[node].disk.fragments.clear();
        world.start(node);
    }
    world.run_until("the report", |world| unreadable(world) == [300; 2]);
    assert_eq!(world.submit(1, batch(300, None)), Err(Failure::Unreadable));
    world.start(0);
    world.run_until("all to be read", |world| unreadable(world) == [0; 3]);
    assert_eq!(world.submit(1, batch(300, None)), acknowledged(0));
    assert_eq!(world.read_everything(2).len(), 301);
}

/// Node 0 has read a batch that is too large for its cache, and the reader holds a part of it.
fn with_a_batch_read(nodes: usize) -> (World, Bytes) {
    let mut world = World::with(nodes, 0, |config| config.max_pending_bytes = 1 << 20);
    let large = NewBatch {
        payload: Vec::from_iter((0..300_000).map(|it| it as u8)).into(),
        ..batch(0, None)
    };
    assert_eq!(world.submit(1, large), acknowledged(0));
    world.run_for(seconds(1));
    let stored = world.ledger(0).state().epoch(Epoch(0)).unwrap().batches[0].clone();
    let Ok(Reply::Bytes(read)) = world.call(0, |ledger, now| ledger.read_batch(&stored, now))
    else {
        panic!("the batch is read");
    };
    world.answers.clear();
    // That empties the cache of the node that took it.
    world.start(1);
    world.settle();
    (world, read.slice(..1))
}

/// Deletes every fragment, and returns whether the very same ones come back.
fn outlives_its_fragments(world: &mut World) -> bool {
    let mut before = Vec::new();
    for machine in &mut world.machines {
        before.push(std::mem::take(&mut machine.disk.fragments));
        machine.ledger.as_mut().unwrap().suspect_disk();
    }
    world.run_for(seconds(10));
    let is_back = world.machines.iter().map(|it| &it.disk.fragments).eq(&before);
    assert_eq!(unreadable(world).iter().all(|&it| it == 0), is_back);
    is_back
}

#[test]
fn a_lost_blob_is_stored_again_from_a_cache() {
    for nodes in [1, 3, 5, 16] {
        let mut world = holding(nodes, 100);
        assert!(outlives_its_fragments(&mut world), "on {nodes} nodes: {:?}", unreadable(&world));
        assert_eq!(world.submit(0, batch(100, None)), acknowledged(0));
    }
}

#[test]
fn so_it_is_for_as_long_as_a_reader_holds_any_of_it() {
    for nodes in [3, 5] {
        let (mut world, part) = with_a_batch_read(nodes);
        assert!(outlives_its_fragments(&mut world));
        drop(part);
        assert!(!outlives_its_fragments(&mut world));
    }
}

#[test]
fn or_if_it_was_taken_back_from_a_reader_that_had_no_more_use_for_it() {
    let (mut world, part) = with_a_batch_read(5);
    world.machines[0].ledger.as_mut().unwrap().take_back_reads();
    drop(part);
    assert!(outlives_its_fragments(&mut world));
}

#[test]
fn it_stays_listed_for_as_long_as_no_disk_takes_it() {
    let mut world = holding(3, 1);
    for machine in &mut world.machines {
        machine.disk.fragments.clear();
        machine.fragments_fail = Some(DiskError::Full);
        machine.ledger.as_mut().unwrap().suspect_disk();
    }
    world.extra_sync = millis(500);
    world.run_until("the report", |world| unreadable(world) == [1; 3]);
    for _ in 0..3000 {
        world.run_for(millis(10));
        assert_eq!(unreadable(&world), [1; 3]);
    }
    world.machines.iter_mut().for_each(|machine| machine.fragments_fail = None);
    world.run_until("the rescue", |world| unreadable(world) == [0; 3]);
}
