//! Generations, checkpoints, and trimming.

use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation, WorkerId};

use crate::world::*;

pub fn start_generation(world: &mut World, replaces: Option<u64>) -> Answer {
    let member = Member { node: NodeId(0), incarnation: world.ledger(0).incarnation().unwrap() };
    let replaces = replaces.map(Generation);
    let new = NewGeneration { replica: 0, replaces, members: vec![member], plan: Bytes::new() };
    world.call(0, |ledger, now| ledger.start_generation(new, now))
}

/// Has a generation compute every closed epoch, with its number for its digest.
pub fn announce(world: &mut World) -> Answer {
    let latest = world.ledger(0).state().generation(0).cloned();
    if latest.as_ref().is_none_or(|it| it.members.is_empty()) {
        start_generation(world, latest.map(|it| it.generation.0))?;
    }
    let state = world.ledger(0).state();
    let generation = state.generation(0).unwrap().generation;
    let epochs = (state.announcements().unrecorded().0..state.open_epoch().0).map(Epoch);
    let list = epochs.map(|epoch| Computed { epoch, digest: epoch.0, ..Computed::default() });
    let list = list.collect();
    world.call(0, |ledger, now| ledger.record(generation, list, now))
}

/// Closes an epoch, and announces it.
pub fn finish(world: &mut World, epoch: u64) {
    world.close(0, epoch).unwrap();
    announce(world).unwrap();
}

/// Plans a checkpoint of two workers, closes its epoch, and saves all but one chunk.
pub fn almost_checkpoint(world: &mut World, epoch: u64) -> Cut {
    let cut = Cut { generation: Generation(1), epoch: Epoch(epoch) };
    world.call(0, |ledger, now| ledger.plan_checkpoint(cut.generation, now)).unwrap();
    world.close(0, epoch).unwrap();
    announce(world).unwrap();
    world.call(0, |ledger, now| ledger.summarize_checkpoint(cut, 2, "so far".into(), now)).unwrap();
    save(world, cut, 0, 0, true).unwrap();
    save(world, cut, 1, 1, true).unwrap();
    cut
}

pub fn save(world: &mut World, cut: Cut, worker: u32, index: u32, last: bool) -> Answer {
    let chunk = chunk(WorkerId(worker), index, last, format!("{worker}/{index}").into());
    world.call(0, |ledger, now| ledger.save_chunks(cut, vec![chunk], now))
}

/// A chunk of a full save.
pub fn chunk(worker: WorkerId, index: u32, last: bool, bytes: Bytes) -> NewChunk {
    NewChunk { worker, index, last, segments: SegmentSet::ALL, change_bytes: 0, bytes }
}

#[test]
fn one_generation_wins_and_none_has_a_dead_member() {
    let mut world = World::new(3);
    assert_eq!(start_generation(&mut world, None), Ok(Reply::Done));
    assert_eq!(start_generation(&mut world, None), Err(Failure::Superseded));
    let members = world.ledger(0).state().generation(0).unwrap().members.clone();
    world.start(0);
    world.settle();
    let stale =
        NewGeneration { replica: 0, replaces: Some(Generation(1)), members, plan: Bytes::new() };
    let answer = world.call(1, |ledger, now| ledger.start_generation(stale, now));
    assert_eq!(answer, Err(Failure::Superseded));
    assert_eq!(start_generation(&mut world, Some(1)), Ok(Reply::Done));
}

#[test]
fn a_chunk_waits_for_nodes_that_are_late_but_not_for_those_that_are_gone() {
    for (away, is_waited_for) in [(3, true), (3600, false)] {
        let mut world = World::new(9);
        start_generation(&mut world, None).unwrap();
        let cut = almost_checkpoint(&mut world, 0);
        let (began, back) = (world.now, world.now + Duration::from_secs(away));
        let late = world.leader_first().into_iter().skip(1).filter(|&node| node != 0).take(4);
        late.for_each(|node| world.machines[node].paused_until = back);
        save(&mut world, cut, 1, 0, false).unwrap();
        assert_eq!(world.now >= back, is_waited_for);
        assert!(world.now - began < Duration::from_secs(8));
    }
}

#[test]
fn input_is_trimmed_only_behind_a_whole_checkpoint() {
    let mut world = World::new(5);
    start_generation(&mut world, None).unwrap();
    world.submit(0, batch(1, Some(0))).unwrap();
    world.submit(0, batch(2, Some(1))).unwrap();
    let trimmed = world.ledger(0).state().epoch(Epoch(0)).unwrap().batches[0].clone();
    let cut = almost_checkpoint(&mut world, 0);
    assert_eq!(world.read_everything(1), [(1, 0), (2, 1)].into());

    save(&mut world, cut, 1, 0, false).unwrap();
    assert_eq!(world.read_everything(1), [(2, 1)].into());
    let read = world.call(1, |ledger, now| ledger.read_batch(&trimmed, now));
    assert_eq!(read, Err(Failure::Trimmed));

    start_generation(&mut world, Some(1)).unwrap();
    assert_eq!(world.ledger(0).state().generation(0).unwrap().base, Some(cut));
    world.kill(0);
    world.kill(2);
    let chunk = world.ledger(1).state().checkpoint().unwrap().chunks(WorkerId(1))[1];
    let read = world.call(1, |ledger, now| ledger.read_chunk(chunk.blob, now));
    assert_eq!(read, Ok(Reply::Bytes("1/1".into())));
}

#[test]
fn a_replaced_generation_cannot_finish_its_checkpoint() {
    let mut world = World::new(3);
    start_generation(&mut world, None).unwrap();
    let cut = almost_checkpoint(&mut world, 0);
    start_generation(&mut world, Some(1)).unwrap();
    assert_eq!(save(&mut world, cut, 1, 0, false), Err(Failure::Superseded));
    assert_eq!(world.ledger(0).state().checkpoint(), None);
    world.run_for(seconds(1));
    assert!(world.machines.iter().all(|machine| machine.disk.fragments.is_empty()));
}

#[test]
fn a_chunk_of_a_dropped_checkpoint_is_not_coded_again_for_the_nodes_that_remain() {
    let mut world = World::new(9);
    start_generation(&mut world, None).unwrap();
    let cut = almost_checkpoint(&mut world, 0);
    let lost = world.leader_first().into_iter().skip(1).filter(|&node| node != 0).take(4);
    lost.for_each(|node| world.machines[node].paused_until = seconds(3600));
    let chunk = chunk(WorkerId(1), 0, false, vec![7; 40_000].into());
    world.ask(0, |ledger, now| ledger.save_chunks(cut, vec![chunk], now));
    start_generation(&mut world, Some(1)).unwrap();
    for _ in 0..20_000 {
        world.run_for(millis(1));
        let mut fragments = world.machines[0].disk.fragments.values();
        assert!(fragments.all(|it| it.len() < 40_000), "each node is sent a whole copy");
    }
}

#[test]
fn disks_level_off_under_steady_load() {
    let mut world = World::with(3, 0, |config| config.retained_epochs = 10);
    start_generation(&mut world, None).unwrap();
    for epoch in 0..200 {
        world.submit(1, batch(epoch, None)).unwrap();
        let cut = almost_checkpoint(&mut world, epoch);
        save(&mut world, cut, 1, 0, false).unwrap();
        world.run_for(millis(200));
        for Machine { disk, .. } in &world.machines {
            assert_eq!(disk.fragments.len(), 3);
            assert!(disk.log.values().map(Bytes::len).sum::<usize>() < 10_000);
        }
    }
}

#[test]
fn a_late_cut_is_planned_only_at_the_last_closed_epoch_and_only_once() {
    let mut world = World::new(3);
    start_generation(&mut world, None).unwrap();
    let cut = |epoch| Cut { generation: Generation(1), epoch: Epoch(epoch) };
    let cut_late = |world: &mut World, epoch| world.call(0, |it, now| it.cut_late(cut(epoch), now));
    finish(&mut world, 0);
    finish(&mut world, 1);
    assert_eq!(cut_late(&mut world, 0), Err(Failure::Superseded));

    world.call(0, |ledger, now| ledger.plan_checkpoint(Generation(1), now)).unwrap();
    cut_late(&mut world, 1).unwrap();
    let state = world.ledger(0).state();
    assert_eq!(state.pending_checkpoint().map(Checkpoint::cut), Some(cut(1)));
    assert_eq!(state.epoch(Epoch(2)).unwrap().cut_for, None);
    world.call(0, |ledger, now| ledger.abandon_checkpoint(cut(1), now)).unwrap();
    assert_eq!(cut_late(&mut world, 1), Err(Failure::Superseded));

    finish(&mut world, 2);
    world.submit(0, batch(1, None)).unwrap();
    assert!(world.ledger(0).state().checkpoints().can_cut_late(cut(2)));
    finish(&mut world, 3);
    assert_eq!(cut_late(&mut world, 2), Err(Failure::Superseded));
}

#[test]
fn a_limited_generation_is_cut_within_its_backlog_but_never_where_it_may_have_closed() {
    let (mut world, generation) = (World::new(3), Generation(1));
    start_generation(&mut world, None).unwrap();
    let limit = |world: &mut World, it| {
        world.call(0, |ledger, now| ledger.limit_lookahead(it, now)).unwrap()
    };
    let record = |world: &mut World, epochs: std::ops::Range<u64>| {
        let list = epochs.map(|it| Computed { epoch: Epoch(it), ..Computed::default() }).collect();
        world.call(0, |ledger, now| ledger.record(generation, list, now)).unwrap();
    };
    let plan = |world: &mut World| {
        world.call(0, |ledger, now| ledger.plan_checkpoint(generation, now)).unwrap();
        world.ledger(0).state().pending_checkpoint().unwrap().cut()
    };
    // Returns whether the members must cut there all the same, since some may have.
    let give_up = |world: &mut World, cut: Cut| {
        world.call(0, |ledger, now| ledger.abandon_checkpoint(cut, now)).unwrap();
        world.ledger(0).state().epoch(cut.epoch).unwrap().cut_for.is_some()
    };
    (0..4).for_each(|epoch| _ = world.close(0, epoch).unwrap());
    limit(&mut world, Some(generation));
    (4..12).for_each(|epoch| _ = world.close(0, epoch).unwrap());
    let cut = plan(&mut world);
    assert_eq!((cut.epoch, give_up(&mut world, cut)), (Epoch(4), false));

    record(&mut world, 0..5);
    limit(&mut world, Some(generation));
    let cut = plan(&mut world);
    record(&mut world, 5..6);
    assert_eq!((cut.epoch, give_up(&mut world, cut)), (Epoch(7), true));

    limit(&mut world, None);
    limit(&mut world, Some(generation));
    assert_eq!(plan(&mut world).epoch, Epoch(12));
}
