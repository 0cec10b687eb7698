//! A job change keeps a whole checkpoint that cannot be read, for as long as its input cannot either.
//! Whichever comes back may be the last copy.

use std::collections::BTreeSet;

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::checkpoints::{finish, save, start_generation};
use crate::resizing::{ask, await_nodes};
use crate::salvage::salvage;
use crate::world::*;

const CHANGE: NewBuild = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
const CUT: Cut = Cut { generation: Generation(2), epoch: Epoch(1) };

/// The disks as they were before the loss, and the blobs that were then on them.
struct Backup {
    disks: Vec<MemoryDisk>,
    input: Vec<BlobId>,
    chunks: Vec<BlobId>,
}

impl Backup {
    /// Restarts every node with its fragments of these blobs.
    fn put_back(&self, world: &mut World, blobs: &[BlobId]) {
        for (node, disk) in self.disks.iter().enumerate() {
            world.kill(node);
            let fragments = blobs.iter().map(|blob| (*blob, disk.fragments[blob].clone()));
            world.machines[node].disk.fragments.extend(fragments);
            world.start(node);
        }
    }
}

fn state(world: &World) -> &State {
    world.ledger(0).state()
}

fn take(world: &mut World, step: BuildStep) -> Answer {
    world.call(0, |ledger, now| ledger.take_build_step(step, now))
}

fn batch_of(bytes: usize, sequence: u64) -> NewBatch {
    let batch = batch(sequence, None);
    NewBatch { payload: batch.payload.repeat(bytes.div_ceil(batch.payload.len())).into(), ..batch }
}

/// Two epochs hold so many batches of these `bytes`. Every fragment is lost when their checkpoint
/// lacks only its summary.
fn losing_all(batches: u64, bytes: usize) -> (World, Backup) {
    losing_all_with(0, batches, bytes, |_| 0)
}

/// The same, if `taker` took the batches, and `more` was stored, which says how many chunks that was.
fn losing_all_with(
    taker: usize,
    batches: u64,
    bytes: usize,
    more: fn(&mut World) -> u32,
) -> (World, Backup) {
    let mut world = World::new(3);
    for sequence in 0..batches {
        world.submit(taker, batch_of(bytes, sequence)).unwrap();
    }
    // That empties the cache of the node that took them.
    world.start(taker);
    world.settle();
    (0..2).for_each(|epoch| finish(&mut world, epoch));
    let blobs = |world: &World| Vec::from_iter(state(world).copies_in_use().map(|it| it.0));
    let input = blobs(&world);
    take(&mut world, BuildStep::Request { new: CHANGE, resumes: 0 }).unwrap();
    start_generation(&mut world, Some(1)).unwrap();
    let saved = more(&mut world);
    save(&mut world, CUT, 0, saved, true).unwrap();
    save(&mut world, CUT, 1, 0, true).unwrap();
    world.run_for(seconds(10));
    let chunks = Vec::from_iter(blobs(&world).into_iter().filter(|it| !input.contains(it)));
    let disks = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
    for machine in &mut world.machines {
        machine.disk.fragments.clear();
        machine.ledger.as_mut().unwrap().suspect_disk();
    }
    (world, Backup { disks, input, chunks })
}

fn summarize(world: &mut World) {
    world.call(0, |ledger, now| ledger.summarize_checkpoint(CUT, 2, "all".into(), now)).unwrap();
    assert!(state(world).checkpoints().unreadable_pending().is_some(), "it is kept");
}

/// Generation 3 has taken over from the one that saved it.
fn keeping() -> (World, Backup) {
    let (mut world, backup) = losing_all(2, 1);
    world.run_until("the loss to be known", |it| state(it).unreadable_blobs() == 4);
    summarize(&mut world);
    start_generation(&mut world, Some(2)).unwrap();
    (world, backup)
}

fn expect_it_sealed(world: &mut World) {
    world.run_until("the seal", |it| state(it).checkpoint().is_some());
    world.settle();
    assert_eq!((state(world).builds().current, state(world).unreadable_blobs()), (CHANGE.build, 0));
    assert_eq!((state(world).builds().job_since, state(world).builds().fence), (Epoch(2), None));
    let chunk = state(world).checkpoint().unwrap().chunks(WorkerId(1))[0];
    let read = world.call(0, |ledger, now| ledger.read_chunk(chunk.blob, now));
    assert_eq!(read, Ok(Reply::Bytes("1/0".into())));
}

#[test]
fn no_operator_can_move_the_fence_from_it_or_take_that_away() {
    let (mut world, backup) = keeping();
    let others = [
        NewBuild { give_up: Some(Epoch(0)), ..CHANGE },
        NewBuild { gives_equal_answers: true, ..CHANGE },
        NewBuild { build: Build(8), ..CHANGE },
    ];
    let requests = others.map(|new| BuildStep::Request { new, resumes: 0 });
    for step in requests.into_iter().chain([BuildStep::Resume]) {
        assert_eq!(take(&mut world, step), Err(Failure::Unreadable));
    }
    assert_eq!(take(&mut world, BuildStep::Request { new: CHANGE, resumes: 0 }), Ok(Reply::Done));
    backup.put_back(&mut world, &backup.chunks);
    expect_it_sealed(&mut world);
}

#[test]
fn a_change_of_nodes_waits_for_whichever_comes_back() {
    for does_input_return in [true, false] {
        let (mut world, backup) = keeping();
        let added = [world.add_machine(), world.add_machine()];
        ask(&mut world, 0, &added, &[1, 2]).unwrap();
        world.run_for(seconds(20));
        assert_eq!(state(&world).membership().stage(), Stage::Preparing);
        backup.put_back(&mut world, if does_input_return { &backup.input } else { &backup.chunks });
        world.run_until("all to be read", |it| state(it).unreadable_blobs() == 0);
        // No workers may be left on the nodes that go.
        let latest = state(&world).generation(0).unwrap().generation.0;
        world.settle();
        start_generation(&mut world, Some(latest)).unwrap();
        await_nodes(&mut world, &[0, 3, 4]);
        match does_input_return {
            true => assert_eq!(world.read_everything(3).len(), 2),
            false => expect_it_sealed(&mut world),
        }
    }
}

#[test]
fn a_job_that_fails_as_it_replays_does_not_move_the_fence_from_it() {
    for kind in [FailureKind::Computing, FailureKind::Differing, FailureKind::Saving] {
        let (mut world, backup) = keeping();
        let (epoch, message) = (Epoch(0), String::new());
        let failure = JobFailure { operator: None, epoch, message, is_repeated: true, kind };
        take(&mut world, BuildStep::Failed(Generation(3), failure)).ok();
        backup.put_back(&mut world, &backup.chunks);
        expect_it_sealed(&mut world);
    }
}

/// A chunk whose answer was lost is sent again, and its saver gives up if that finds the disks full.
#[test]
fn nor_can_its_saver_give_it_up() {
    let (mut world, backup) = keeping();
    world.call(0, |ledger, now| ledger.abandon_checkpoint(CUT, now)).ok();
    backup.put_back(&mut world, &backup.chunks);
    expect_it_sealed(&mut world);
}

#[test]
fn a_salvage_goes_on_from_whichever_it_can_decode() {
    let (mut old, backup) = keeping();
    old.run_for(seconds(3));
    let with = |blobs: &[BlobId]| {
        let mut disk = old.machines[1].disk.clone();
        disk.fragments.extend(blobs.iter().map(|it| (*it, backup.disks[1].fragments[it].clone())));
        salvage(&[disk], 3, false)
    };
    assert_eq!(with(&backup.chunks[..1]).err(), Some(SalvageError::NothingReadable));

    let (mut world, report) = with(&[&backup.input, &backup.chunks[..1]].concat()).unwrap();
    assert_eq!((report.checkpoint, world.read_everything(0).len()), (None, 2));
    assert_eq!(state(&world).builds().sealing_before(), Some(Epoch(2)));

    let (mut world, report) = with(&backup.chunks).unwrap();
    assert_eq!((report.checkpoint, report.missing_batches), (Some(CUT.epoch), vec![]));
    expect_it_sealed(&mut world);
    assert_eq!(world.submit(0, batch(1, None)), acknowledged(0));
}

#[test]
fn a_salvage_refuses_to_give_it_to_another_number_of_workers() {
    let (mut old, _) = keeping();
    old.run_for(seconds(3));
    let refusal = Salvage::begin(&[old.machines[1].disk.log.clone()], old.config.clone(), 3).err();
    assert_eq!(refusal, Some(SalvageError::OtherWorkers(2)));
}

/// Only 8 MiB are rebuilt at once, and a blob that is lost holds its place for seconds.
#[test]
fn its_loss_is_known_in_time_however_much_input_is_lost_too() {
    let (mut world, backup) = losing_all(24, 1 << 20);
    world.run_for(seconds(3));
    summarize(&mut world);
    backup.put_back(&mut world, &backup.input);
    world.run_until("all to be read", |it| state(it).unreadable_blobs() == 0);
    assert_eq!(state(&world).copies_in_use().count(), 24);
}

/// No node lacks its chunks, so none would read them to rebuild its own.
#[test]
fn so_is_its_return() {
    let (mut world, backup) = losing_all(32, 1 << 20);
    world.run_until("the loss to be known", |it| state(it).unreadable_blobs() == 34);
    summarize(&mut world);
    backup.put_back(&mut world, &backup.chunks);
    expect_it_sealed(&mut world);
}

/// Blobs are rebuilt in the order of the nodes that wrote them, so here the chunks come first.
#[test]
fn so_is_the_loss_of_its_input_however_large_it_is() {
    let (mut world, backup) = losing_all_with(1, 2, 1, |world| {
        for index in 0..24 {
            let (worker, bytes) = (WorkerId(0), vec![0; 1 << 20].into());
            let chunk = crate::checkpoints::chunk(worker, index, false, bytes);
            world.call(0, |ledger, now| ledger.save_chunks(CUT, vec![chunk], now)).unwrap();
        }
        24
    });
    world.run_for(seconds(3));
    summarize(&mut world);
    backup.put_back(&mut world, &backup.chunks);
    expect_it_sealed(&mut world);
}

#[test]
fn and_however_much_later_input_is_lost() {
    let (mut world, backup) = losing_all_with(1, 2, 1, |world| {
        (2..26).for_each(|sequence| _ = world.submit(0, batch_of(1 << 20, sequence)).unwrap());
        0
    });
    world.run_for(seconds(3));
    summarize(&mut world);
    backup.put_back(&mut world, &backup.chunks);
    expect_it_sealed(&mut world);
}

/// One fragment is left of each blob, which is too few. A read holds it in memory, and keeps asking.
#[test]
fn a_leader_on_slow_links_tries_only_a_few_of_the_listed_blobs_at_once() {
    let mut world = World::with(5, 0, |config| config.max_pending_bytes = 8 << 20);
    (0..100).for_each(|sequence| _ = world.submit(0, batch_of(1 << 20, sequence)).unwrap());
    world.run_for(seconds(5));
    (0..5).for_each(|node| world.kill(node));
    (1..5).for_each(|node| world.machines[node].disk.fragments.clear());
    (0..5).for_each(|node| world.start(node));
    world.run_for(seconds(100));
    assert_eq!(state(&world).unreadable_blobs(), 100);
    world.payload_delay = millis(400);
    (0..5).for_each(|node| world.start(node));
    for _ in 0..50 {
        world.overheard = Some(Vec::new());
        world.run_for(seconds(2));
        let leader = world.leader_first()[0];
        let sent =
            world.overheard.iter().flatten().filter(|it| it.0 == leader && !it.2.is_payload());
        let sent = String::from_iter(sent.map(|it| format!("{:?}", it.2)));
        let asked = sent.split("Fetch { blob:").skip(1).map(|it| it.split("urgency").next());
        let asked = BTreeSet::from_iter(asked).len();
        // The first eight, two turns, and its own rebuilds.
        assert!(asked <= 32, "it is reading {asked} blobs");
    }
}

/// Only its chunks are lost, and listed. It still lacks its summary.
fn losing_the_chunks(batches: u64, bytes: usize) -> (World, Backup) {
    let (mut world, backup) = losing_all(batches, bytes);
    for (machine, disk) in world.machines.iter_mut().zip(&backup.disks) {
        let input = backup.input.iter().map(|blob| (*blob, disk.fragments[blob].clone()));
        machine.disk.fragments.extend(input);
    }
    world.run_for(seconds(10));
    assert_eq!(state(&world).unreadable_blobs(), backup.chunks.len());
    (world, backup)
}

/// No node has noticed that the last batch is lost too.
#[test]
fn it_is_kept_though_only_its_chunks_are_listed_when_it_becomes_whole() {
    for (batches, bytes) in [(2, 1), (24, 1 << 20)] {
        let (mut world, backup) = losing_the_chunks(batches, bytes);
        let last = backup.input.last().unwrap();
        world.machines.iter_mut().for_each(|it| _ = it.disk.fragments.remove(last));
        world.call(0, |it, now| it.summarize_checkpoint(CUT, 2, "all".into(), now)).unwrap();
        world.run_for(seconds(20));
        backup.put_back(&mut world, &backup.chunks);
        expect_it_sealed(&mut world);
    }
}

#[test]
fn it_is_given_up_once_all_of_its_input_has_been_read_though_the_leader_fails() {
    let (mut world, _) = losing_the_chunks(24, 1 << 20);
    summarize(&mut world);
    world.start(world.leader_first()[0]);
    world.settle();
    world.run_until("it to be given up", |it| state(it).pending_checkpoint().is_none());
    assert_eq!((state(&world).unreadable_blobs(), state(&world).copies_in_use().count()), (0, 24));
}

#[test]
fn and_it_gets_to_the_last_of_them_though_two_nodes_are_down() {
    let mut world = World::with(5, 0, |config| config.max_pending_bytes = 8 << 20);
    (0..40).for_each(|sequence| _ = world.submit(0, batch_of(1 << 20, sequence)).unwrap());
    world.run_for(seconds(5));
    let last = state(&world).copies_in_use().last().unwrap().0;
    let disks = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
    (0..5).for_each(|node| world.kill(node));
    (1..5).for_each(|node| world.machines[node].disk.fragments.clear());
    (0..5).for_each(|node| world.start(node));
    world.run_for(seconds(60));
    assert_eq!(state(&world).unreadable_blobs(), 40);
    world.payload_delay = millis(400);
    Backup { disks, input: Vec::new(), chunks: Vec::new() }.put_back(&mut world, &[last]);
    world.run_for(seconds(1));
    (3..5).for_each(|node| world.kill(node));
    world.run_for(seconds(120));
    assert_eq!(state(&world).unreadable_blobs(), 39);
}

/// Its reads of the lost chunks would fill its window, if it counted as cut off.
#[test]
fn a_cluster_of_one_with_little_memory_gives_it_up_too() {
    let mut world = World::with(1, 0, |config| config.max_pending_bytes = 16 << 20);
    world.submit(0, batch(0, None)).unwrap();
    (0..2).for_each(|epoch| finish(&mut world, epoch));
    let input = state(&world).copies_in_use().next().unwrap().0;
    take(&mut world, BuildStep::Request { new: CHANGE, resumes: 0 }).unwrap();
    start_generation(&mut world, Some(1)).unwrap();
    for index in 0..24 {
        let (worker, bytes) = (WorkerId(0), vec![0; 1 << 20].into());
        let chunk = crate::checkpoints::chunk(worker, index, index == 23, bytes);
        world.call(0, |ledger, now| ledger.save_chunks(CUT, vec![chunk], now)).unwrap();
    }
    save(&mut world, CUT, 1, 0, true).unwrap();
    world.machines[0].disk.fragments.retain(|&blob, _| blob == input);
    world.machines[0].ledger.as_mut().unwrap().suspect_disk();
    world.run_for(seconds(30));
    summarize(&mut world);
    world.run_until("it to be given up", |it| state(it).pending_checkpoint().is_none());
}
