//! Checkpoints that are chains of increments, and what is kept for a slower replica.

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::checkpoints::{chunk, finish, start_generation};
use crate::world::*;

const WORKER: WorkerId = WorkerId(0);

fn state(world: &World) -> &State {
    world.ledger(0).state()
}

fn plan_increment(world: &mut World, generation: u64, segments: u32) -> Answer {
    world.call(0, |ledger, now| ledger.plan_increment(Generation(generation), segments, now))
}

/// Closes the pending checkpoint's epoch with a batch in it, and seals it with one blob. That holds a
/// chunk for each half of the segments, and one of a second worker that has no state.
fn seal(world: &mut World) {
    let cut = state(world).pending_checkpoint().unwrap().cut();
    world.submit(0, batch(cut.epoch.0, None)).unwrap();
    finish(world, cut.epoch.0);
    let half = |(index, name): (u32, &str)| NewChunk {
        worker: WORKER,
        index,
        last: index == 1,
        segments: SegmentSet::wrapping(64 * index as usize, 64),
        change_bytes: 0,
        bytes: format!("{name} {}", cut.epoch).into(),
    };
    let mut chunks = Vec::from([(0, "low"), (1, "high")].map(half));
    chunks.push(NewChunk {
        segments: SegmentSet::NONE,
        ..chunk(WorkerId(1), 0, true, "idle".into())
    });
    world.call(0, |ledger, now| ledger.save_chunks(cut, chunks, now)).unwrap();
    world.call(0, |ledger, now| ledger.summarize_checkpoint(cut, 2, Bytes::new(), now)).unwrap();
}

fn extend(world: &mut World, segments: u32) {
    plan_increment(world, 1, segments).unwrap();
    seal(world);
}

fn with_a_full_save() -> World {
    let mut world = World::new(3);
    start_generation(&mut world, None).unwrap();
    assert_eq!(plan_increment(&mut world, 1, 32), Err(Failure::Superseded));
    world.call(0, |ledger, now| ledger.plan_checkpoint(Generation(1), now)).unwrap();
    seal(&mut world);
    world
}

/// Its checkpoint has [`CHAIN`] in it.
pub fn with_a_chain() -> World {
    let mut world = with_a_full_save();
    [32, 48].into_iter().for_each(|segments| extend(&mut world, segments));
    world
}

pub const CHAIN: [&str; 5] = ["high 0: 48", "low 1: 32", "high 1: 48", "low 2: 64", "high 2: 64"];

/// Reads each chunk of the checkpoint of `epoch`, and says for how many segments it is needed.
pub fn read(world: &mut World, epoch: u64) -> Vec<String> {
    let cut = Cut { generation: Generation(1), epoch: Epoch(epoch) };
    let chunks = state(world).checkpoints().at(cut).unwrap().chunks(WORKER).to_vec();
    let read = |chunk: Chunk| match world.call(0, |it, now| it.read_chunk(chunk.blob, now)) {
        Ok(Reply::Bytes(blob)) => {
            format!("{}: {}", str::from_utf8(&chunk.within(&blob)).unwrap(), chunk.segments.len())
        }
        other => panic!("{other:?}"),
    };
    chunks.into_iter().map(read).collect()
}

fn fragments(world: &mut World) -> usize {
    world.run_for(seconds(1));
    world.machines[0].disk.fragments.len()
}

/// Starts the second replica on node 1, or stops the generation that it `replaces`.
fn change_second_replica(world: &mut World, replaces: Option<Generation>) {
    let member = Member { node: NodeId(1), incarnation: world.ledger(1).incarnation().unwrap() };
    let members = Vec::from_iter(replaces.is_none().then_some(member));
    let new = NewGeneration { replica: 1, replaces, members, plan: Bytes::new() };
    world.call(0, |ledger, now| ledger.start_generation(new, now)).unwrap();
}

#[test]
fn a_chunk_is_kept_until_each_of_its_segments_has_a_later_image() {
    let mut world = with_a_chain();
    assert_eq!(read(&mut world, 2), CHAIN);
    assert_eq!(fragments(&mut world), 3);
    extend(&mut world, 80);
    assert_eq!(read(&mut world, 3), ["low 2: 32", "high 2: 16", "low 3: 64", "high 3: 64"]);
    assert_eq!(fragments(&mut world), 2);

    world.call(0, |ledger, now| ledger.plan_checkpoint(Generation(1), now)).unwrap();
    seal(&mut world);
    assert_eq!(read(&mut world, 4), ["low 4: 64", "high 4: 64"]);
    assert_eq!(fragments(&mut world), 1);
}

#[test]
fn only_a_generation_whose_state_descends_from_the_checkpoint_may_extend_it() {
    let mut world = with_a_full_save();
    change_second_replica(&mut world, None);
    assert!(state(&world).checkpoints().can_extend(Generation(2)));
    extend(&mut world, 32);
    assert_eq!(plan_increment(&mut world, 2, 32), Err(Failure::Superseded));
    start_generation(&mut world, Some(1)).unwrap();
    assert_eq!(plan_increment(&mut world, 1, 32), Err(Failure::Superseded));
    assert_eq!(plan_increment(&mut world, 3, 32), Ok(Reply::Done));
}

#[test]
fn no_increment_follows_a_cut_that_was_dropped() {
    let mut world = with_a_full_save();
    plan_increment(&mut world, 1, 32).unwrap();
    finish(&mut world, 1);
    let cut = state(&world).pending_checkpoint().unwrap().cut();
    world.call(0, |ledger, now| ledger.abandon_checkpoint(cut, now)).unwrap();
    assert_eq!(plan_increment(&mut world, 1, 32), Err(Failure::Superseded));
    assert_eq!(read(&mut world, 0), ["low 0: 64", "high 0: 64"]);
}

#[test]
fn another_generation_can_read_its_base_and_the_epochs_since_until_they_are_trimmed() {
    let mut world = with_a_full_save();
    change_second_replica(&mut world, None);
    (0..2).for_each(|_| extend(&mut world, 64));
    assert_eq!(read(&mut world, 0), ["low 0: 64", "high 0: 64"]);
    let saved = state(&world).checkpoints().epoch_to_compute(Epoch(1)).unwrap().batches[0].clone();
    assert!(world.call(1, |ledger, now| ledger.read_batch(&saved, now)).is_ok());
    assert_eq!(fragments(&mut world), 5);

    world.call(1, |ledger, now| ledger.trim_before(Epoch(2), now)).unwrap();
    assert_eq!(world.call(1, |ledger, now| ledger.read_batch(&saved, now)), Err(Failure::Trimmed));
    assert_eq!(fragments(&mut world), 3);
    change_second_replica(&mut world, Some(Generation(2)));
    assert_eq!(fragments(&mut world), 2);
}

#[test]
fn no_request_trims_an_epoch_that_is_not_saved() {
    let mut world = with_a_chain();
    world.submit(0, batch(3, None)).unwrap();
    finish(&mut world, 3);
    world.call(0, |ledger, now| ledger.trim_before(Epoch(9), now)).unwrap();
    assert_eq!(world.read_everything(0), [(3, 3)].into());
    assert_eq!(read(&mut world, 2), CHAIN);
}
