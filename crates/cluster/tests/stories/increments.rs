//! A large state is saved a little at a time, so a failure repeats only the last few epochs.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::ledger::{Build, Checkpoint, NewBuild, State};
use tidewater_cluster::{Backpressure, Config, Failure};
use tidewater_progress::{Epoch, SegmentSet, WorkerId};

use crate::world::{Packet, WORKERS, World};
use crate::{job, seconds};

fn state(world: &World) -> &State {
    world.node(0).ledger().state()
}

fn sealed(world: &World) -> &Checkpoint {
    state(world).checkpoint().unwrap()
}

/// These epochs are quick, so this stands for the usual budget with epochs of the main job.
fn with_dear_epochs(config: &mut Config) {
    config.checkpoints.replay_budget = Duration::from_millis(120);
    config.checkpoints.chunk_bytes = 64 << 10;
}

fn with_two_replicas(config: &mut Config) {
    with_dear_epochs(config);
    (config.replicas, config.failure_timeout) = (2, seconds(60));
}

/// With 4 MiB of state that never changes, and has been saved in full.
fn with_cargo(nodes: u32, tune: fn(&mut Config)) -> World {
    let mut world = World::running(job::keeping_cargo(), nodes, tune);
    let offers = (0..8).map(|sequence| (0, job::cargo(sequence))).collect();
    assert!(world.submit_at_once(offers).iter().all(Result::is_ok));
    while state(&world).checkpoint().is_none() {
        steady_epochs(&mut world, 1);
    }
    world
}

fn steady_epochs(world: &mut World, count: u32) {
    for _ in 0..count {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1) / 2);
    }
}

fn restart(world: &mut World, node: u32) {
    world.kill(node);
    world.start(node);
}

/// A node of the replica that owns the chain, or of the other. It is neither node 0 nor the leader.
fn follower(world: &World, owns: bool) -> u32 {
    let mut generations = world.node(0).status().generations.into_iter();
    let replica = generations.find(|it| (it.generation == sealed(world).cut().generation) == owns);
    replica
        .unwrap()
        .nodes
        .iter()
        .map(|it| it.0)
        .find(|&it| it != 0 && it != world.leader(0))
        .unwrap()
}

#[test]
fn a_large_chunk_of_a_chain_is_loaded_in_parts_that_leave_nothing_out() {
    let mut world = with_cargo(1, |config| {
        (config.workers, config.checkpoints.every_epochs) = (1, 2);
        config.checkpoints.chunk_bytes = 1 << 20;
    });
    steady_epochs(&mut world, 6);
    assert!(sealed(&world).is_increment());
    let chunks = sealed(&world).chunks(WorkerId(0)).len();
    restart(&mut world, 0);
    // Each digest depends on every key's count.
    steady_epochs(&mut world, 2);
    assert!(world.chunks_loaded(0) >= chunks + 3, "{} of {chunks}", world.chunks_loaded(0));
}

#[test]
fn a_failure_at_any_point_of_a_rotation_replays_few_epochs_and_the_chain_goes_on() {
    let mut world = with_cargo(3, with_dear_epochs);
    let (full_at, full_bytes) = (sealed(&world).cut().epoch, sealed(&world).bytes());
    for epoch in 0..220 {
        steady_epochs(&mut world, 1);
        assert!(state(&world).pending_checkpoint().is_none_or(Checkpoint::is_increment));
        assert!(sealed(&world).bytes() < full_bytes * 3 / 2, "the full save is freed gradually");
        if epoch % 30 == 10 {
            assert!(state(&world).open_epoch().0 - state(&world).first_epoch().0 <= 4);
            restart(&mut world, 2);
        }
    }
    let mut chunks = (0..WORKERS).flat_map(|worker| sealed(&world).chunks(WorkerId(worker)));
    assert!(chunks.all(|chunk| chunk.epoch > full_at), "a rotation has replaced the full save");
}

/// The bytes of the fragments that nodes fetch from each other during `story`.
fn bytes_fetched(world: &mut World, story: impl FnOnce(&mut World)) -> usize {
    world.overheard = Some(Vec::new());
    story(world);
    let fetched = |(_, _, packet)| match packet {
        Packet::Control(it, _) if it.tail().is_some() && format!("{it:?}").contains("Fetched") => {
            it.size()
        }
        _ => 0,
    };
    world.overheard.take().unwrap().into_iter().map(fetched).sum()
}

/// What is fetched in getting over the loss of each of these nodes in turn.
fn bytes_to_recover(tune: fn(&mut Config), epochs_before: u32, lost: [u32; 2]) -> [usize; 2] {
    let mut world = with_cargo(7, tune);
    lost.map(|node| {
        steady_epochs(&mut world, epochs_before);
        let epoch = world.send_rows(0);
        world.run_for(seconds(1) / 10);
        bytes_fetched(&mut world, |world| {
            world.kill_process(node);
            world.run_until(|world| !world.members(0).contains(&node));
            world.close(0, epoch);
            world.finish_epochs(0, 1);
        })
    })
}

#[test]
fn only_the_workers_that_were_lost_are_fetched_whenever_the_failure_comes() {
    let without_undo = |config: &mut Config| {
        with_dear_epochs(config);
        config.checkpoints.keeps_undo = false;
    };
    for epochs in [0, 1, 2, 3, 7] {
        let [some, all] =
            [with_dear_epochs, without_undo].map(|it| bytes_to_recover(it, epochs, [5, 6]));
        assert!(2 * some[0] < all[0] && 2 * some[1] < all[1], "{some:?} of {all:?} after {epochs}");
    }
}

#[test]
fn a_node_that_returns_fetches_its_workers_first_however_slow_its_link() {
    for megabits in [1000, 4] {
        let mut world = with_cargo(5, with_dear_epochs);
        let node = (1..5).rfind(|&it| it != world.leader(0)).unwrap();
        world.kill_process(node);
        steady_epochs(&mut world, 10);
        world.start(node);
        world.cap_downlink(node, megabits);
        let (began, mut slowest, mut epochs_since) = (world.now, Duration::ZERO, 0);
        while epochs_since < 5 {
            let sent_at = world.now;
            world.finish_epochs(0, 1);
            slowest = slowest.max(world.now - sent_at);
            world.run_for(seconds(1) / 5);
            epochs_since += u32::from(world.members(0).contains(&node));
            assert!(world.now < began + seconds(30));
        }
        assert!(slowest < seconds(1) / 2, "{slowest:?} at {megabits} Mbit/s");
    }
}

#[test]
fn a_small_increment_is_one_blob_for_each_node() {
    let mut world = with_cargo(3, with_dear_epochs);
    steady_epochs(&mut world, 6);
    let chunks = (0..WORKERS).flat_map(|worker| sealed(&world).chunks(WorkerId(worker)));
    let latest = chunks.filter(|chunk| chunk.epoch == sealed(&world).cut().epoch);
    assert_eq!(BTreeSet::from_iter(latest.map(|chunk| chunk.blob)).len(), 3);
}

#[test]
fn a_replica_that_lags_neither_holds_up_the_increments_nor_is_overtaken_by_them() {
    let mut world = with_cargo(6, with_two_replicas);
    let (slow, generations) = (follower(&world, false), world.generations.len());
    world.slow_down(slow, u64::MAX, 1);
    steady_epochs(&mut world, 20);
    let view = state(&world).checkpoints();
    assert!(view.first_unsaved().0 >= view.first_untrimmed().0 + 16);
    world.slow_down(slow, 1, 1);
    world.run_until(|world| state(world).checkpoints().untrimmed_epochs().next().is_none());
    steady_epochs(&mut world, 3);
    assert_eq!(world.generations.len(), generations);
}

#[test]
fn a_replica_that_a_slow_save_has_put_behind_keeps_the_chain() {
    let mut world = with_cargo(6, |config| {
        with_two_replicas(config);
        config.checkpoints.every_epochs = 4;
    });
    // A new generation would catch up before it saved.
    world.run_for(seconds(30));
    steady_epochs(&mut world, 6);
    let (slow, owner) = (follower(&world, true), sealed(&world).cut().generation);
    world.slow_saves(slow, seconds(2));
    steady_epochs(&mut world, 4);
    let cut = state(&world).checkpoints().closed_cut().unwrap();
    world.slow_down(slow, u64::MAX, 1);
    while sealed(&world).cut() != cut {
        steady_epochs(&mut world, 1);
    }
    steady_epochs(&mut world, 2);
    world.slow_down(slow, 1, 1);
    while sealed(&world).cut() == cut {
        steady_epochs(&mut world, 1);
    }
    assert_eq!((sealed(&world).cut().generation, sealed(&world).is_increment()), (owner, true));
}

/// Whether the owner of the chain saves the next checkpoint, if it stands still for so long under input.
fn keeps_the_chain_through(stall: Duration) -> bool {
    let mut world = with_cargo(6, |config| {
        with_two_replicas(config);
        config.checkpoints.every_epochs = 4;
    });
    steady_epochs(&mut world, 6);
    world.run_until(|world| state(world).checkpoints().closed_cut().is_none());
    let (slow, cut, end) = (follower(&world, true), sealed(&world).cut(), world.now + stall);
    world.slow_down(slow, u64::MAX, 1);
    while sealed(&world).cut() == cut {
        if world.now >= end {
            world.slow_down(slow, 1, 1);
        }
        assert!(world.now < end + seconds(5), "nothing is saved");
        world.finish_epochs(0, 1);
        world.run_for(seconds(1) / 5);
    }
    let has_kept = sealed(&world).cut().generation == cut.generation;
    assert_eq!((sealed(&world).is_increment(), world.now >= end), (has_kept, has_kept));
    has_kept
}

#[test]
fn a_replica_that_lags_keeps_the_chain_for_a_while_and_then_holds_up_no_save() {
    assert!(keeps_the_chain_through(seconds(3)));
    assert!(!keeps_the_chain_through(seconds(8)));
}

#[test]
fn on_a_grid_input_does_not_outrun_the_replica_that_saves() {
    let mut world = with_cargo(6, |config| {
        with_two_replicas(config);
        (config.checkpoints.every_epochs, config.ledger.mesh_up_to) = (1, 0);
    });
    steady_epochs(&mut world, 6);
    let (slow, serving) = (follower(&world, true), follower(&world, false));
    world.slow_down(slow, u64::MAX, 1);
    for _ in 0..12 {
        assert_eq!(world.node(0).admission(), Ok(()));
        world.slow_down(serving, u64::MAX, 1);
        world.send_epoch(0);
        world.run_for(seconds(1) / 2);
        world.slow_down(serving, 1, 1);
        world.run_for(seconds(1) / 2);
    }
    assert!(state(&world).epochs().count() <= 6, "the other replica has not taken the chain");
    world.slow_down(slow, 1, 1);
    world.run_for(seconds(3));
    steady_epochs(&mut world, 3);
    assert!(state(&world).epochs().count() <= 4);
}

#[test]
fn the_save_after_a_long_replay_has_no_images_though_a_full_one_was_under_way() {
    let mut world = World::running(job::doing_chores(), 3, with_dear_epochs);
    let offers = (0..96).map(|sequence| (0, job::cargo(sequence))).collect();
    assert!(world.submit_at_once(offers).iter().all(Result::is_ok));
    while state(&world).checkpoint().is_none() {
        steady_epochs(&mut world, 1);
    }
    steady_epochs(&mut world, 6);
    world.slow_saves(2, seconds(2));
    steady_epochs(&mut world, 6);
    for sequence in 0..54 {
        world.request(0, |node, now| node.submit(job::chore(sequence), now)).unwrap();
    }
    let epoch = world.send_epoch(0);
    let is_saving = |world: &World| world.node(0).status().checkpointing == Some(epoch);
    world.run_until(is_saving);
    assert!(!state(&world).pending_checkpoint().unwrap().is_increment());
    assert_eq!(world.node(0).admission(), Err(Backpressure::Unsaved));

    world.kill(2);
    world.run_until(|world| !world.members(0).contains(&2));
    world.run_until(|world| state(world).pending_checkpoint().is_some());
    assert_eq!(state(&world).pending_checkpoint().unwrap().images().len(), 0);
    world.run_until(|world| world.node(0).admission().is_ok());
    world.finish_epochs(0, 1);
    world.run_until(|world| sealed(world).cut().epoch > epoch);
    world.run_for(seconds(1));
    restart(&mut world, 1);
    world.finish_epochs(0, 1);
}

#[test]
fn whichever_replica_fails_nothing_is_saved_in_full() {
    for owns in [true, false] {
        let mut world = with_cargo(6, with_two_replicas);
        steady_epochs(&mut world, 6);
        let (victim, generations) = (follower(&world, owns), world.generations.len());
        restart(&mut world, victim);
        for _ in 0..12 {
            steady_epochs(&mut world, 1);
            assert!(state(&world).pending_checkpoint().is_none_or(Checkpoint::is_increment));
        }
        assert!(state(&world).open_epoch().0 - state(&world).first_epoch().0 <= 4);
        assert_eq!(world.generations.len(), generations + 1);
    }
}

#[test]
fn a_chain_that_has_lost_a_chunk_is_saved_in_full_at_the_next_close() {
    let mut world = with_cargo(3, |config| config.checkpoints.every_epochs = 1);
    steady_epochs(&mut world, 4);
    let open = world.send_rows(0);
    world.run_for(seconds(1));
    assert!(state(&world).pending_checkpoint().is_some_and(Checkpoint::is_increment));
    world.lose_for_good();
    world.delete_all_fragments_but(&[]);
    world.run_until(|world| state(world).unreadable_blobs() > 0);
    world.close(0, open);
    world.run_until(|world| state(world).unreadable_blobs() == 0);
    assert_eq!((sealed(&world).cut().epoch, sealed(&world).is_increment()), (open, false));
}

#[test]
fn an_idle_cluster_saves_nothing() {
    let mut world = World::running(job::keeping_cargo(), 3, |config| {
        config.ledger.epoch_every = Some(Duration::from_millis(100));
    });
    world.request(0, |node, now| node.submit(job::cargo(0), now)).unwrap();
    world.run_until(|world| state(world).checkpoint().is_some());
    let cut = sealed(&world).cut();
    world.run_for(seconds(25));
    assert_eq!((sealed(&world).cut(), state(&world).pending_checkpoint()), (cut, None));
}

#[test]
fn an_idle_cluster_trims_its_empty_epochs_without_rewriting_its_state() {
    let mut world = World::running(job::keeping_cargo(), 3, |config| {
        config.ledger.epoch_every = Some(Duration::from_millis(100));
        config.checkpoints.every_epochs = 2;
    });
    world.request(0, |node, now| node.submit(job::cargo(0), now)).unwrap();
    world.run_until(|world| state(world).checkpoint().is_some_and(|it| it.bytes() > 100_000));
    let loaded_at = sealed(&world).cut().epoch;
    world.run_until(|world| sealed(world).cut().epoch.0 > loaded_at.0 + 150);
    let mut chunks = (0..WORKERS).flat_map(|worker| sealed(&world).chunks(WorkerId(worker)));
    assert!(chunks.all(|chunk| chunk.epoch <= loaded_at));
}

#[test]
fn the_first_chunks_of_an_increment_are_freed_before_its_images_are() {
    let mut world = with_cargo(3, |config| {
        with_dear_epochs(config);
        config.checkpoints.chunk_bytes = 8 << 10;
    });
    steady_epochs(&mut world, 6);
    world.request(0, |node, now| node.submit(job::cargo(8), now)).unwrap();
    while state(&world).retained_batch_bytes() > 100_000 {
        steady_epochs(&mut world, 1);
    }
    let (epoch, images) = (sealed(&world).cut().epoch, sealed(&world).images());
    let next = (1..128).find(|&it| images.contains(it - 1) && !images.contains(it)).unwrap();
    let first = sealed(&world).chunks(WorkerId(0)).iter().find(|it| it.epoch == epoch).unwrap();
    assert!(first.segments.without(SegmentSet::wrapping(next, 32)).is_empty());
}

#[test]
fn a_planned_move_waits_for_increments_without_images_but_not_for_ever() {
    let mut world = with_cargo(5, with_dear_epochs);
    world.stop(4);
    (0..4).for_each(|node| world.slow_saves(node, seconds(1)));
    (0..4).for_each(|node| world.slow_down(node, 100, 1));
    steady_epochs(&mut world, 12);
    world.start(4);
    let (began, mut has_waited) = (world.now, false);
    while world.members(0).len() < 5 {
        assert!(world.now < began + seconds(30));
        steady_epochs(&mut world, 1);
        has_waited |= sealed(&world).images().is_empty();
    }
    assert!(has_waited);
}

#[test]
fn an_upgrade_is_tried_on_twenty_epochs_however_often_increments_are_saved() {
    let mut world = with_cargo(3, with_dear_epochs);
    steady_epochs(&mut world, 6);
    let new = NewBuild { build: Build(7), gives_equal_answers: true, give_up: None };
    loop {
        let ticket = world.act(1, |node, now| node.change_build(Some(new), now));
        while world.answer(1, ticket).is_none() {
            world.send_epoch(0);
            world.run_for(seconds(1) / 2);
        }
        if world.answer(1, ticket) != Some(&Err(Failure::GatheringEpochs)) {
            break;
        }
    }
    world.run_for(seconds(1));
    assert!(state(&world).builds().fence >= Some(Epoch(state(&world).first_epoch().0 + 20)));
}

/// Closes an epoch each second, until `is_done` or for so many. No input may wait, and no save be full.
fn only_increments(world: &mut World, most: u32, is_done: impl Fn(&World) -> bool) -> bool {
    (0..most).any(|_| {
        let next = world.now + seconds(1);
        let is_well = |world: &World| {
            assert_eq!(world.node(0).admission(), Ok(()));
            assert!(state(world).pending_checkpoint().is_none_or(Checkpoint::is_increment));
            world.now >= next
        };
        world.send_epoch(0);
        world.run_until(is_well);
        is_done(world)
    })
}

#[test]
fn an_owner_that_is_losing_the_race_is_moved_only_once_that_costs_no_full_save_and_no_input() {
    let mut world = with_cargo(32, |config| {
        with_two_replicas(config);
        config.workers = 16;
    });
    steady_epochs(&mut world, 24);
    let owner = sealed(&world).cut().generation;
    let mut records = (0..2).flat_map(|replica| state(&world).generation(replica));
    let members = &records.find(|it| it.generation == owner).unwrap().members;
    let holds_worker_0 = |&node: &u32| world.workers_of(node).contains(&0);
    let slow = members.iter().map(|it| it.node.0).find(holds_worker_0).unwrap();
    let is_moved = |world: &World| !world.members(0).contains(&slow);
    // An epoch takes 0.6 s, and an increment covers eight. That leaves no time for a replay.
    for node in 0..32 {
        world.slow_down(node, 150, 1);
        world.slow_saves(node, seconds(7));
    }
    only_increments(&mut world, 15, |_| false);
    world.steal_from(slow, 35);
    world.slow_down(slow, 200, 1);
    only_increments(&mut world, 40, |_| false);
    for node in 0..32 {
        world.slow_down(node, if node == slow { 200 } else { 1 }, 1);
        world.slow_saves(node, Duration::ZERO);
    }
    assert!(only_increments(&mut world, 30, is_moved), "it has kept its slow member for good");
    only_increments(&mut world, 10, |_| false);
}

/// Three replicas of eight members, which leaves sixteen nodes without workers.
fn with_many_spares() -> World {
    with_cargo(40, |config| {
        with_dear_epochs(config);
        (config.replicas, config.workers) = (3, 16);
    })
}

fn members_of_the_owner(world: &World) -> Vec<u32> {
    let mut records = (0..3).flat_map(|replica| state(world).generation(replica));
    let owner = records.find(|it| it.generation == sealed(world).cut().generation).unwrap();
    owner.members.iter().map(|it| it.node.0).collect()
}

#[test]
fn an_owner_with_no_time_for_a_restore_loses_its_slow_member_once_a_spare_has_fetched_its_workers()
{
    let mut world = with_many_spares();
    let offers = (8..32).map(|sequence| (0, job::cargo(sequence))).collect();
    assert!(world.submit_at_once(offers).iter().all(Result::is_ok));
    steady_epochs(&mut world, 24);
    // After a rest the members measure their links afresh. By those a restore would take over 15 s.
    let owners = members_of_the_owner(&world);
    owners.iter().for_each(|&node| world.cap_link(node, 1));
    world.run_for(seconds(11));
    only_increments(&mut world, 15, |_| false);
    let slow = owners.into_iter().find(|&node| world.workers_of(node).contains(&0)).unwrap();
    world.steal_from(slow, 35);
    world.slow_down(slow, 200, 1);
    assert!(only_increments(&mut world, 50, |world| !world.members(0).contains(&slow)));
    let before = sealed(&world).cut();
    assert!(only_increments(&mut world, 20, |world| sealed(world).cut() != before));
}

/// Epochs take 0.6 s, and one member 10 s to save. Returns that member and its workers, once so much is unsaved
/// that the save is pressed, and every other member has finished.
fn with_a_late_saver() -> (World, u32, Vec<WorkerId>) {
    let mut world = with_many_spares();
    steady_epochs(&mut world, 12);
    let late = *members_of_the_owner(&world).last().unwrap();
    let workers = Vec::from_iter(world.workers_of(late).into_iter().map(|it| WorkerId(it as u32)));
    (0..40).for_each(|node| world.slow_down(node, 150, 1));
    world.slow_saves(late, seconds(10) / workers.len() as u32);
    let is_last = |world: &World| {
        let unsaved = state(world).open_epoch().0 - state(world).first_epoch().0;
        let has =
            |worker| state(world).pending_checkpoint().is_some_and(|it| it.has_all_of(worker));
        unsaved >= 13 && (0..16).map(WorkerId).all(|it| has(it) || workers.contains(&it))
    };
    assert!(only_increments(&mut world, 40, is_last));
    (world, late, workers)
}

/// Waits for the next seal. Returns the nodes that stored the last chunks of these workers.
fn writers_at_the_next_seal(world: &mut World, workers: &[WorkerId]) -> BTreeSet<u32> {
    let before = sealed(world).cut();
    assert!(only_increments(world, 12, |world| sealed(world).cut() != before));
    workers.iter().map(|&it| sealed(world).chunks(it).last().unwrap().blob.node.0).collect()
}

#[test]
fn members_that_have_finished_store_the_chunks_of_the_last_and_a_recovery_can_read_them() {
    let (mut world, late, workers) = with_a_late_saver();
    let (writers, members) =
        (writers_at_the_next_seal(&mut world, &workers), members_of_the_owner(&world));
    assert!(writers.iter().any(|&it| it != late) && writers.iter().all(|it| members.contains(it)));
    for node in 0..40 {
        world.slow_down(node, 1, 1);
        world.slow_saves(node, Duration::ZERO);
        restart(&mut world, node);
    }
    world.run_for(seconds(10));
    steady_epochs(&mut world, 3);
}

#[test]
fn a_member_stores_its_own_chunks_once_its_delegates_have_failed_to() {
    let (mut world, late, workers) = with_a_late_saver();
    (1..40).filter(|&it| it != late).for_each(|node| world.hang_coding(node));
    assert_eq!(writers_at_the_next_seal(&mut world, &workers), [late].into());
    assert!(members_of_the_owner(&world).contains(&late), "it is not blamed for that");
}
