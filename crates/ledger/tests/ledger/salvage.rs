//! A majority of the disks is lost: the nodes say so, and what is left becomes a new cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::chains;
use crate::checkpoints::{almost_checkpoint, announce, finish, save, start_generation};
use crate::resizing::{ask, await_nodes, with_batches};
use crate::world::*;

/// The disks of these nodes, once every fragment has had time to reach them.
fn disks_of(world: &mut World, nodes: impl IntoIterator<Item = usize>) -> Vec<MemoryDisk> {
    world.run_for(seconds(3));
    nodes.into_iter().map(|node| world.machines[node].disk.clone()).collect()
}

/// Salvages `old` for a cluster of `nodes`, and starts just a majority of those.
pub fn salvage(
    old: &[MemoryDisk],
    nodes: usize,
    may_lose_checkpoint: bool,
) -> Result<(World, SalvageReport), SalvageError> {
    salvage_as(1, old, nodes, may_lose_checkpoint)
}

/// The `seed` decides the new cluster's id.
fn salvage_as(
    seed: u64,
    old: &[MemoryDisk],
    nodes: usize,
    may_lose_checkpoint: bool,
) -> Result<(World, SalvageReport), SalvageError> {
    salvage_with(|_| {}, seed, old, nodes, may_lose_checkpoint)
}

fn salvage_with(
    configure: impl FnOnce(&mut Salvage),
    seed: u64,
    old: &[MemoryDisk],
    nodes: usize,
    may_lose_checkpoint: bool,
) -> Result<(World, SalvageReport), SalvageError> {
    let mut world = World::switched_off(nodes, 7);
    let logs = Vec::from_iter(old.iter().map(|disk| disk.log.clone()));
    let mut salvage = Salvage::begin(&logs, world.config.clone(), 2)?;
    configure(&mut salvage);
    let read = |blob| {
        let disks = old.iter().enumerate();
        disks
            .filter_map(|(number, disk)| Some((number, disk.fragments.get(&blob)?.clone())))
            .collect()
    };
    for blob in salvage.blobs() {
        let fragments = salvage.recode(blob, read).unwrap_or_default();
        for (machine, fragment) in world.machines.iter_mut().zip(fragments) {
            machine.disk.fragments.insert(blob, fragment);
        }
    }
    let (logs, report) = salvage.finish(may_lose_checkpoint, seed)?;
    world.machines.iter_mut().zip(logs).for_each(|(machine, log)| machine.disk.log = log);
    (0..=nodes / 2).for_each(|node| world.start(node));
    world.settle();
    assert_eq!(world.ledger(0).cluster(), Some(report.cluster));
    assert_ne!(report.cluster, report.old_cluster);
    Ok((world, report))
}

/// Batch 0 is behind a checkpoint of epoch 0. Batches 1 to 3 are each in the epoch of that number,
/// and the last of those is open.
fn with_history(nodes: usize) -> World {
    add_history(with_batches(nodes, 1))
}

/// The same, in a cluster that remembers a batch's id for only so many `epochs`.
fn with_short_memory(nodes: usize, epochs: u64) -> World {
    let mut world = World::with(nodes, 0, |config| config.retained_epochs = epochs);
    world.submit(0, batch(0, None)).unwrap();
    let mut world = add_history(world);
    announce(&mut world).unwrap();
    world
}

fn add_history(mut world: World) -> World {
    start_generation(&mut world, None).unwrap();
    let cut = almost_checkpoint(&mut world, 0);
    save(&mut world, cut, 1, 0, false).unwrap();
    for epoch in 1..=3 {
        world.close(0, epoch - 1).unwrap();
        assert_eq!(world.submit(0, batch(epoch, None)), acknowledged(epoch));
    }
    world
}

#[test]
fn every_node_says_that_disks_are_lost_once_the_rest_are_no_majority_and_not_before() {
    for (nodes, lost) in [(3, 2), (4, 2), (5, 3), (9, 8)] {
        let mut world = with_batches(nodes, 1);
        let wipe = |world: &mut World, node| {
            world.replace_disk(node, MemoryDisk::default());
            world.start(node);
        };
        let is_said = |world: &World, availability| {
            world
                .running()
                .into_iter()
                .all(|node| world.ledger(node).availability() == availability)
        };
        // The sound disks are a majority, but some of them are down.
        let minority = (nodes - 1) / 2;
        (minority..lost).for_each(|node| world.kill(node));
        (0..minority).for_each(|node| wipe(&mut world, node));
        world.run_for(seconds(20));
        assert!(is_said(&world, Availability::NoMajority));

        let kept = Vec::from_iter((minority..lost).map(|node| world.machines[node].disk.clone()));
        (minority..lost).for_each(|node| wipe(&mut world, node));
        world.run_for(seconds(20));
        assert!(is_said(&world, Availability::DisksLost { lost: lost as u32, of: nodes as u32 }));

        // The disks were only mislaid.
        for (node, disk) in (minority..).zip(kept) {
            world.replace_disk(node, disk);
            world.start(node);
        }
        assert_eq!(world.read_everything(0).len(), 1);
    }
}

#[test]
fn a_minority_with_enough_fragments_becomes_a_whole_cluster_of_any_size() {
    for (from, survivors, to) in [(2, 1, 1), (3, 1, 3), (3, 1, 8), (5, 2, 1), (5, 2, 5), (16, 8, 9)]
    {
        let mut old = with_history(from);
        let disks = disks_of(&mut old, from - survivors..from);
        let (mut world, report) = salvage(&disks, to, false).unwrap();
        assert_eq!((report.checkpoint, report.kept_batches), (Some(Epoch(0)), 3));
        assert_eq!((report.unchanged_before, report.last_seen_open), (Epoch(3), Epoch(3)));
        assert_eq!((report.missing_batches, report.lost_checkpoint), (vec![], None));

        assert_eq!(world.read_everything(0), [(1, 1), (2, 2), (3, 3)].into());
        let state = world.ledger(0).state();
        assert_eq!(state.secret(), old.ledger(0).state().secret(), "keys stay on their workers");
        let chunk = state.checkpoint().unwrap().chunks(WorkerId(1))[1];
        let read = world.call(0, |ledger, now| ledger.read_chunk(chunk.blob, now));
        assert_eq!(read, Ok(Reply::Bytes("1/1".into())));
        for (sequence, epoch) in [(0, 0), (2, 2), (4, 3)] {
            assert_eq!(world.submit(0, batch(sequence, None)), acknowledged(epoch));
        }

        // A node that was never given its folder joins as a lost disk.
        if to > 2 {
            world.replace_disk(to - 1, MemoryDisk::default());
            world.start(to - 1);
            assert_eq!(world.read_everything(to - 1).len(), 4);
        }
    }
}

/// Three nodes take batch 1 for `epoch` while one is down. Returns the leader and the other one too.
fn with_a_batch_on_two_nodes(epoch: Option<u64>) -> (World, usize, usize) {
    let mut world = World::new(3);
    let [leader, survivor, absent] = world.leader_first()[..] else { unreachable!() };
    world.kill(absent);
    world.submit(leader, batch(1, epoch)).unwrap();
    (world, leader, survivor)
}

#[test]
fn a_batch_that_a_survivor_has_is_kept_though_it_never_heard_of_the_commit() {
    let (mut old, leader, survivor) = with_a_batch_on_two_nodes(None);
    old.commit_unheard(leader, |ledger, now| ledger.close(Epoch(0), None, now));
    let (mut world, report) = salvage(&[old.machines[survivor].disk.clone()], 3, false).unwrap();
    assert_eq!(world.read_everything(0), [(1, 0)].into());
    assert_eq!((report.last_seen_open, report.unchanged_before), (Epoch(0), Epoch(0)));
}

/// Leaves a leader dead with a close of `epoch` in its log alone. Returns it, and another node.
fn with_a_close_that_never_commits(world: &mut World, epoch: u64) -> (usize, usize) {
    let [leader, second, third] = world.leader_first()[..] else { unreachable!() };
    [second, third].into_iter().for_each(|node| world.kill(node));
    world.close(leader, epoch).unwrap_err();
    world.kill(leader);
    [second, third].into_iter().for_each(|node| world.start(node));
    world.settle();
    (leader, second)
}

#[test]
fn a_close_that_never_committed_does_not_move_the_epoch_to_resend_from() {
    let mut old = with_history(3);
    let (survivor, other) = with_a_close_that_never_commits(&mut old, 3);
    assert_eq!(old.submit(other, batch(4, None)), acknowledged(3));
    let (world, report) = salvage(&disks_of(&mut old, [survivor]), 3, false).unwrap();
    assert_eq!(world.ledger(0).state().open_epoch(), Epoch(4), "the survivor had the close");
    assert_eq!((report.last_seen_open, report.unchanged_before), (Epoch(3), Epoch(3)));
}

#[test]
fn with_manual_epochs_such_a_close_is_taken_back_so_that_its_epoch_can_be_resent() {
    let mut old = with_history(3);
    let (survivor, other) = with_a_close_that_never_commits(&mut old, 3);
    assert_eq!(old.submit(other, batch(4, None)), acknowledged(3));
    let disks = disks_of(&mut old, [survivor]);
    let (mut world, report) =
        salvage_with(Salvage::use_manual_epochs, 1, &disks, 3, false).unwrap();
    assert_eq!(world.submit(0, batch(4, Some(3))), acknowledged(3));
    assert_eq!((report.reopened, report.unchanged_before), (Some(Epoch(3)), Epoch(3)));
    assert_eq!(world.ledger(0).state().resending(), None, "no batch is sent on to epoch 4");
}

#[test]
fn a_close_that_a_majority_of_the_logs_have_is_kept() {
    let (mut old, leader, survivor) = with_a_batch_on_two_nodes(None);
    old.commit_unheard(leader, |ledger, now| ledger.close(Epoch(0), None, now));
    let disks = [leader, survivor].map(|node| old.machines[node].disk.clone());
    let (world, report) = salvage_with(Salvage::use_manual_epochs, 1, &disks, 3, false).unwrap();
    assert_eq!((world.ledger(0).state().open_epoch(), report.reopened), (Epoch(1), None));
}

/// The disk of a leader that alone has logged batch 1, in epoch 0, and a close with it if it `closes`.
/// The others acknowledge that batch in epoch 1.
fn disk_with_a_failed_attempt(closes: bool) -> Vec<MemoryDisk> {
    let mut old = World::new(3);
    let [leader, second, _] = old.leader_first()[..] else { unreachable!() };
    if closes {
        let part = Part { index: 0, of: 1, vote: Vote::After(After::new("links", "test", 1)) };
        old.call(leader, |ledger, now| ledger.close(Epoch(0), Some(part), now)).unwrap();
    }
    old.ask(leader, |ledger, now| ledger.submit(batch(1, None), now));
    old.run_until("fragments", |old| old.machines.iter().all(|it| it.disk.fragments.len() == 1));
    old.isolate(&[leader]);
    let disks = disks_of(&mut old, [leader]);
    old.kill(leader);
    old.settle();
    assert_eq!(old.submit(second, batch(2, None)), acknowledged(0));
    old.close(second, 0).unwrap();
    assert_eq!(old.submit(second, batch(1, None)), acknowledged(1));
    disks
}

#[test]
fn where_epochs_matter_a_failed_attempt_does_not_move_its_batch_to_an_earlier_one() {
    let with_order = |it: &mut Salvage| it.keep_order_of(["flags".to_owned()].into());
    for closes in [false, true] {
        let disks = disk_with_a_failed_attempt(closes);
        for configure in [Salvage::use_manual_epochs, with_order] {
            let (mut world, report) = salvage_with(configure, 1, &disks, 3, false).unwrap();
            assert_eq!(world.ledger(0).state().missing_from(Epoch(0)), 0, "it is not awaited");
            assert_eq!(world.ledger(0).state().resending(), None);
            world.close(0, 0).unwrap();
            assert_eq!(world.submit(0, batch(1, None)), acknowledged(1));
            assert_eq!((report.unconfirmed_batches, report.must_stay_open), (1, false));
        }
    }
}

#[test]
fn such_an_attempt_is_kept_if_the_operator_asks_or_its_epoch_is_of_no_account() {
    let asked = |it: &mut Salvage| {
        it.use_manual_epochs();
        it.keep_unconfirmed();
    };
    let disks = disk_with_a_failed_attempt(true);
    for (configure, reopened) in [(asked as fn(&mut _), Some(Epoch(0))), (|_| {}, None)] {
        let (mut world, report) = salvage_with(configure, 1, &disks, 3, false).unwrap();
        assert_eq!((world.read_everything(0), report.reopened), ([(1, 0)].into(), reopened));
    }
}

#[test]
fn the_best_log_is_used_and_a_folder_without_a_log_still_lends_its_fragments() {
    let mut old = with_history(5);
    let mut disks = disks_of(&mut old, [1]);
    old.submit(0, batch(4, None)).unwrap();
    disks.extend(disks_of(&mut old, [2, 3]));
    disks[2].log.clear();
    assert_eq!(salvage(&disks, 3, false).unwrap().0.read_everything(0).len(), 4);
    assert_eq!(salvage(&disks[2..], 3, false).err(), Some(SalvageError::NoLog));

    disks.extend(disks_of(&mut World::with(5, 1, |_| {}), [0]));
    assert!(matches!(salvage(&disks, 3, false).err(), Some(SalvageError::TwoClusters(..))));
}

#[test]
fn a_cluster_that_has_changed_its_nodes_is_salvaged_too() {
    let mut old = with_batches(3, 5);
    let added = [(); 3].map(|()| old.add_machine());
    ask(&mut old, 0, &added, &[0]).unwrap();
    await_nodes(&mut old, &[1, 2, 3, 4, 5]);
    let (mut world, _) = salvage(&disks_of(&mut old, [2, 5]), 3, false).unwrap();
    assert_eq!(world.read_everything(0).len(), 5);
}

#[test]
fn a_batch_that_cannot_be_decoded_is_named_and_can_be_sent_again() {
    let mut old = with_history(5);
    old.submit(0, batch(4, None)).unwrap();
    let mut disks = disks_of(&mut old, [1, 4]);
    let state = old.ledger(0).state().clone();
    let blob_of = |epoch| state.epoch(Epoch(epoch)).unwrap().batches[0].blob;
    flip_a_bit(disks[0].fragments.get_mut(&blob_of(2)).unwrap(), &mut old.rng);
    disks[1].fragments.remove(&blob_of(3));

    let (mut world, report) = salvage(&disks, 3, false).unwrap();
    let missing =
        |it| MissingBatch { epoch: Epoch(it), input: "links".into(), sequence: it, rows: it };
    assert_eq!(
        (report.missing_batches, report.unchanged_before),
        (vec![missing(2), missing(3)], Epoch(2))
    );
    assert_eq!(world.read_everything(0), [(1, 1), (4, 3)].into());
    (1..=4).for_each(|sequence| _ = world.submit(0, batch(sequence, None)).unwrap());
    assert_eq!(world.read_everything(0), [(1, 1), (2, 3), (3, 3), (4, 3)].into());
}

#[test]
fn a_checkpoint_that_cannot_be_decoded_is_given_up_only_when_the_operator_says_so() {
    // Of 16 nodes, a batch needs the fragments of 5, and a checkpoint of 8.
    let disks = disks_of(&mut with_history(16), 0..7);
    assert_eq!(salvage(&disks[..4], 3, true).err(), Some(SalvageError::NothingReadable));
    let checkpoint = LostCheckpoint { epoch: Epoch(0), chunks: 3, unreadable_chunks: 3 };
    let refusal = SalvageError::CheckpointUnreadable { checkpoint, readable_batches: 3 };
    assert_eq!(salvage(&disks, 3, false).err(), Some(refusal));

    let (mut world, report) = salvage(&disks, 3, true).unwrap();
    assert_eq!((report.lost_checkpoint, report.unchanged_before), (Some(checkpoint), Epoch(0)));
    assert_eq!(world.submit(0, batch(0, None)), acknowledged(0));
    assert_eq!(world.read_everything(0), BTreeMap::from_iter((0..4).map(|it| (it, 0))));
}

#[test]
fn the_build_and_its_handover_are_kept_and_so_is_what_was_announced() {
    let mut old = with_history(3);
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    let request = |world: &mut World, new| {
        world
            .call(0, |ledger, now| {
                ledger.take_build_step(BuildStep::Request { new, resumes: 0 }, now)
            })
            .unwrap()
    };
    announce(&mut old).unwrap();
    request(&mut old, new);
    let (world, _) = salvage(&disks_of(&mut old, [1]), 3, false).unwrap();
    let (before, after) = (old.ledger(0).state(), world.ledger(0).state());
    assert_eq!(after.builds(), before.builds());
    assert_eq!(after.epoch(Epoch(2)), before.epoch(Epoch(2)), "the chain is made from these");
    assert_eq!(after.announcements(), before.announcements());
}

#[test]
fn a_trial_is_called_off_if_the_salvage_leaves_it_nothing_to_compare() {
    let mut old = with_history(5);
    announce(&mut old).unwrap();
    let previous = old.ledger(0).state().builds().current;
    let new = NewBuild { build: Build(7), gives_equal_answers: true, give_up: None };
    old.call(0, |ledger, now| ledger.take_build_step(BuildStep::Request { new, resumes: 0 }, now))
        .unwrap();
    // The checkpoint is of epoch 0, so the trial replays epochs 1 and 2.
    for (missing, build, fence) in [(2, Build(7), Some(Epoch(2))), (1, previous, None)] {
        let (world, _) = salvage(&disks_without(&mut old, missing), 3, false).unwrap();
        let builds = world.ledger(0).state().builds();
        assert_eq!((builds.current, builds.fence), (build, fence));
        assert_eq!(builds.is_on_trial(), builds.rejection.is_none());
    }
}

/// Leaves two nodes with a history each, which part in epoch 1. Only node 1's has batch 1, and
/// that history `lasts` so long after the acknowledgement, if it gets that far.
fn with_two_histories(configure: impl FnOnce(&mut Config), lasts: Option<Duration>) -> World {
    let mut world = World::with(3, 0, configure);
    world.close(0, 0).unwrap();
    let mut copy = disks_of(&mut world, [0]).remove(0);
    world.kill(2);
    world.settle();
    if let Some(lasts) = lasts {
        assert_eq!(world.submit(0, batch(1, None)), acknowledged(1));
        world.run_for(lasts);
    } else {
        // No tick may commit between the copy and the batch.
        world.run_for(millis(300));
        copy = world.machines[0].disk.clone();
        let leader = world.leader_first()[0];
        world.commit_unheard(leader, |ledger, now| ledger.submit(batch(1, None), now));
        world.cuts.clear();
    }
    world.kill(1);
    world.replace_disk(0, copy);
    [0, 2].into_iter().for_each(|node| world.start(node));
    world.settle();
    for epoch in 1..30 {
        assert_eq!(world.submit(0, batch(100 + epoch, None)), acknowledged(epoch));
        world.close(0, epoch).unwrap();
    }
    world
}

#[test]
fn two_histories_are_refused_and_either_alone_is_salvaged() {
    // The fork is among both logs' entries, or behind the snapshot of one or both.
    for (snapshot_every, latest, lasts) in
        [(4096, 1..=1, 3), (30, 1..=1, 3), (1, 0..=1, 3), (4096, 1..=1, 0), (30, 1..=1, 0)]
    {
        let lasts = Some(seconds(lasts));
        let mut old = with_two_histories(|config| config.snapshot_every = snapshot_every, lasts);
        let disks = disks_of(&mut old, 0..3);
        let Err(SalvageError::TwoHistories { these, those, from }) = salvage(&disks, 3, false)
        else {
            panic!("one history was dropped, with a snapshot every {snapshot_every} entries");
        };
        assert_eq!((these, those), (vec![0, 2], vec![1]));
        assert!(latest.contains(&from.0), "{from}");
        assert_eq!(salvage(&disks[1..2], 3, false).unwrap().0.read_everything(0), [(1, 1)].into());
        assert_eq!(salvage(&disks[2..], 3, false).unwrap().0.read_everything(0).len(), 29);
    }
}

#[test]
fn a_batch_at_the_end_of_another_history_is_reported_though_its_commit_is_not_known() {
    for snapshot_every in [4096, 30] {
        let mut old = with_two_histories(|config| config.snapshot_every = snapshot_every, None);
        let (_, report) = salvage(&disks_of(&mut old, 1..3), 3, false).unwrap();
        assert_eq!((report.last_seen_open, report.unchanged_before), (Epoch(1), Epoch(1)));
    }
}

#[test]
fn the_log_of_a_deposed_leader_or_of_a_node_far_behind_is_no_second_history() {
    for snapshot_every in [4096, 30, 1] {
        let mut old = World::with(3, 0, |config| config.snapshot_every = snapshot_every);
        old.submit(0, batch(0, None)).unwrap();
        let mut disks = disks_of(&mut old, [0]);
        let (deposed, other) = with_a_close_that_never_commits(&mut old, 0);
        for epoch in 0..30 {
            old.submit(other, batch(1 + epoch, None)).unwrap();
            old.close(other, epoch).unwrap();
        }
        disks.extend(disks_of(&mut old, [other]));
        assert_eq!(salvage(&disks, 3, false).unwrap().1.unchanged_before, Epoch(30));
        disks.extend(disks_of(&mut old, [deposed]));
        assert_eq!(salvage(&disks, 3, false).unwrap().0.read_everything(0).len(), 31);
    }
}

#[test]
fn without_the_checkpoint_sending_everything_again_applies_each_batch_once() {
    // With the shortest memory, the old cluster has forgotten the id of a batch that can be read.
    for memory in [300, 2, 1] {
        let disks = disks_of(&mut with_short_memory(16, memory), 0..7);
        let (mut world, report) = salvage(&disks, 3, true).unwrap();
        for sequence in 0..=4 {
            assert_eq!(world.submit(0, batch(sequence, None)), acknowledged(0));
        }
        assert_eq!(world.read_everything(0), BTreeMap::from_iter((0..=4).map(|it| (it, 0))));
        assert_eq!((report.kept_batches, report.missing_batches.len()), (3, 0));
    }
}

#[test]
fn without_the_checkpoint_an_old_session_goes_on_and_shuts_out_no_new_one() {
    let of = |began, sequence| NewBatch {
        producer: format!("session~{began}~a"),
        ..batch(sequence, None)
    };
    let mut old = with_history(16);
    (0..400).for_each(|epoch| finish(&mut old, epoch));
    old.submit(0, of(400, 4)).unwrap();
    let (mut world, _) = salvage(&disks_of(&mut old, 0..7), 3, true).unwrap();
    (4..=5).for_each(|sequence| assert_eq!(world.submit(0, of(400, sequence)), acknowledged(0)));
    (0..310).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, of(310, 6)), acknowledged(310));
    assert_eq!(world.read_everything(0), [(1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (6, 310)].into());
}

/// The disks of two nodes of five, from which the batch of `epoch` cannot be decoded.
fn disks_without(world: &mut World, epoch: u64) -> Vec<MemoryDisk> {
    let mut disks = disks_of(world, [1, 2]);
    let blob = world.ledger(1).state().epoch(Epoch(epoch)).unwrap().batches[0].blob;
    disks.iter_mut().for_each(|disk| _ = disk.fragments.remove(&blob));
    disks
}

#[test]
fn the_open_epoch_must_stay_open_for_a_lost_unlink_that_a_kept_link_has_followed() {
    let with_order = |it: &mut Salvage| it.keep_order_of(["unlinks".to_owned()].into());
    for (lost, is_followed) in [("unlinks", true), ("unlinks", false), ("links", true)] {
        let mut old = with_history(5);
        old.close(0, 3).unwrap();
        old.submit(0, NewBatch { input: lost.into(), ..batch(4, None) }).unwrap();
        if is_followed {
            old.submit(0, batch(5, None)).unwrap();
        }
        let (_, report) =
            salvage_with(with_order, 1, &disks_without(&mut old, 4), 3, false).unwrap();
        assert_eq!(report.must_stay_open, lost == "unlinks" && is_followed);
    }
}

#[test]
fn there_is_no_deadline_for_sending_batches_again() {
    let mut old = with_short_memory(5, 5);
    // Batch 4 is overtaken, and acknowledged only after the survivors' logs end.
    old.submit(0, batch(5, None)).unwrap();
    let (mut world, _) = salvage(&disks_without(&mut old, 2), 3, false).unwrap();
    (3..20).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, batch(4, None)), acknowledged(20));
    // A missing batch is taken even after a later one of the new cluster has been forgotten.
    (20..30).for_each(|epoch| finish(&mut world, epoch));
    for (sequence, epoch) in [(0, 0), (1, 1), (2, 30), (3, 3), (5, 3)] {
        assert_eq!(world.submit(0, batch(sequence, None)), acknowledged(epoch));
    }
    (30..40).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, batch(2, None)), acknowledged(30));
    assert_eq!(world.read_everything(0), [(1, 1), (2, 30), (3, 3), (4, 20), (5, 3)].into());
}

#[test]
fn a_batch_that_a_second_salvage_loses_is_not_acknowledged_on_the_word_of_the_first() {
    let (mut world, _) = salvage(&disks_of(&mut with_short_memory(3, 5), [1]), 5, false).unwrap();
    (3..20).for_each(|epoch| finish(&mut world, epoch));
    let (mut world, _) = salvage(&disks_without(&mut world, 2), 3, false).unwrap();
    assert_eq!(world.submit(0, batch(2, None)), acknowledged(20));
}

#[test]
fn a_missing_batch_is_taken_though_the_old_cluster_had_forgotten_its_id() {
    let of_session =
        |sequence| NewBatch { producer: "session~0~a".into(), ..batch(sequence, None) };
    let mut old = World::with(5, 0, |config| config.retained_epochs = 1);
    old.submit(0, of_session(10)).unwrap();
    old.submit(0, NewBatch { epoch: Some(Epoch(1)), ..of_session(11) }).unwrap();
    let mut old = add_history(old);
    announce(&mut old).unwrap();
    let (mut world, _) = salvage(&disks_without(&mut old, 1), 3, false).unwrap();
    // It was pinned, so its epoch is open again.
    (1..3).for_each(|epoch| _ = world.close(0, epoch).unwrap());
    assert_eq!(world.submit(0, of_session(11)), acknowledged(3));
    assert_eq!(world.submit(0, batch(1, None)), acknowledged(1));
    assert_eq!(world.submit(0, of_session(10)), Err(Failure::Forgotten), "it is in the checkpoint");
    assert_eq!(world.read_everything(0), [(1, 1), (2, 2), (3, 3), (11, 3)].into());
}

#[test]
fn a_salvage_keeps_no_batch_that_was_refused_for_good() {
    let mut old = World::new(3);
    let [leader, second, _] = old.leader_first()[..] else { unreachable!() };
    old.ask(leader, |ledger, now| ledger.submit(batch(1, Some(0)), now));
    old.run_until("fragments", |world| {
        world.machines.iter().all(|it| it.disk.fragments.len() == 1)
    });
    old.isolate(&[leader]);
    let disks = disks_of(&mut old, [leader]);
    old.kill(leader);
    old.settle();
    old.close(second, 0).unwrap();
    assert_eq!(
        old.submit(second, batch(1, Some(0))),
        Err(Failure::EpochClosed { epoch: Epoch(0) })
    );
    let under_a_new_id = NewBatch { sequence: 2, ..batch(1, None) };
    assert_eq!(old.submit(second, under_a_new_id.clone()), acknowledged(1));

    let (mut world, _) = salvage(&disks, 3, false).unwrap();
    world.submit(0, under_a_new_id).unwrap();
    let batches = world.ledger(0).state().epochs().flat_map(|(_, record)| &record.batches);
    assert!(batches.count() < 2, "the rows are in twice");
}

#[test]
fn a_batch_that_a_deposed_leader_may_have_logged_is_not_called_refused() {
    // The batch loses its room to a rival if the rival's node comes to lead.
    let failures = [(1, 2), (2, 1)].map(|(sender, rival)| {
        let mut old = World::new(3);
        let nodes = old.leader_first();
        let room = Some(old.ledger(0).state().room(batch(2, None).payload.len() as u64));
        old.cuts.extend(nodes.iter().map(|&node| (nodes[0], node)));
        let [first, second] = [1, 2].map(|sequence| NewBatch { room, ..batch(sequence, None) });
        let asked = old.ask(nodes[sender], |ledger, now| ledger.submit(first, now));
        old.run_for(millis(300));
        old.isolate(&nodes[..1]);
        old.ask(nodes[rival], |ledger, now| ledger.submit(second, now));
        let answer = old.await_answer(asked);

        let (mut world, _) = salvage(&disks_of(&mut old, [nodes[0]]), 3, false).unwrap();
        assert_eq!(world.read_everything(0), [(1, 0)].into());
        answer.err()
    });
    assert_eq!(Vec::from_iter(failures.into_iter().flatten()), [Failure::TimedOut]);
}

#[test]
fn a_batch_is_not_called_refused_if_its_leader_is_elected_again_unnoticed() {
    let mut old = World::new(5);
    let [leader, sender, keeper, fourth, fifth] = old.leader_first()[..] else { unreachable!() };
    // The sender is slow to give up on a leader, as it would be behind a congested link.
    let usual = std::mem::replace(&mut old.config.election_timeout, seconds(10));
    old.start(sender);
    old.config.election_timeout = usual;
    old.settle();
    // Two others are out of reach, and so hold no fragment.
    old.isolate(&[fourth]);
    old.isolate(&[fifth]);
    old.run_for(millis(3500));
    let entries = |world: &World| world.ledger(leader).statistics().log_entries;
    let logged = entries(&old);
    let asked = old.ask(sender, |ledger, now| ledger.submit(batch(1, None), now));
    old.run_until("fragments", |world| world.machines[leader].disk.fragments.len() == 1);
    old.cuts.insert((leader, sender));
    old.run_until("an entry", |world| entries(world) > logged);
    // It dies before its own sync, so only the keeper has that entry.
    old.kill(leader);
    old.run_for(millis(10));
    old.kill(keeper);
    old.cuts = [(fourth, fifth), (fifth, fourth)].into();
    // Only the same node can win. It is a holder, and its restart fails the second copy.
    old.start(leader);
    let answer = old.await_answer(asked);

    let (mut world, _) = salvage(&disks_of(&mut old, [keeper]), 3, false).unwrap();
    assert_eq!(world.read_everything(0), [(1, 0)].into());
    assert_eq!(answer, Err(Failure::TimedOut));
}

#[test]
fn a_batch_that_a_deposed_leader_may_have_logged_is_not_refused_for_its_id() {
    for forward_from in [usize::MAX, 0] {
        let mut old = World::with(3, 0, |config| config.forward_from = forward_from);
        let [leader, sender, rival] = old.leader_first()[..] else { unreachable!() };
        let asked = old.ask(sender, |ledger, now| ledger.submit(batch(1, None), now));
        let entries = |world: &World| world.ledger(leader).statistics().log_entries;
        let logged = entries(&old);
        old.run_until("fragments", |world| {
            world.machines.iter().all(|it| it.disk.fragments.len() == 1)
        });
        old.cuts.extend([(leader, sender), (leader, rival)]);
        old.run_until("an entry", |world| entries(world) > logged);
        old.isolate(&[leader]);
        let other = NewBatch { sequence: 1, ..batch(2, None) };
        old.ask(rival, |ledger, now| ledger.submit(other, now));
        let answer = old.await_answer(asked);
        assert_eq!(old.submit(sender, batch(1, None)), Err(Failure::DifferentContents));

        let (mut world, _) = salvage(&disks_of(&mut old, [leader]), 3, false).unwrap();
        assert_eq!(world.read_everything(0), [(1, 0)].into());
        assert_eq!(answer, Err(Failure::TimedOut));
    }
}

#[test]
fn a_pinned_batch_is_named_as_missing_until_its_commit_is_known_unless_it_is_to_be_kept() {
    let (mut old, leader, survivor) = with_a_batch_on_two_nodes(Some(0));
    old.run_for(millis(3300));
    old.commit_unheard(leader, |ledger, now| ledger.submit(batch(2, Some(0)), now));
    let disks = [old.machines[survivor].disk.clone()];

    let (mut world, report) = salvage(&disks, 3, false).unwrap();
    let missing = MissingBatch { epoch: Epoch(0), input: "links".into(), sequence: 2, rows: 2 };
    assert_eq!((report.missing_batches, report.unconfirmed_batches), (vec![missing], 1));
    (1..=2).for_each(|it| assert_eq!(world.submit(0, batch(it, None)), acknowledged(0)));
    assert_eq!(world.read_everything(0), [(1, 0), (2, 0)].into());

    let mut salvage = Salvage::begin(&[disks[0].log.clone()], world.config.clone(), 2).unwrap();
    salvage.keep_unconfirmed();
    for blob in salvage.blobs() {
        salvage.recode(blob, |it| vec![(0, disks[0].fragments[&it].clone())]).unwrap();
    }
    let (_, report) = salvage.finish(false, 1).unwrap();
    assert_eq!((report.kept_batches, report.missing_batches), (2, vec![]));
}

#[test]
fn a_close_that_was_acknowledged_is_known_to_any_log_that_made_it_final() {
    let (mut old, leader, survivor) = with_a_batch_on_two_nodes(None);
    old.close(leader, 0).unwrap();
    for node in [leader, survivor] {
        let (mut world, report) = salvage(&[old.machines[node].disk.clone()], 3, false).unwrap();
        assert_eq!(world.read_everything(0), [(1, 0)].into());
        assert_eq!((report.last_seen_open, report.unchanged_before), (Epoch(1), Epoch(1)));
    }
}

#[test]
fn a_pinned_batch_that_was_acknowledged_is_kept_from_any_log_that_made_it_final() {
    let (old, leader, survivor) = with_a_batch_on_two_nodes(Some(0));
    for node in [leader, survivor] {
        let (_, report) = salvage(&[old.machines[node].disk.clone()], 3, false).unwrap();
        assert_eq!((report.kept_batches, report.missing_batches), (1, vec![]));
    }
}

#[test]
fn a_batch_that_is_left_out_as_unconfirmed_can_be_sent_to_its_own_epoch() {
    let (mut old, leader, survivor) = with_a_batch_on_two_nodes(Some(0));
    old.close(leader, 0).unwrap();
    let part = Part { index: 0, of: 1, vote: Vote::After(After::new("links", "test", 1)) };
    old.call(leader, |ledger, now| ledger.close(Epoch(1), Some(part), now)).unwrap();
    old.run_for(seconds(3));
    old.commit_unheard(leader, |ledger, now| ledger.submit(batch(2, Some(1)), now));
    let disk = old.machines[survivor].disk.clone();
    old.cuts.clear();
    old.run_until("the close", |old| old.ledger(leader).state().open_epoch() == Epoch(2));

    let (mut world, report) = salvage(&[disk], 3, false).unwrap();
    assert_eq!((report.unconfirmed_batches, report.unchanged_before), (1, Epoch(1)));
    assert_eq!(world.submit(0, batch(2, Some(1))), acknowledged(1));
    (0..3).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.read_everything(0), [(1, 0), (2, 1)].into());
}

/// As `replay` does: batch `epoch` is pinned to that epoch, and a vote closes the epoch after it.
fn send_and_close(world: &mut World, epoch: u64) {
    assert_eq!(world.submit(0, batch(epoch, Some(epoch))), acknowledged(epoch));
    let part = Part { index: 0, of: 1, vote: Vote::After(After::new("links", "test", 1)) };
    world.call(0, |ledger, now| ledger.close(Epoch(epoch), Some(part), now)).unwrap();
    assert!(world.ledger(0).state().open_epoch() > Epoch(epoch));
}

#[test]
fn a_pinned_batch_that_cannot_be_decoded_can_be_sent_to_its_own_epoch() {
    // With the shorter memory, the old cluster has forgotten most of the ids.
    for memory in [300, 2] {
        let mut world = World::with(5, 0, |config| config.retained_epochs = memory);
        for epoch in 0..30 {
            send_and_close(&mut world, epoch);
            finish(&mut world, epoch);
        }
        for missing in [2, 1, 2] {
            world = salvage_as(missing, &disks_without(&mut world, missing), 5, false).unwrap().0;
            (0..30).for_each(|epoch| send_and_close(&mut world, epoch));
            (missing..30).for_each(|epoch| finish(&mut world, epoch));
            assert_eq!(world.read_everything(0), BTreeMap::from_iter((0..30).map(|it| (it, it))));
            assert_eq!(world.ledger(0).state().unannounced(), Epoch(30));
        }
    }
}

#[test]
fn a_handover_does_not_keep_closed_the_epoch_of_a_pinned_batch_that_is_missing() {
    for gives_equal_answers in [false, true] {
        let mut old = World::new(5);
        (0..4).for_each(|epoch| send_and_close(&mut old, epoch));
        (0..2).for_each(|epoch| finish(&mut old, epoch));
        let new = NewBuild { build: Build(7), gives_equal_answers, give_up: None };
        old.call(0, |ledger, now| {
            ledger.take_build_step(BuildStep::Request { new, resumes: 0 }, now)
        })
        .unwrap();
        let (mut world, _) = salvage(&disks_without(&mut old, 2), 3, false).unwrap();
        assert!(world.ledger(0).state().builds().fence <= Some(Epoch(2)));
        (0..4).for_each(|epoch| send_and_close(&mut world, epoch));
    }
}

#[test]
fn a_job_change_ends_if_the_salvage_leaves_the_old_build_nothing_to_save() {
    let mut old = World::new(5);
    (0..2).for_each(|epoch| send_and_close(&mut old, epoch));
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    old.call(0, |ledger, now| ledger.take_build_step(BuildStep::Request { new, resumes: 0 }, now))
        .unwrap();
    let (mut world, _) = salvage(&disks_without(&mut old, 0), 3, false).unwrap();
    start_generation(&mut world, None).unwrap();
    let state = world.ledger(0).state();
    assert_eq!((state.builds().current, state.builds().fence), (Build(7), None));
    assert_eq!(state.epochs().last().map(|(epoch, _)| epoch), Some(Epoch(2)));
}

#[test]
fn a_pinned_batch_that_a_majority_of_the_logs_have_is_kept() {
    for nodes in [1, 3] {
        let mut old = World::new(nodes);
        let mut left = old.leader_first();
        left.drain(nodes / 2 + 1..).for_each(|absent| old.kill(absent));
        old.commit_unheard(left[0], |ledger, now| ledger.submit(batch(1, Some(0)), now));
        let disks = Vec::from_iter(left.iter().map(|&node| old.machines[node].disk.clone()));
        let (mut world, report) = salvage(&disks, 3, false).unwrap();
        assert_eq!(report.missing_batches, []);
        assert_eq!(world.read_everything(0), [(1, 0)].into());

        let (_, report) = salvage(&[disks[0].clone(), disks[0].clone()], 3, false).unwrap();
        assert_eq!(report.unconfirmed_batches, nodes / 2, "copies of one log count once");
    }
}

/// A session begins so many epochs after the survivor's log ends. It resends in epoch 330, long after
/// one that began in the same epoch of the new cluster has fallen silent.
fn resend_of_an_unseen_session(epochs: u64) -> Answer {
    let began = 3 + epochs;
    let of = |name, sequence| NewBatch {
        producer: format!("session~{began}~{name}"),
        ..batch(sequence, None)
    };
    let (mut world, _) = salvage(&disks_of(&mut with_short_memory(3, 5), [1]), 3, false).unwrap();
    (3..began).for_each(|epoch| finish(&mut world, epoch));
    world.submit(0, of("new", 4)).unwrap();
    (began..330).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.submit(0, of("new", 4)), Err(Failure::Forgotten));
    world.submit(0, of("unseen", 5))
}

#[test]
fn there_is_no_deadline_for_a_session_that_no_survivor_saw() {
    for epochs in [0, 299] {
        assert_eq!(resend_of_an_unseen_session(epochs), acknowledged(330));
    }
}

#[test]
fn nor_for_one_that_began_long_after_the_surviving_log() {
    assert_eq!(resend_of_an_unseen_session(300), acknowledged(330), "the session is shut out");
}

#[test]
fn the_sessions_of_each_salvaged_cluster_end_and_shut_out_only_its_own() {
    let of = |cluster: ClusterId, began: u64, name| NewBatch {
        producer: format!("session~{began}~{cluster}~{name}"),
        ..batch(9, None)
    };
    let (mut world, first) =
        salvage(&disks_of(&mut with_short_memory(3, 5), [1]), 3, false).unwrap();
    let names = world.ledger(0).state().producer_names();
    assert_eq!(world.submit(0, of(first.cluster, 3, "ended")), acknowledged(3));
    (3..20).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.ledger(0).state().producer_names(), names);
    assert_eq!(world.submit(0, of(first.cluster, 3, "late")), Err(Failure::Forgotten));
    assert_eq!(world.submit(0, of(first.old_cluster, 3, "unseen")), acknowledged(20));

    let (mut world, second) = salvage_as(2, &disks_of(&mut world, [1]), 3, false).unwrap();
    assert_eq!(world.submit(0, of(second.cluster, 20, "ended")), acknowledged(20));
    (20..40).for_each(|epoch| finish(&mut world, epoch));
    for (cluster, began) in [(first.cluster, 3), (second.cluster, 20)] {
        assert_eq!(world.submit(0, of(cluster, began, "late")), Err(Failure::Forgotten));
    }
    for (cluster, began) in [(first.old_cluster, 3), (first.cluster, 20)] {
        assert_eq!(world.submit(0, of(cluster, began, "later")), acknowledged(40));
    }
    assert_eq!(world.submit(0, of(first.old_cluster, 3, "unseen")), acknowledged(20));
}

/// It may as well be one of the old cluster's, which can resend at any time.
#[test]
fn a_new_cluster_takes_a_session_that_began_in_a_later_epoch_of_the_old_one() {
    let mut old = with_short_memory(3, 5);
    let old_id = old.ledger(0).cluster().unwrap();
    let (mut world, _) = salvage(&disks_of(&mut old, [1]), 3, false).unwrap();
    let [theirs, ours] = [old_id, world.ledger(0).cluster().unwrap()].map(|cluster| {
        world.submit(0, NewBatch { producer: format!("session~900~{cluster}~a"), ..batch(9, None) })
    });
    assert!(theirs.is_ok() && matches!(ours, Err(Failure::SessionAhead { .. })), "{theirs:?}");
}

#[test]
#[should_panic(expected = "the session is kept")]
fn known_bug_in_a_salvaged_cluster_a_session_without_its_id_never_ends() {
    let (mut world, _) = salvage(&disks_of(&mut with_short_memory(3, 5), [1]), 3, false).unwrap();
    let names = world.ledger(0).state().producer_names();
    world.submit(0, NewBatch { producer: "session~3~new".into(), ..batch(9, None) }).unwrap();
    (3..330).for_each(|epoch| finish(&mut world, epoch));
    assert_eq!(world.ledger(0).state().producer_names(), names, "the session is kept");
}

#[test]
fn only_the_announcements_from_the_first_missing_batch_on_are_taken_back() {
    let mut old = with_history(5);
    announce(&mut old).unwrap();
    let (world, report) = salvage(&disks_without(&mut old, 2), 3, false).unwrap();
    assert_eq!(report.missing_batches[0].epoch, Epoch(2));
    let (before, after) = (old.ledger(0).state(), world.ledger(0).state());
    assert_eq!((before.unannounced(), after.unannounced()), (Epoch(3), Epoch(2)));
    assert_eq!(after.announcements().latest(), before.announcements().get(Epoch(1)));
}

/// A salvage keeps each blob's name, and codes it for another number of nodes.
#[test]
fn a_fragment_of_the_lost_cluster_never_passes_for_one_of_the_new() {
    for (from, to) in [(5, 5), (5, 7), (9, 5), (13, 7)] {
        let mut old = with_batches(from, 200);
        let disks = disks_of(&mut old, 0..from);
        let (mut world, _) = salvage(&disks[..from / 2], to, false).unwrap();
        // One node starts on its old folder, of which only the log was lost.
        let (last, fragments) = (to - 1, disks[from.min(to) - 1].fragments.clone());
        world.replace_disk(last, MemoryDisk { fragments, ..MemoryDisk::default() });
        world.start(last);
        world.run_until("it to be whole", |world| world.ledger(last).is_whole());
        world.kill(0);
        assert_eq!(world.read_everything(last).len(), 200, "{from} to {to}");
    }
}

#[test]
fn in_a_second_salvage_such_fragments_count_only_if_they_are_coded_alike() {
    for (from, to) in [(5, 5), (9, 5)] {
        let mut old = with_batches(from, 200);
        let disks = disks_of(&mut old, 0..from);
        let (mut first, _) = salvage(&disks[..from / 2], to, false).unwrap();
        let mut left = disks_of(&mut first, 0..1);
        left.push(MemoryDisk { fragments: disks[4].fragments.clone(), ..MemoryDisk::default() });
        let kept = salvage_as(2, &left, 3, false).map(|(mut it, _)| it.read_everything(0).len());
        assert_eq!(kept, if from == to { Ok(200) } else { Err(SalvageError::NothingReadable) });
    }
}

/// A resize codes each blob under another id, and a salvage puts it back under its name. A chunk has
/// the same digest under both.
#[test]
fn a_fragment_from_before_a_resize_never_passes_for_one_of_a_salvaged_cluster() {
    let mut old = World::new(5);
    start_generation(&mut old, None).unwrap();
    let cut = Cut { generation: Generation(1), epoch: Epoch(0) };
    old.call(0, |ledger, now| ledger.plan_checkpoint(cut.generation, now)).unwrap();
    finish(&mut old, 0);
    old.call(0, |ledger, now| ledger.summarize_checkpoint(cut, 2, "so far".into(), now)).unwrap();
    (0..200).for_each(|index| _ = save(&mut old, cut, 0, index, index == 199).unwrap());
    save(&mut old, cut, 1, 0, true).unwrap();
    let fragments = disks_of(&mut old, [4]).remove(0).fragments;
    let added = [(); 2].map(|()| old.add_machine());
    ask(&mut old, 0, &added, &[]).unwrap();
    await_nodes(&mut old, &Vec::from_iter(0..7));

    let (mut world, _) = salvage(&disks_of(&mut old, 0..3), 7, false).unwrap();
    world.replace_disk(4, MemoryDisk { fragments, ..MemoryDisk::default() });
    (4..7).for_each(|node| world.start(node));
    world.run_until("it to be whole", |world| world.ledger(4).is_whole());
    (0..3).for_each(|node| world.kill(node));
    let chunks = world.ledger(4).state().checkpoint().unwrap().chunks(WorkerId(0)).to_vec();
    assert_eq!(chunks.len(), 200);
    for (index, chunk) in chunks.into_iter().enumerate() {
        let read = world.call(4, |ledger, now| ledger.read_chunk(chunk.blob, now));
        assert_eq!(read, Ok(Reply::Bytes(format!("0/{index}").into())));
    }
}

/// Up to three nodes each hold the whole payload.
#[test]
fn fragments_that_are_the_same_bytes_count_however_many_salvages_came_between() {
    for sizes in [&[3, 1][..], &[2, 3], &[5, 7, 5], &[5, 3, 7, 5]] {
        let mut world = with_batches(sizes[0], 20);
        let mut disks = disks_of(&mut world, 0..sizes[0]);
        let first = disks.clone();
        for (seed, &nodes) in (1..).zip(&sizes[1..]) {
            (world, _) = salvage_as(seed, &disks, nodes, false).unwrap();
            disks = disks_of(&mut world, 0..nodes);
        }
        let mut left = vec![MemoryDisk { log: disks[0].log.clone(), ..MemoryDisk::default() }];
        let without_log = |it: MemoryDisk| MemoryDisk { log: Default::default(), ..it };
        left.extend(first.into_iter().map(without_log));
        let kept = salvage_as(9, &left, 3, false).map(|(mut it, _)| it.read_everything(0).len());
        assert_eq!(kept, Ok(20), "{sizes:?}");
    }
}

#[test]
fn a_chain_of_increments_is_salvaged_whole() {
    let old = disks_of(&mut chains::with_a_chain(), [2]);
    let (mut world, report) = salvage(&old, 5, false).unwrap();
    assert_eq!(report.checkpoint, Some(Epoch(2)));
    assert_eq!(chains::read(&mut world, 2), chains::CHAIN);
}

#[test]
fn a_bookmark_is_put_back_to_before_a_missing_batch_or_else_the_salvage_is_refused() {
    for later_versions in [1, 100] {
        let mut world = World::new(1);
        let mark = |world: &mut World, version: u64| {
            let bookmark = Bookmark { name: "sent".into(), version, value: version.to_string() };
            world.call(0, |ledger, now| ledger.set_bookmark(bookmark, now)).unwrap();
        };
        world.submit(0, batch(0, None)).unwrap();
        mark(&mut world, 1);
        let earlier_fragments = world.machines[0].disk.fragments.clone();
        world.submit(0, batch(1, None)).unwrap();
        (0..later_versions).for_each(|later| mark(&mut world, 2 + later));
        let mut disks = disks_of(&mut world, [0]);
        disks[0].fragments = earlier_fragments;

        let found = salvage(&disks, 1, false)
            .map(|(new, _)| new.ledger(0).state().bookmarks().list("", "").next().unwrap().version);
        let refusal =
            SalvageError::BookmarksAhead { epoch: Epoch(0), count: 1, name: "sent".into() };
        // So many entries have the log compacted.
        assert_eq!(found, if later_versions == 1 { Ok(1) } else { Err(refusal) });
    }
}

/// The checkpoint's chunks are first coded for two fragments, before the crash is noticed.
fn salvage_two_disks_of_five_after_a_crash_in_a_save(free_bytes: u64) {
    let mut world = with_batches(5, 1);
    for node in 0..5 {
        let tell = |ledger: &mut Ledger, now| {
            ledger.disk_budget().set_free(free_bytes);
            ledger.refresh(now)
        };
        world.call(node, tell).unwrap();
    }
    let crashed = *world.leader_first().iter().rfind(|&&it| it != 0).unwrap();
    world.kill(crashed);
    let mut world = add_history(world);
    world.run_for(seconds(10));
    salvage(&disks_of(&mut world, [0, crashed]), 3, false).map(drop).expect("two whole disks");
}

#[test]
fn two_disks_of_five_have_a_checkpoint_that_was_saved_as_one_of_their_nodes_crashed() {
    salvage_two_disks_of_five_after_a_crash_in_a_save(1 << 30);
}

#[test]
#[should_panic(expected = "two whole disks")]
fn known_bug_two_tight_disks_of_five_lack_a_checkpoint_that_was_saved_as_one_of_their_nodes_crashed()
 {
    salvage_two_disks_of_five_after_a_crash_in_a_save(1);
}
