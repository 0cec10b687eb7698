//! Fragments that wait in the network's queues, while small messages overtake them.

use tidewater_ledger::*;

use crate::world::*;

fn fragments_sent(world: &World) -> u64 {
    world.machines.iter().map(|machine| machine.fragments_sent).sum()
}

#[test]
fn a_fragment_that_is_queued_for_longer_than_its_lifetime_is_sent_once_and_counts() {
    let mut world = World::new(5);
    world.payload_delay = seconds(150);
    let asked = world.ask(0, |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(seconds(160));
    assert_eq!(world.answers[&asked], acknowledged(0));
    assert_eq!(fragments_sent(&world), 4);
    world.payload_delay = millis(0);
    assert_eq!(world.read_everything(1), [(1, 0)].into());
}

#[test]
fn disks_that_are_short_of_room_keep_the_fragments_of_a_blob_that_is_still_being_delivered() {
    let mut world = World::new(3);
    world.kill(2);
    world.run_for(seconds(5));
    world.payload_delay = seconds(100);
    let asked = world.ask(0, |ledger, now| ledger.submit(batch(1, None), now));
    for _ in 0..110 {
        world.machines.iter_mut().flat_map(|it| &mut it.ledger).for_each(|it| it.note_disks_full());
        world.run_for(seconds(1));
    }
    assert_eq!(world.answers[&asked], acknowledged(0));
    world.payload_delay = millis(0);
    world.start(2);
    world.run_for(seconds(5));
    world.kill(1);
    assert_eq!(world.read_everything(0), [(1, 0)].into());
    assert_eq!(world.machines[0].disk.fragments.len(), 1);
}

#[test]
fn a_fetch_that_is_queued_is_not_repeated() {
    let mut world = World::new(16);
    world.submit(0, batch(1, None)).unwrap();
    world.run_for(seconds(1));
    world.payload_delay = seconds(20);
    let before = fragments_sent(&world);
    assert_eq!(world.read_everything(1).len(), 1);
    // Five and a spare.
    assert!(fragments_sent(&world) - before <= 6);
}

#[test]
fn a_fetch_that_arrives_several_times_is_answered_once() {
    let mut world = World::new(16);
    world.submit(0, batch(1, None)).unwrap();
    world.run_for(seconds(1));
    world.repeats = vec![millis(400), seconds(2)];
    let before = fragments_sent(&world);
    assert_eq!(world.read_everything(1).len(), 1);
    world.run_for(seconds(5));
    assert!(fragments_sent(&world) - before <= 6);
}

#[test]
fn only_a_window_is_in_flight_and_a_write_that_is_given_up_leaves_the_queue() {
    let mut world = World::with(3, 0, |config| config.max_pending_bytes = 8000);
    let [writer, ..] = world.leader_first()[..] else { unreachable!() };
    world.payload_delay = seconds(20);
    let asked =
        [5, 32].map(|it| world.ask(writer, |ledger, now| ledger.submit(batch(it, None), now)));
    world.run_for(seconds(5));
    assert_eq!(fragments_sent(&world), 2);

    world.isolate(&[writer]);
    for asked in asked {
        assert_eq!(world.await_answer(asked), Err(Failure::NotStored { disks_full: false }));
    }
    world.cuts.clear();
    world.run_for(seconds(60));
    assert_eq!(fragments_sent(&world), 2);
}

#[test]
fn a_holder_does_not_rebuild_a_fragment_that_is_still_on_its_way() {
    let mut world = World::new(5);
    (world.payload_delay, world.delayed_holder) = (seconds(12), Some(4));
    assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));
    world.run_for(seconds(20));
    assert_eq!(world.machines[4].disk.fragments.len(), 1);
    assert_eq!(fragments_sent(&world), 4);
}

#[test]
fn large_fragments_from_many_writers_wait_for_room_and_are_sent_once() {
    let mut world = World::with(9, 0, |config| config.max_pending_bytes = 100_000);
    world.extra_sync = millis(300);
    let asked = Vec::from_iter((0..9).map(|node| {
        let large = NewBatch { payload: vec![7; 150_000].into(), ..batch(node as u64, None) };
        world.ask(node, |ledger, now| ledger.submit(large, now))
    }));
    world.run_for(seconds(30));
    assert!(asked.iter().all(|asked| world.answers[asked] == acknowledged(0)));
    assert_eq!(fragments_sent(&world), 9 * 8);
}

#[test]
fn disks_that_are_short_of_room_starve_no_slow_write_however_long_a_sync_takes() {
    for sync in [900, 1400, 1900, 3900, 7900].map(millis) {
        let mut world = World::new(3);
        let follower = world.leader_first()[1];
        (world.extra_sync, world.hop) = (sync, millis(400));
        world.run_for(40 * sync);
        world.payload_delay = seconds(40);
        let asked = world.ask(follower, |ledger, now| ledger.submit(batch(1, None), now));
        while world.owes(&asked) {
            let ledgers = world.machines.iter_mut().flat_map(|it| &mut it.ledger);
            ledgers.for_each(|it| it.note_disks_full());
            world.run_for(seconds(1));
        }
        assert_eq!(world.answers[&asked], acknowledged(0), "{sync:?}");
    }
}

#[test]
fn a_batch_that_its_group_gives_back_is_still_refused_in_time() {
    let mut world = World::with(3, 0, |config| config.max_pending_bytes = 1 << 20);
    let [writer, one, other] = world.leader_first()[..] else { unreachable!() };
    world.machines[one].hung_with = Some(Vec::new());
    world.machines[other].hung_with = Some(Vec::new());
    let mut asked = Vec::new();
    for sequence in 0..60 {
        let batch = NewBatch { payload: vec![7; 50_000].into(), ..batch(sequence, None) };
        asked.push((world.ask(writer, |ledger, now| ledger.submit(batch, now)), world.now));
        // The two groups under way are then given up in turn, and never together.
        world.run_for(millis(if sequence == 0 { 2500 } else { 500 }));
        let oldest = asked.iter().find(|(asked, _)| world.owes(asked));
        let waited = oldest.map_or(millis(0), |&(_, at)| world.now - at);
        // A group waits as long as its youngest batch may.
        assert!(waited <= 2 * world.config.request_timeout, "{waited:?}");
    }
}

#[test]
fn a_disk_is_rebuilt_though_writers_never_leave_any_room_for_large_fragments() {
    let mut world = World::with(9, 0, |config| config.max_pending_bytes = 100_000);
    let mut large =
        (0..).map(|it| NewBatch { payload: vec![7; 150_000].into(), ..batch(it, None) });
    large.by_ref().take(10).for_each(|it| assert_eq!(world.submit(0, it), acknowledged(0)));
    world.run_for(seconds(1));
    let nodes = world.leader_first();
    let (&wiped, writers) = nodes.split_last().unwrap();
    let lost = world.machines[wiped].disk.fragments.clone();
    world.replace_disk(wiped, MemoryDisk::default());
    world.start(wiped);
    world.settle();

    world.extra_sync = millis(300);
    let (mut asked, end) = (vec![None; writers.len()], world.now + seconds(30));
    while world.now < end {
        for (asked, &node) in asked.iter_mut().zip(writers) {
            if asked.is_none_or(|it| !world.owes(&it)) {
                let batch = large.next().unwrap();
                *asked = Some(world.ask(node, |ledger, now| ledger.submit(batch, now)));
            }
        }
        world.run_for(millis(50));
    }
    assert!(world.answers.len() > 50 && world.answers.values().all(Result::is_ok));
    let held = &world.machines[wiped].disk.fragments;
    assert_eq!(lost.iter().filter(|&(blob, it)| held.get(blob) == Some(it)).count(), 10);
    assert!(world.ledger(wiped).is_whole());
}

/// Four of the eight writers cannot reach the wiped node, which so has their fragments to rebuild too.
#[test]
fn a_disk_is_rebuilt_though_it_goes_on_missing_half_of_the_fragments() {
    let mut world = World::with(9, 0, |config| config.max_pending_bytes = 100_000);
    let mut large =
        (0..).map(|it| NewBatch { payload: vec![7; 150_000].into(), ..batch(it, None) });
    large.by_ref().take(100).for_each(|it| assert_eq!(world.submit(0, it), acknowledged(0)));
    world.run_for(seconds(1));
    let nodes = world.leader_first();
    let (&wiped, writers) = nodes.split_last().unwrap();
    world.replace_disk(wiped, MemoryDisk::default());
    world.start(wiped);
    world.settle();

    world.cuts.extend(writers[1..5].iter().map(|&writer| (writer, wiped)));
    world.extra_sync = millis(300);
    let (mut asked, end) = (vec![None; writers.len()], world.now + seconds(120));
    while world.now < end {
        for (asked, &node) in asked.iter_mut().zip(writers) {
            if asked.is_none_or(|it| !world.owes(&it)) {
                let batch = large.next().unwrap();
                *asked = Some(world.ask(node, |ledger, now| ledger.submit(batch, now)));
            }
        }
        world.run_for(millis(200));
    }
    let was_whole = world.ledger(wiped).is_whole();
    world.run_for(seconds(60));
    assert!(world.ledger(wiped).is_whole(), "not even once the load has ended");
    assert!(was_whole, "repair does not keep up");
}
