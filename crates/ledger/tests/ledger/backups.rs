//! What a backup or an archive pins stays readable, and is let go of however the copying ends.

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::checkpoints::{almost_checkpoint, announce, save, start_generation};
use crate::resizing::with_batches;
use crate::world::*;

/// Has node 1 begin a backup, and returns its state.
fn begin(world: &mut World, is_periodic: bool) -> Bytes {
    let by = Member { node: NodeId(1), incarnation: world.ledger(1).incarnation().unwrap() };
    let step = BackupStep::Begin { url: "file:///store".into(), by, is_periodic };
    match world.call(1, |ledger, now| ledger.take_backup_step(step, now)) {
        Ok(Reply::Bytes(state)) => state,
        other => panic!("{other:?}"),
    }
}

fn trim_the_first_epoch(world: &mut World) {
    start_generation(world, None).unwrap();
    let cut = almost_checkpoint(world, 0);
    save(world, cut, 1, 0, false).unwrap();
}

fn state(world: &World) -> &State {
    world.ledger(0).state()
}

#[test]
fn a_backup_keeps_trimmed_batches_until_the_node_that_began_it_has_been_gone_for_a_while() {
    let mut world = with_batches(3, 2);
    let blobs = state(&world).blobs_to_recover();
    let id = Replay::of(&begin(&mut world, false), None).unwrap().state().applied();
    trim_the_first_epoch(&mut world);
    assert!(state(&world).bytes_kept_for_backups() > 0);
    for &blob in &blobs {
        world.call(2, |ledger, now| ledger.read_chunk(blob, now)).unwrap();
    }

    world.kill(1);
    world.run_for(seconds(30));
    assert_eq!(state(&world).backups().ending(id), Some(&Ending::Lapsed));
    assert!(blobs.iter().all(|blob| !world.machines[0].disk.fragments.contains_key(blob)));
}

#[test]
fn a_kept_backup_outlives_its_node_on_every_other_until_its_archive_ends() {
    let mut world = with_batches(3, 2);
    world.run_for(seconds(3));
    let by = Member { node: NodeId(1), incarnation: world.ledger(1).incarnation().unwrap() };
    let (url, job) = ("file:///store".into(), "rings".into());
    let step = BackupStep::BeginKept { url, by, is_periodic: true, job };
    world.call(1, |ledger, now| ledger.take_backup_step(step, now)).unwrap();
    world.kill(1);
    world.run_for(seconds(30));
    trim_the_first_epoch(&mut world);

    let kept = state(&world).kept_backups().clone();
    assert_eq!(world.ledger(2).state().kept_backups(), &kept);
    let (&id, backup) = kept.first_key_value().unwrap();
    let replay = Replay::of(&backup.state, None).unwrap();
    assert_eq!(replay.state().applied(), id);
    assert!(!state(&world).backups().running()[&id].is_periodic);
    for blob in replay.state().blobs_to_recover() {
        world.call(2, |ledger, now| ledger.read_chunk(blob, now)).unwrap();
    }

    let end = BackupStep::EndArchive(id, None);
    world.call(0, |ledger, now| ledger.take_backup_step(end, now)).unwrap();
    assert_eq!(state(&world).backups().ending(id), Some(&Ending::Lapsed));
    assert!(state(&world).kept_backups().is_empty());
}

#[test]
fn an_archive_that_nobody_copies_ends_before_its_entries_fill_the_memory() {
    let mut world = World::new(3);
    begin(&mut world, true);
    world.submit(0, batch(0, None)).unwrap();
    trim_the_first_epoch(&mut world);
    assert!(state(&world).bytes_kept_for_backups() > 0);
    for _ in 0..16 {
        assert!(state(&world).backups().archive().is_some());
        let large = BackupStep::Fail(0, "x".repeat(1 << 20));
        world.call(0, |ledger, now| ledger.take_backup_step(large, now)).unwrap();
    }
    let backups = state(&world).backups();
    assert!(backups.archive().is_none() && backups.gaps() == 1 && backups.trouble().is_some());
    assert_eq!(state(&world).fragments_needed().len(), state(&world).blobs_to_recover().len());
}

#[test]
fn the_entries_of_another_history_are_not_replayed_as_this_ones() {
    let [(backup, ours), (_, theirs)] = [1, 2].map(|sequence| {
        let mut world = World::new(3);
        let backup = begin(&mut world, true);
        world.submit(0, batch(sequence, None)).unwrap();
        world.run_for(seconds(2));
        (backup, Vec::from_iter(state(&world).backups().archive().unwrap().entries().cloned()))
    });
    let mut replay = Replay::of(&backup, None).unwrap();
    let (last, earlier) = ours.split_last().unwrap();
    earlier.iter().for_each(|entry| replay.apply(entry).unwrap());
    let refusal = replay.apply(&theirs[earlier.len()]).unwrap_err();
    assert!(refusal.to_string().contains("another history"), "{refusal}");
    replay.apply(last).unwrap();
}

#[test]
fn a_backup_that_begins_as_a_replay_ends_is_restored_as_replaying() {
    let mut world = World::new(3);
    world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(seconds(1000)));
    world.run_for(seconds(3));
    start_generation(&mut world, None).unwrap();
    let close = |world: &mut World, epoch, at| {
        world.call(0, |ledger, now| ledger.close_at(Epoch(epoch), None, at, now)).unwrap()
    };
    close(&mut world, 0, CloseAt::Time(Timestamp(5)));
    announce(&mut world).unwrap();
    close(&mut world, 1, CloseAt::Now);
    let replay = Replay::of(&begin(&mut world, false), None).unwrap();
    let restore = Restore::begin(replay, Config::new(NodeId(0), 3), b"seed").unwrap();
    assert_eq!(restore.state().open_epoch(), Epoch(1));
    assert_eq!(restore.state().check_close_at(None), Err(TimeObjection::Replaying.into()));
}
