//! Disks that are empty, old, corrupt, full or someone else's.

use tidewater_ledger::*;

use crate::world::*;

/// Commits a batch on just two of three nodes, then kills one of them and gives the other a disk
/// from before the batch. The third node and that disk would be a majority that has never heard
/// of the batch.
fn lose_a_copy(damage: impl FnOnce(&mut World, MemoryDisk, MemoryDisk) -> MemoryDisk) {
    let mut world = World::new(3);
    let victim = world.leader_first()[1];
    let old = world.machines[victim].disk.clone();
    world.start(victim);
    world.settle();
    world.run_for(seconds(1));
    let mut others = world.leader_first();
    others.retain(|&node| node != victim);
    let (holder, stale) = (others[0], others[1]);
    world.isolate(&[stale]);
    assert_eq!(world.submit(holder, batch(1, None)), acknowledged(0));

    world.kill(holder);
    let current = world.machines[victim].disk.clone();
    let damaged = damage(&mut world, old, current);
    world.replace_disk(victim, damaged);
    world.cuts.clear();
    for _ in 0..2 {
        world.start(victim);
        world.run_for(seconds(60));
        assert_eq!(world.ledger(stale).leader(), None);
    }
    world.start(holder);
    world.settle();
    world.run_until("repair", |world| world.ledger(victim).statistics().missing_fragments == 0);
    world.kill(holder);
    assert_eq!(world.read_everything(stale), [(1, 0)].into());
}

#[test]
fn an_empty_disk_does_not_vote_until_it_has_caught_up() {
    lose_a_copy(|_, _, _| MemoryDisk::default());
}

#[test]
fn an_old_disk_does_not_vote_until_it_has_caught_up() {
    lose_a_copy(|_, old, _| old);
}

#[test]
fn a_corrupt_log_does_not_vote_until_it_has_caught_up() {
    lose_a_copy(|world, _, mut disk| {
        flip_a_bit(disk.log.values_mut().next_back().unwrap(), &mut world.rng);
        disk
    });
}

#[test]
fn a_disk_that_went_back_within_one_run_loses_nothing_when_the_whole_cluster_restarts() {
    for seed in 0..20 {
        let mut world = World::with(3, seed, |_| {});
        let nodes = world.leader_first();
        let old = world.machines[nodes[1]].disk.clone();
        world.kill(nodes[2]);
        world.submit(nodes[0], batch(1, None)).unwrap();
        world.replace_disk(nodes[1], old);
        (0..3).for_each(|node| world.start(node));
        assert_eq!(world.read_everything(nodes[2]), [(1, 0)].into());
    }
}

#[test]
fn a_node_has_not_caught_up_until_its_disk_says_so() {
    let mut world = World::new(3);
    (0..100).for_each(|epoch| assert_eq!(world.close(0, epoch), Ok(Reply::Done)));
    let node = world.leader_first()[1];
    world.replace_disk(node, MemoryDisk::default());
    world.start(node);
    world.run_until("the log", |world| world.ledger(node).state().applied() > 0);
    world.machines[node].log_fails = Some(DiskError::Full);
    world.run_for(seconds(10));
    assert_eq!(world.ledger(node).incarnation(), None);
}

#[test]
fn a_slow_disk_does_not_delay_its_node_in_learning_of_a_close() {
    let mut world = World::new(3);
    let nodes = world.leader_first();
    world.machines[nodes[1]].log_fails = Some(DiskError::Full);
    assert_eq!(world.close(nodes[1], 0), Ok(Reply::Done));
}

#[test]
fn every_disk_can_be_replaced_in_turn() {
    for nodes in [2, 3, 8] {
        let mut world = World::new(nodes);
        for sequence in 0..50 {
            world.submit(0, batch(sequence, None)).unwrap();
        }
        for node in 0..nodes {
            world.replace_disk(node, MemoryDisk::default());
            world.start(node);
            world.settle();
            world.run_until("repair", |world| world.ledger(node).statistics().repaired == 50);
        }
        assert_eq!(world.read_everything(0).len(), 50);
    }
}

#[test]
fn rotten_fragments_are_read_around_and_rebuilt() {
    let mut world = World::new(8);
    (0..10)
        .for_each(|sequence| assert_eq!(world.submit(7, batch(sequence, None)), acknowledged(0)));
    world.run_for(seconds(1));
    let sound: Vec<_> = world.machines.iter().map(|it| it.disk.fragments.clone()).collect();
    for machine in &mut world.machines[..3] {
        machine.disk.fragments.values_mut().for_each(|it| flip_a_bit(it, &mut world.rng));
    }
    assert_eq!(world.read_everything(0).len(), 10);
    world.run_until("the scrub", |world| {
        world.machines.iter().map(|it| &it.disk.fragments).eq(&sound)
    });
}

#[test]
fn full_or_failing_disks_never_yield_an_acknowledgement() {
    for error in [DiskError::Full, DiskError::Failed("I/O error".into())] {
        let mut world = World::new(5);
        (0..2).for_each(|node| world.machines[node].fragments_fail = Some(error.clone()));
        assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));
        world.machines[2].fragments_fail = Some(error.clone());
        let disks_full = error == DiskError::Full;
        assert_eq!(world.submit(0, batch(2, None)), Err(Failure::NotStored { disks_full }));
        world.machines.iter_mut().for_each(|machine| machine.fragments_fail = None);
        assert_eq!(world.submit(0, batch(3, None)), acknowledged(0));
        assert_eq!(world.read_everything(1), [(1, 0), (3, 0)].into());
    }
}

#[test]
fn a_node_whose_log_fails_to_sync_stops() {
    let mut world = World::new(1);
    world.machines[0].log_fails = Some(DiskError::Failed("I/O error".into()));
    let asked = world.ask(0, |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(seconds(10));
    assert!(world.machines[0].stopped.as_ref().unwrap().contains("I/O error"));
    assert_eq!(world.answers.get(&asked), None);
}

#[test]
fn fragments_whose_writer_died_are_swept() {
    let mut world = World::new(3);
    let nodes = world.leader_first();
    world.ask(nodes[1], |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(millis(1));
    world.kill(nodes[1]);
    world.run_for(seconds(30));
    assert_eq!(world.machines[nodes[0]].disk.fragments.len(), 1);
    world.run_for(seconds(40));
    assert_eq!(world.machines[nodes[0]].disk.fragments.len(), 0);
}

#[test]
fn a_descriptor_that_outlived_its_fragments_is_refused() {
    let mut world = World::with(3, 0, |config| config.request_timeout = seconds(600));
    let nodes = world.leader_first();
    world.cuts.insert((nodes[1], nodes[0]));
    let asked = world.ask(nodes[1], |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(seconds(70));
    world.cuts.clear();
    assert_eq!(world.await_answer(asked), Err(Failure::NotStored { disks_full: false }));
}

#[test]
fn a_descriptor_whose_holder_has_lost_its_disk_is_refused() {
    let mut world = World::with(5, 0, |config| config.request_timeout = seconds(600));
    let nodes = world.leader_first();
    world.cuts.insert((nodes[1], nodes[0]));
    let asked = world.ask(nodes[1], |ledger, now| ledger.submit(batch(1, None), now));
    world.run_for(seconds(1));
    world.replace_disk(nodes[2], MemoryDisk::default());
    world.start(nodes[2]);
    world.run_for(seconds(2));
    world.cuts.clear();
    assert_eq!(world.await_answer(asked), Err(Failure::NotStored { disks_full: false }));
}

#[test]
fn a_folder_that_belongs_elsewhere_stops_the_node() {
    let mut world = World::new(3);
    let start = |config| Ledger::new(config, world.machines[0].disk.stored(), 0, world.now).err();
    assert_eq!(start(Config::new(NodeId(1), 3)), Some(StartError::AnotherNode(NodeId(0))));
    assert_eq!(start(Config::new(NodeId(0), 5)), Some(StartError::AnotherCluster));

    world.replace_disk(0, World::with(3, 1, |_| {}).machines.remove(0).disk);
    world.start(0);
    world.run_for(seconds(5));
    assert!(world.machines[0].stopped.as_ref().unwrap().contains("another cluster"));
    assert_eq!(world.submit(1, batch(1, None)), acknowledged(0));
}

#[test]
fn fragments_that_could_not_be_read_for_a_moment_are_not_given_up() {
    for nodes in [1, 3] {
        let mut world = World::new(nodes);
        world.submit(0, batch(1, None)).unwrap();
        // A restart forgets the copy in memory.
        world.start(0);
        world.settle();
        world.machines.iter_mut().for_each(|machine| machine.reads_fail = true);
        world.run_for(seconds(1));
        world.machines.iter_mut().for_each(|machine| machine.reads_fail = false);
        assert_eq!(world.read_everything(0), [(1, 0)].into());
        world.run_until("repair", |world| world.ledger(0).statistics().missing_fragments == 0);
    }
}

#[test]
fn a_disk_that_falls_behind_does_not_fill_its_nodes_memory() {
    let mut world = World::with(3, 0, |config| config.max_pending_bytes = 10_000);
    world.machines[2].hung_with = Some(Vec::new());
    (0..300).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    world.run_for(seconds(60));
    let queued: usize = world.machines[2].hung_with.iter().flatten().map(|it| it.len()).sum();
    assert!(queued < 12_000, "{queued} bytes wait for the disk");
}

#[test]
fn no_new_cluster_forms_over_the_fragments_of_an_old_one() {
    for damaged in 0..3 {
        let mut world = World::new(3);
        world.submit(0, batch(1, None)).unwrap();
        world.run_for(seconds(1));
        let fragments = world.machines[damaged].disk.fragments.clone();
        (0..3).for_each(|node| world.replace_disk(node, MemoryDisk::default()));
        world.machines[damaged].disk.fragments = fragments.clone();
        (0..3).for_each(|node| world.start(node));
        world.form();
        world.run_for(seconds(120));
        assert_eq!(world.machines[damaged].disk.fragments, fragments);
        assert_eq!(world.ledger(damaged).folder(), Some(Folder::Orphaned));
        assert!((0..3).all(|node| world.ledger(node).cluster().is_none()));
    }
}

#[test]
fn a_node_that_restarts_with_damaged_fragments_does_not_look_whole_until_it_is() {
    let mut world = World::new(3);
    let [holder, victim, stale] = world.leader_first()[..] else { unreachable!() };
    world.kill(stale);
    for sequence in 0..200 {
        assert_eq!(world.submit(holder, batch(sequence, None)), acknowledged(0));
    }
    world.kill(victim);
    let mut disk = world.machines[victim].disk.clone();
    flip_a_bit(disk.fragments.values_mut().next_back().unwrap(), &mut world.rng);
    world.replace_disk(victim, disk);
    world.start(victim);
    world.run_until("it looks whole", |world| {
        let ledger = world.ledger(victim);
        ledger.incarnation().is_some() && ledger.statistics().missing_fragments == 0
    });

    world.kill(holder);
    world.start(stale);
    assert_eq!(world.read_everything(stale).len(), 200);
}

/// The leader outlasts its majority by a moment. If it logged the starts on the empty folders, those
/// would commit once the true disks were back.
#[test]
fn mislaid_disks_that_are_put_back_are_sound_though_the_leader_saw_the_empty_ones() {
    let mut found = Vec::new();
    for (seed, survivors) in (0..60).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let mut world = World::with(9, seed, |_| {});
        assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));
        world.run_for(seconds(1));
        let mislaid = world.leader_first().split_off(survivors);
        let kept = Vec::from_iter(mislaid.iter().map(|&node| world.machines[node].disk.clone()));
        for disks in [vec![MemoryDisk::default(); kept.len()], kept] {
            mislaid.iter().for_each(|&node| world.kill(node));
            for (&node, disk) in mislaid.iter().zip(disks) {
                world.replace_disk(node, disk);
                world.start(node);
                world.run_for(millis(seed % 6 * 20));
            }
            world.run_for(seconds(20));
        }
        let availability = world.ledger(mislaid[0]).availability();
        if matches!(availability, Availability::DisksLost { .. }) {
            found.push((seed, survivors));
        }
    }
    assert!(found.is_empty(), "the disks that were put back count as lost: {found:?}");
}
