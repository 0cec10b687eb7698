//! A state that grows towards the nodes' memory budgets. Each story says how large the workers are,
//! and a process measures as large as those that it holds.

use std::time::Duration;

use std::sync::Arc;

use tidewater_cluster::ledger::{self, Availability, Resize};
use tidewater_cluster::{
    Ask, Backpressure, Config, Failure, NewBatch, NodeId, Reply, Shortage, Verdict,
};
use tidewater_dataflow::{Awaited, Reserve, Scope, Vetting};
use tidewater_progress::Epoch;

use crate::half_working::STEP;
use crate::unsaved_work::{begin_a_save_that_never_ends, let_only_some_offer_a_cut};
use crate::world::World;
use crate::{count_rows, job, look_up, seconds};

pub const MIB: u64 = 1 << 20;

/// Input is refused above 750 MiB: workers of 625, and a fifth more for restoring them.
pub fn budget(config: &mut Config) {
    config.memory_budget = 1000 * MIB;
    config.checkpoints.every_epochs = 2;
}

fn shortage(world: &World, node: u32) -> Option<Shortage> {
    match world.node(node).admission() {
        Err(Backpressure::Memory(shortage)) => Some(shortage),
        _ => None,
    }
}

/// Finishes an epoch that leaves each of the ten workers with so many mebibytes.
pub fn grow_to(world: &mut World, mebibytes: u64) -> Epoch {
    let epoch = world.send_rows(0);
    world.worker_bytes = mebibytes * MIB;
    world.close(0, epoch);
    world.run_for(seconds(2));
    epoch
}

#[test]
fn input_is_refused_while_the_state_still_fits_on_a_majority_and_more_nodes_clear_that() {
    let mut world = World::new(5, budget);
    // Each node has two workers, and one of three survivors would have four.
    grow_to(&mut world, 150);
    assert_eq!(shortage(&world, 0), None);
    let epoch = grow_to(&mut world, 160);
    assert!((0..5).all(|node| shortage(&world, node).is_some_and(|it| it.needed < it.budget)));
    look_up(&mut world, 0, epoch);

    let change = Resize { add: vec![world.add_machine(), world.add_machine()], remove: Vec::new() };
    world.request(0, |node, now| node.resize(change, now)).unwrap();
    world.run_until(|world| world.node(0).admission().is_ok());
    world.finish_epochs(0, 2);
}

#[test]
fn nodes_whose_memory_the_job_needs_cannot_be_removed_unless_they_are_dead() {
    let mut world = World::new(5, budget);
    grow_to(&mut world, 150);
    let remove = |world: &mut World| {
        let change = Resize { add: Vec::new(), remove: vec![NodeId(3), NodeId(4)] };
        world.request(0, |node, now| node.resize(change, now))
    };
    let refusal = remove(&mut world).unwrap_err().to_string();
    assert!(refusal.contains("could each need 900 MiB"), "{refusal}");
    (3..5).for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    remove(&mut world).unwrap();
}

#[test]
fn the_job_is_told_while_its_workers_are_over_the_limit() {
    let job = |scope: &Scope| {
        job::counting_by(1)(scope);
        let is_short = scope.is_short_of_memory();
        scope.answer("is short", move |_, (): ()| is_short());
    };
    let mut world = World::running(Arc::new(job), 5, budget);
    let epoch = grow_to(&mut world, 100);
    for (mebibytes, is_short) in [(150, false), (160, true), (150, false)] {
        world.worker_bytes = mebibytes * MIB;
        world.run_for(seconds(1));
        let ask = Ask { name: "is short".into(), ..count_rows(epoch) };
        let reply = world.request(0, |node, now| node.ask(ask, now));
        let Ok(Reply::Answers { answers, .. }) = reply else { panic!("{reply:?}") };
        assert!(answers.iter().all(|answer| answer[..] == [u8::from(is_short)]));
    }
}

#[test]
fn a_job_that_runs_out_of_memory_twice_halts_and_can_be_resumed() {
    let mut world = World::new(1, budget);
    let earlier = grow_to(&mut world, 10);
    let epoch = world.send_rows(0);
    for _ in 0..2 {
        assert_eq!(world.node(0).status().builds.failure, None);
        world.run_out_of_memory(0);
        world.run_for(seconds(5));
    }
    let failure = world.node(0).status().builds.failure.unwrap();
    assert!(failure.message.contains("raise the nodes' --memory"), "{failure}");
    look_up(&mut world, 0, earlier);

    world.request(0, |node, now| node.change_build(None, now)).unwrap();
    world.close(0, epoch);
    look_up(&mut world, 0, epoch);
}

#[test]
fn a_node_that_runs_out_of_memory_is_done_without_and_the_job_halts_only_if_the_others_do_too() {
    for (short, halts) in [(&[2][..], false), (&[3, 4], false), (&[0, 1, 2, 3, 4], true)] {
        let mut world = World::new(5, budget);
        world.finish_epochs(0, 5);
        let end = world.now + seconds(30);
        while world.now < end && world.node(0).status().builds.failure.is_none() {
            short.iter().for_each(|&node| world.run_out_of_memory(node));
            world.run_for(seconds(1));
        }
        assert_eq!(world.node(0).status().builds.failure.is_some(), halts, "{short:?}");
        if !halts {
            assert!(short.iter().all(|node| !world.members(0).contains(node)));
            world.finish_epochs(0, 2);
        }
    }
}

#[test]
fn a_replica_that_keeps_running_out_of_memory_does_not_halt_another() {
    let mut world = World::new(4, |config| (config.memory_budget, config.replicas) = (1 << 30, 2));
    world.finish_epochs(0, 5);
    for _ in 0..2000 {
        world.run_out_of_memory(1);
        world.run_for(STEP);
    }
    assert!(world.node(0).status().builds.failure.is_none());
    world.finish_epochs(0, 2);
}

#[test]
fn cold_state_counts_as_memory_where_the_disk_would_have_no_room_for_it() {
    let mut world = World::new(5, budget);
    grow_to(&mut world, 100);
    // Node 0 would have four workers in place of two, and so 300 MiB more of it.
    for (room, is_short) in [(400, false), (250, false), (10, true), (400, false)] {
        world.leave_room(0, room << 20);
        world.run_for(seconds(1));
        world.act(0, |node, _| node.set_cold_bytes(300 * MIB));
        world.run_for(seconds(3));
        assert_eq!(shortage(&world, 1).is_some(), is_short, "with {room} MiB");
        assert_eq!(world.node(0).disk_kept_from_cold_state().is_some(), is_short);
    }
}

#[test]
fn fewer_replicas_make_room_for_input_only_once_the_workers_have_moved() {
    let mut world = World::new(3, |config| (config.memory_budget, config.replicas) = (1 << 30, 3));
    grow_to(&mut world, 70);
    assert!(shortage(&world, 0).is_some());
    let change = ledger::Rearrange { zones: Vec::new(), replicas: Some(1) };
    world.request(0, |node, now| node.rearrange(change, None, now)).unwrap();
    while world.node(0).admission().is_err() {
        world.run_for(STEP);
        assert!(world.now < seconds(60));
    }
    assert!(world.node(0).status().generations.iter().all(|it| it.nodes.len() > 1));
}

#[test]
fn history_is_kept_to_a_part_of_the_room_that_most_disks_have_left() {
    let mut world = World::new(3, budget);
    world.finish_epochs(0, 5);
    let allowed = |world: &World| {
        let horizons = world.node(0).horizons();
        horizons.most_saved.max(horizons.wanted.map(|it| it.1)).unwrap()
    };
    let usual = allowed(&world);
    for (node, room, is_usual) in [(0, 0, true), (1, 0, false), (1, 1 << 40, true)] {
        world.leave_room(node, room);
        world.run_for(seconds(5));
        assert_eq!(allowed(&world), if is_usual { usual } else { MIB / 10 });
    }
}

#[test]
fn a_dead_node_is_removed_only_once_every_replica_would_fit_without_it() {
    let mut world = World::new(4, |config| (config.memory_budget, config.replicas) = (1 << 30, 2));
    grow_to(&mut world, 110);
    world.kill(3);
    world.run_for(seconds(10));
    let remove = |world: &mut World| {
        let change = Resize { add: Vec::new(), remove: vec![NodeId(3)] };
        world.request(0, |node, now| node.resize(change, now))
    };
    let refusal = remove(&mut world).unwrap_err().to_string();
    assert!(refusal.contains("with so many replicas"), "{refusal}");
    let change = ledger::Rearrange { zones: Vec::new(), replicas: Some(1) };
    world.request(0, |node, now| node.rearrange(change, None, now)).unwrap();
    remove(&mut world).unwrap();
    world.finish_epochs(0, 2);
}

#[test]
fn a_row_whose_work_would_not_fit_is_told_of_a_budget_in_which_it_does() {
    let send_within = |tune: fn(&mut Config)| {
        let job = |scope: &Scope| {
            job::counting_by(1)(scope);
            scope.reserve_memory(|it| Reserve {
                own: it.offer.map_or(0, |_| 200 * MIB),
                ..Reserve::default()
            });
        };
        let mut world = World::running(Arc::new(job), 1, tune);
        world.run_for(seconds(1));
        submit(&mut world, 0, job::ballast_of(1, 0))
    };
    let refusal = send_within(budget).unwrap_err().to_string();
    assert!(refusal.ends_with("raise their --memory to 2925 MiB"), "{refusal}");
    send_within(|config| config.memory_budget = 2925 * MIB).unwrap();
}

#[test]
fn a_batch_that_keeps_being_refused_is_reported_though_others_fit() {
    let mut world = World::new(1, budget);
    grow_to(&mut world, 55);
    for second in 0..15 {
        submit(&mut world, 0, job::ballast_of(4096, 0)).unwrap_err();
        world.finish_epochs(0, 1);
        let is_reported = matches!(world.node(0).refusal(), Some(Backpressure::Memory(_)));
        assert!(if is_reported { second > 3 } else { second < 12 }, "after {second} s");
        world.run_for(seconds(1));
    }
    world.run_for(seconds(10));
    assert_eq!(world.node(0).refusal(), None);
}

#[test]
fn history_gives_way_to_a_batch_that_keeps_being_refused_but_not_to_one_refusal() {
    let mut world = World::new(1, budget);
    grow_to(&mut world, 55);
    for second in 0..20 {
        let refusal = submit(&mut world, 0, job::ballast_of(4096, 0)).unwrap_err();
        assert!(matches!(refusal, Failure::Backpressure(Backpressure::Memory(_))), "{refusal}");
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
        assert!(second > 7 || world.node(0).horizons().last_resort.is_none());
    }
    assert!(world.node(0).horizons().last_resort.is_some());
}

/// Each batch reserves so much that only one fits.
#[test]
fn rows_that_are_pinned_ahead_are_reserved_for_together() {
    let job = |scope: &Scope| {
        job::counting_by(1)(scope);
        scope.reserve_memory(|it| Reserve {
            own: it.rows("ballast", Epoch(0)) * 4 * MIB,
            ..Reserve::default()
        });
    };
    let mut world = World::running(Arc::new(job), 1, |config| {
        budget(config);
        config.workers = 1;
    });
    (0..3).for_each(|_| _ = grow_to(&mut world, 100));
    let ahead = |sequence| NewBatch { epoch: Some(Epoch(4)), ..job::ballast_of(1, sequence) };
    submit(&mut world, 0, ahead(0)).unwrap();
    submit(&mut world, 0, ahead(1)).unwrap_err();
}

/// Three nodes with some state, whose job reserves so many `mebibytes` for each worker. About 140 fit.
pub fn reserving(mebibytes: fn(&Awaited) -> u64, tune: fn(&mut Config)) -> World {
    let job = move |scope: &Scope| {
        job::counting_by(1)(scope);
        scope.reserve_memory(move |it| Reserve { own: mebibytes(it) * MIB, ..Reserve::default() });
    };
    let mut world = World::running(Arc::new(job), 3, tune);
    (0..4).for_each(|_| _ = grow_to(&mut world, 15));
    world
}

#[test]
fn history_gives_way_to_a_reworking_row_only_if_that_could_make_it_fit() {
    for (kibibytes, gives_way) in [(5, true), (20, false)] {
        let mut world = reserving(|it| it.rows("ballast", Epoch(0)) / 4, budget);
        for _ in 0..20 {
            let refusal = submit(&mut world, 0, job::ballast_of(kibibytes, 0));
            assert!(matches!(refusal, Err(Failure::NoRoomToRework(_))), "{refusal:?}");
            world.finish_epochs(0, 1);
            world.run_for(seconds(1));
        }
        assert_eq!(world.node(0).horizons().last_resort.is_some(), gives_way);
    }
}

fn taken_at_once(world: &mut World, nodes: [u32; 3], kibibytes: u64) -> usize {
    let offers = nodes.into_iter().zip((0..).map(|it| job::ballast_of(kibibytes, it)));
    world.submit_at_once(offers.collect()).iter().flatten().count()
}

#[test]
fn reworking_rows_that_fit_only_one_at_a_time_are_not_taken_at_once() {
    for nodes in [[0, 1, 2], [0, 0, 0]] {
        let mut world = reserving(
            |it| it.rows("ballast", Epoch(0)) * 3 / 4,
            |config| {
                budget(config);
                config.reworking_inputs = vec!["ballast".into()];
            },
        );
        assert_eq!(taken_at_once(&mut world, nodes, 1), 1);
    }
}

/// Each reserves sixty times its size, as sightings do.
#[test]
fn no_more_batches_that_reserve_are_taken_at_once_than_in_turn() {
    let [mut at_once, mut in_turn] =
        [(); 2].map(|()| reserving(|it| it.rows("ballast", Epoch(0)) * 48 / MIB, budget));
    (0..3).for_each(|node| in_turn.slow_down(node, u64::MAX, 1));
    let fit = (0..3).filter(|&it| submit(&mut in_turn, 0, job::ballast_of(3400, it)).is_ok());
    assert_eq!((fit.count(), taken_at_once(&mut at_once, [0, 1, 2], 3400)), (1, 1));
}

/// Whether a job must fear the worst. Only the batch with sequence 0 is harmful.
fn may_be_harmful(it: &Awaited) -> bool {
    it.rows("ballast", Epoch(0)) > 0
        && (it.vetting == Vetting::None || it.offered("ballast").any(|row: u64| row == 0))
}

#[test]
fn where_the_worst_does_not_fit_only_the_rows_that_could_cause_it_are_refused() {
    let mut world = reserving(|it| 200 * u64::from(may_be_harmful(it)), budget);
    for node in 0..3 {
        submit(&mut world, node, job::ballast_of(1, 1 + u64::from(node))).unwrap();
        let refusal = submit(&mut world, node, job::ballast_of(1, 0));
        assert!(matches!(refusal, Err(Failure::NoRoomToRework(_))), "{refusal:?}");
        world.run_for(seconds(1));
    }
}

#[test]
fn a_harmful_row_that_is_refused_during_a_recovery_leaves_room_for_others_afterwards() {
    let mut world = reserving(|it| 200 * u64::from(may_be_harmful(it)), budget);
    compute_every(&mut world, u64::MAX);
    world.send_epoch(0);
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    compute_every(&mut world, u64::MAX);
    world.run_for(seconds(8));
    submit(&mut world, 0, job::ballast_of(1, 0)).unwrap_err();
    compute_every(&mut world, 1);
    world.run_for(seconds(10));
    submit(&mut world, 0, job::ballast_of(1, 1)).unwrap();
}

#[test]
fn room_for_the_worst_is_kept_by_every_node_until_the_rows_that_may_cause_it_are_computed() {
    let mut world = reserving(|it| 130 * u64::from(may_be_harmful(it)), budget);
    submit(&mut world, 0, job::ballast_of(1, 0)).unwrap();
    world.run_for(seconds(1));
    (0..3).for_each(|node| _ = submit(&mut world, node, job::ballast_of(2048, 1)).unwrap_err());
    world.finish_epochs(0, 2);
    world.run_for(seconds(1));
    submit(&mut world, 0, job::ballast_of(2048, 1)).unwrap();
}

#[test]
fn a_node_without_workers_leaves_a_row_that_may_rework_the_state_to_one_that_has_some() {
    let mut world = World::new(3, |config| {
        budget(config);
        (config.workers, config.reworking_inputs) = (1, vec!["ballast".into()]);
    });
    grow_to(&mut world, 10);
    let spare = world.node(0).status().nodes.iter().find(|it| it.workers == 0).unwrap().node.0;
    let (member, batch) = ((spare + 1) % 3, job::ballast_of(1, 0));
    // While there is next to no state, any node takes any row.
    submit(&mut world, spare, job::ballast_of(5 << 10, 1)).unwrap();
    world.run_for(seconds(1));
    assert_eq!(submit(&mut world, spare, batch.clone()), Err(Failure::Unpriced(NodeId(spare))));
    submit(&mut world, member, batch.clone()).unwrap();
    world.run_for(seconds(1));
    submit(&mut world, spare, batch).unwrap();
}

/// Two workers on three nodes, with too much state to take any row unpriced. Each KiB of an unread batch may
/// take a mebibyte, and about 50 fit. Returns the spare, and a node that has a worker.
fn with_dear_unread_rows() -> (World, u32, u32) {
    let job = |scope: &Scope| {
        job::keeping_cargo()(scope);
        scope.reserve_memory(|it| Reserve { own: it.unread_bytes << 10, ..Reserve::default() });
    };
    let mut world = World::running(Arc::new(job), 3, |config| {
        (config.memory_budget, config.checkpoints.every_epochs) = (100 * MIB, 2);
        (config.workers, config.reworking_inputs) = (2, vec!["limits".into()]);
    });
    world.finish_epochs(0, 1);
    let spare = world.node(0).status().nodes.iter().find(|it| it.workers == 0).unwrap().node.0;
    for batch in (0..8).map(job::cargo) {
        submit(&mut world, (spare + 1) % 3, batch).unwrap();
        world.finish_epochs((spare + 1) % 3, 1);
        world.run_for(seconds(2));
    }
    (world, spare, (spare + 1) % 3)
}

fn compute_every(world: &mut World, steps: u64) {
    (0..3).for_each(|node| world.slow_down(node, steps, 1));
}

#[test]
fn a_spare_takes_only_as_much_as_fits_whatever_its_rows_say() {
    let (mut world, spare, member) = with_dear_unread_rows();
    let large = job::ballast_of(128, 0);
    assert_eq!(submit(&mut world, spare, large.clone()), Err(Failure::Unpriced(NodeId(spare))));
    submit(&mut world, spare, job::ballast_of(24, 1)).unwrap();
    submit(&mut world, member, large.clone()).unwrap();
    world.run_for(seconds(1));
    submit(&mut world, spare, large).unwrap();
}

#[test]
fn nodes_that_are_recovering_go_by_the_room_that_the_workers_last_found() {
    let (mut world, spare, member) = with_dear_unread_rows();
    compute_every(&mut world, u64::MAX);
    world.send_epoch(member);
    world.kill(member);
    world.run_for(seconds(8));
    for node in (0..3).filter(|&it| it != member) {
        let refusal = submit(&mut world, node, job::ballast_of(128, 0));
        assert_eq!(refusal, Err(Failure::Unpriced(NodeId(node))));
    }
    submit(&mut world, spare, job::ballast_of(24, 1)).unwrap();
}

#[test]
fn nodes_that_have_all_restarted_take_no_row_until_the_job_can_price_it() {
    let (mut world, _, member) = with_dear_unread_rows();
    compute_every(&mut world, u64::MAX);
    world.send_epoch(member);
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    compute_every(&mut world, u64::MAX);
    world.run_until(|world| world.node(0).serving().is_ok());
    let batch = job::ballast_of(1, 0);
    assert_eq!(submit(&mut world, 0, batch.clone()), Err(Failure::Unpriced(NodeId(0))));
    compute_every(&mut world, 1);
    world.run_for(seconds(10));
    submit(&mut world, 0, batch).unwrap();
}

#[test]
fn the_smallest_budget_decides_for_every_node() {
    let mut world = World::new(5, |config| {
        config.memory_budget = if config.ledger.node == NodeId(3) { 500 * MIB } else { 1000 * MIB };
    });
    grow_to(&mut world, 100);
    assert!((0..5).all(|node| shortage(&world, node).is_some_and(|it| it.node == NodeId(3))));
}

#[test]
fn a_second_replica_is_not_counted_twice_but_one_that_has_lost_nodes_must_fit() {
    let mut world = World::new(8, |config| {
        budget(config);
        config.replicas = 2;
    });
    // A replica carries on with three of its four nodes, one of which then has four workers.
    grow_to(&mut world, 150);
    assert_eq!(shortage(&world, 0), None);
    grow_to(&mut world, 160);
    assert!(shortage(&world, 0).is_some());
}

/// Three nodes with room for a little over 3 MiB of input that has not been computed.
fn small_cluster() -> World {
    let mut world = World::new(3, |config| config.memory_budget = 100 * MIB);
    world.finish_epochs(0, 1);
    world.run_for(seconds(1));
    world
}

pub fn submit(world: &mut World, node: u32, batch: NewBatch) -> Result<(), Failure> {
    world.request(node, |node, now| node.submit(batch, now)).map(drop)
}

#[test]
fn input_counts_before_it_is_computed() {
    let mut world = small_cluster();
    (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
    let taken = (0..100).take_while(|&it| submit(&mut world, 0, job::ballast(it)).is_ok()).count();
    let is_short = matches!(world.node(0).status().backpressure, Some(Backpressure::Memory(_)));
    assert!((2..20).contains(&taken) && is_short, "{taken} batches");
}

#[test]
fn batches_that_fit_only_one_at_a_time_are_not_all_taken_by_different_nodes_at_once() {
    let mut world = small_cluster();
    let batch = |node: u32| job::ballast_of(2048, node.into());
    let answers = world.submit_at_once((0..3).map(|node| (node, batch(node))).collect());
    assert_eq!(answers.iter().flatten().count(), 1, "{answers:?}");
    assert!(answers.iter().all(|it| it.as_ref().err().is_none_or(Failure::is_refusal)));

    // They prove to take nothing, so the others fit in later epochs.
    for node in 0..3 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(2));
        submit(&mut world, node, batch(node)).unwrap();
    }
}

#[test]
fn a_batch_that_could_never_fit_is_told_so_and_one_that_does_not_fit_now_stops_no_other() {
    let mut world = small_cluster();
    let refusal = submit(&mut world, 0, job::ballast_of(4096, 0));
    assert!(matches!(refusal, Err(Failure::TooLarge { .. })), "{refusal:?}");
    for (state, fits) in [(4, 512), (8, 256)] {
        let mut world = small_cluster();
        grow_to(&mut world, state);
        let refusal = submit(&mut world, 0, job::ballast_of(2048, 0));
        let is_short = matches!(refusal, Err(Failure::Backpressure(Backpressure::Memory(_))));
        assert!(is_short, "{refusal:?}");
        submit(&mut world, 0, job::ballast_of(fits, 0)).unwrap();
        assert_eq!(world.node(0).status().backpressure, None);
    }
}

/// Sends a batch for as long as it is told to wait, which must be under 30 s.
fn insist(world: &mut World, kibibytes: u64, sequence: u64) -> Result<(), Failure> {
    for _ in 0..30 {
        match submit(world, 0, job::ballast_of(kibibytes, sequence)) {
            Err(Failure::Backpressure(Backpressure::Memory(_))) => world.run_for(seconds(1)),
            answer => return answer,
        }
    }
    panic!("batch {sequence} is told to wait for ever");
}

fn lone_node() -> World {
    let mut world = World::new(1, |config| config.memory_budget = 256 * MIB);
    world.run_for(seconds(1));
    world
}

#[test]
fn an_empty_cluster_tells_no_batch_to_wait() {
    let mut world = lone_node();
    // What a real process takes to read such a batch.
    world.worker_bytes = MIB;
    world.run_for(seconds(1));
    let refusal = insist(&mut world, 8192, 0);
    let Err(Failure::TooLarge { most, .. }) = refusal else { panic!("{refusal:?}") };
    let answer = insist(&mut world, (most >> 10) - 1, 0);
    assert!(matches!(answer, Ok(()) | Err(Failure::TooLarge { .. })), "{answer:?}");
}

/// One whose process is as large at its start as a real one.
fn tiny_node(tune: fn(&mut Config)) -> World {
    let mut world = World::new(1, tune);
    world.process_bytes = 26 * MIB;
    world.kill(0);
    world.start(0);
    world.run_for(seconds(5));
    world
}

/// A real node of this size took a batch of 1.1 MiB, and peaked at 129 MiB.
#[test]
fn a_tiny_node_keeps_the_room_that_the_process_itself_needs_for_a_close() {
    let mut world = tiny_node(|config| config.memory_budget = 112 * MIB);
    let refusal = insist(&mut world, 1024, 0);
    assert!(matches!(refusal, Err(Failure::TooLarge { .. })), "{refusal:?}");
    insist(&mut world, 256, 0).unwrap();
}

#[test]
fn its_refusals_claim_to_be_over_the_limit_only_if_they_are() {
    let mut world = tiny_node(|config| config.memory_budget = 112 * MIB);
    world.slow_down(0, u64::MAX, 1);
    let refusal = (0..100).find_map(|it| submit(&mut world, 0, job::ballast_of(64, it)).err());
    let Some(Failure::Backpressure(Backpressure::Memory(shortage))) = refusal else {
        panic!("{refusal:?}")
    };
    assert!(shortage.needed < 84 * MIB && !shortage.to_string().contains("75%"), "{shortage}");
    assert!(Shortage { needed: 85 * MIB, ..shortage }.to_string().contains("over 75%"));
}

/// The sizes are about those of `bench` with 240,000 rows, which peaks at under half of the budget.
#[test]
fn a_small_node_takes_all_of_a_load_that_fits() {
    let mut world = lone_node();
    for sequence in 0..4 {
        insist(&mut world, 1024, sequence).unwrap();
        // The ten workers share 30 MiB of buffers, and take 10 MiB for each batch.
        world.worker_bytes = (4 + sequence) * MIB;
        world.run_for(seconds(1));
    }
}

#[test]
fn a_process_that_has_grown_through_empty_epochs_still_takes_the_largest_batch() {
    let mut world = lone_node();
    world.worker_bytes = 5 * MIB;
    world.close_empty_epochs(0, 3);
    world.run_for(seconds(1));
    let refusal = insist(&mut world, 8192, 0);
    let Err(Failure::TooLarge { most, .. }) = refusal else { panic!("{refusal:?}") };
    insist(&mut world, (most >> 10) - 1, 0).unwrap();
}

/// Each batch reserves 88 MiB and takes none, beside a state that needs 120 of the 192 allowed.
#[test]
fn steady_input_goes_on_while_one_batch_at_its_dearest_fits_in_the_budget() {
    let mut world = lone_node();
    grow_to(&mut world, 10);
    for sequence in 0..5 {
        insist(&mut world, 512, sequence).unwrap();
        world.finish_epochs(0, 1);
    }
    world.run_for(seconds(1));
    assert!(submit(&mut world, 0, job::ballast_of(768, 5)).is_err(), "it could pass the budget");
    world.slow_down(0, u64::MAX, 1);
    submit(&mut world, 0, job::ballast_of(512, 5)).unwrap();
    assert!(submit(&mut world, 0, job::ballast_of(64, 6)).is_err(), "it borrows only when idle");
}

/// The same room is borrowed by members whose only work waits for the end of their pause. Each further
/// batch needs the last to be computed, and so needs that end, which no close brings.
#[test]
fn so_does_input_while_only_some_members_offer_a_cut() {
    let mut world = World::running(job::sending_at_starts(), 3, |config| {
        config.memory_budget = 256 * MIB;
        config.failure_timeout = seconds(30);
    });
    grow_to(&mut world, 20);
    let_only_some_offer_a_cut(&mut world);
    insist(&mut world, 1024, 0).unwrap();
    insist(&mut world, 256, 1).unwrap();
}

#[test]
fn and_while_they_wait_for_a_save_that_never_ends() {
    let mut world = World::running(job::hearing_closes(), 3, |config| {
        config.memory_budget = 256 * MIB;
        config.checkpoints.every_epochs = 2;
    });
    grow_to(&mut world, 20);
    begin_a_save_that_never_ends(&mut world);
    let mut waits = Vec::new();
    for sequence in [0, 2] {
        let epoch = world.send_rows(0);
        (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
        world.close(0, epoch);
        world.run_for(seconds(11));
        (0..3).for_each(|node| world.slow_down(node, 1, 1));
        world.run_for(seconds(20));
        let began = world.now;
        insist(&mut world, 1024, sequence).unwrap();
        insist(&mut world, 256, sequence + 1).unwrap();
        waits.push((world.now - began).as_secs());
    }
    assert!(waits[1] <= 2, "one save is waited for only once: {waits:?}");
}

/// Rows that join old rings take four times what any rows take in an empty job.
#[test]
fn rows_that_may_rework_the_state_count_as_the_dearest_until_they_are_computed() {
    let taken_with = |mebibytes| {
        let mut world = small_cluster();
        grow_to(&mut world, mebibytes);
        (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
        (0..100).take_while(|&it| submit(&mut world, 0, job::ballast_of(64, it)).is_ok()).count()
    };
    // Five workers of 4 MiB leave 51 MiB, and each batch may take 5.5 of them.
    let [empty, with_state] = [0, 4].map(taken_with);
    assert!(empty >= 40 && (5..=9).contains(&with_state), "{empty} and {with_state}");
}

#[test]
fn rows_may_also_rework_what_an_epoch_that_has_just_closed_will_make() {
    let mut world = small_cluster();
    (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
    submit(&mut world, 0, job::ballast(0)).unwrap();
    world.close(0, Epoch(1));
    let refusal = submit(&mut world, 0, job::ballast_of(2048, 1));
    assert!(matches!(refusal, Err(Failure::Backpressure(Backpressure::Memory(_)))), "{refusal:?}");
    submit(&mut world, 0, job::ballast_of(128, 1)).unwrap();
}

#[test]
fn closing_an_epoch_does_not_make_its_uncomputed_rows_dearer() {
    let mut world = small_cluster();
    (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
    (0..2).for_each(|it| submit(&mut world, 0, job::ballast(it)).unwrap());
    world.close(0, Epoch(1));
    submit(&mut world, 0, job::ballast_of(16, 2)).unwrap();
}

#[test]
fn input_that_is_computed_after_its_close_is_no_longer_guessed_at() {
    let mut world = World::running(job::hearing_closes(), 3, budget);
    world.run_for(seconds(1));
    (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
    (0..9).for_each(|it| submit(&mut world, it % 3, job::ballast(it.into())).unwrap());
    world.worker_bytes = 16 * MIB;
    world.run_for(seconds(1));
    world.close(0, Epoch(0));
    let needed = |world: &World| world.node(0).status().memory.needed;
    let guess = needed(&world);

    // The other two nodes keep the epoch from completing.
    world.slow_down(0, 1, 1);
    world.run_for(seconds(1));
    assert!(needed(&world) < guess / 3 * 2, "{} after {guess}", needed(&world));
    let measured = needed(&world);
    world.worker_bytes = 20 * MIB;
    world.run_for(seconds(1));
    assert_eq!(needed(&world), measured, "what a close adds has been allowed for");
}

#[test]
fn a_node_without_workers_or_with_a_larger_budget_takes_only_what_the_others_can_finish() {
    let mut world = World::new(12, |config| {
        config.memory_budget = if config.ledger.node == NodeId(3) { 100 * MIB } else { 1000 * MIB };
    });
    grow_to(&mut world, 28);
    assert!(world.node(0).status().nodes.iter().any(|it| it.workers == 0));
    for node in 0..12 {
        assert!(submit(&mut world, node, job::ballast_of(2048, 100)).is_err(), "node {node}");
        submit(&mut world, node, job::ballast_of(1, node.into())).unwrap();
    }
}

/// Only then do they give back the free memory that their forecasts take for state.
#[test]
fn nodes_know_that_they_lack_memory_though_only_one_without_workers_refuses_input() {
    let mut world = World::new(12, |config| config.memory_budget = 100 * MIB);
    let lacking =
        |world: &World| (0..12).filter(|&node| world.node(node).may_lack_memory(MIB)).count();
    grow_to(&mut world, 1);
    assert_eq!(lacking(&world), 0);
    grow_to(&mut world, 28);
    let status = world.node(0).status();
    let spare = status.nodes.iter().find(|it| it.workers == 0).unwrap().node;
    let refusal = submit(&mut world, spare.0, job::ballast_of(1024, 100));
    assert!(matches!(refusal, Err(Failure::Ledger(ledger::Failure::NoRoom))), "{refusal:?}");
    assert_eq!(lacking(&world), 12);
}

/// To give memory back costs a node its huge pages.
#[test]
fn a_load_that_has_only_got_ahead_of_the_workers_is_no_lack_of_memory() {
    let mut world = small_cluster();
    (0..3).for_each(|node| world.slow_down(node, u64::MAX, 1));
    assert!((0..100).any(|it| submit(&mut world, 0, job::ballast(it)).is_err()));
    world.run_for(seconds(1));
    assert!(submit(&mut world, 0, job::ballast(100)).is_err());
    assert!(!world.node(0).may_lack_memory(MIB));
    assert!(matches!(world.node(0).verdict(), Verdict::Wait(Backpressure::Memory(_))));

    (0..3).for_each(|node| world.slow_down(node, 1, 1));
    world.run_until(|world| world.node(0).verdict() == Verdict::Take);
    insist(&mut world, 256, 100).unwrap();
}

#[test]
fn a_state_that_has_been_measured_to_be_too_large_has_input_refused_and_not_held() {
    let mut world = World::new(5, budget);
    grow_to(&mut world, 100);
    assert!(!world.node(0).may_lack_memory(MIB));
    grow_to(&mut world, 150);
    assert!(world.node(0).may_lack_memory(MIB) && world.node(0).verdict() == Verdict::Take);
    grow_to(&mut world, 160);
    assert!(matches!(world.node(0).verdict(), Verdict::Refuse(Backpressure::Memory(_))));
}

#[test]
fn large_nodes_take_input_until_a_majority_would_be_seven_tenths_full() {
    let mut world = World::new(3, |config| config.memory_budget = 16 << 30);
    grow_to(&mut world, 2 * (16 << 10) * 7 / 10 / 10);
    (0..8).for_each(|it| {
        submit(&mut world, 0, job::ballast_of(1024, it))
            .map(|()| world.run_for(seconds(1)))
            .unwrap()
    });
}

/// One of 16 machines grows by 3,250 MiB before `payments` closes at scale 1, and may have to take twice that.
#[test]
fn a_node_of_16_gib_takes_a_load_of_over_7_gib_in_one_epoch() {
    let mut world = World::new(1, |config| config.memory_budget = 16 << 30);
    world.run_for(seconds(1));
    for sequence in 0..16 {
        insist(&mut world, 8192, sequence).unwrap();
        world.worker_bytes += 46 * MIB;
        world.run_for(seconds(1));
    }
    insist(&mut world, 1024, 16).unwrap();
}

#[test]
fn a_restarted_node_believes_those_that_have_computed_the_input() {
    let mut world = World::new(3, |config| {
        config.memory_budget = 300 * MIB;
        config.checkpoints.every_bytes_per_node = 1 << 30;
    });
    world.run_for(seconds(1));
    for sequence in 0..5 {
        insist(&mut world, 1024, sequence).unwrap();
        world.finish_epochs(0, 1);
    }
    assert!(world.node(0).ledger().state().retained_batch_bytes() >= 5 * MIB);
    let leader = world.node(0).status().leader.unwrap().0;
    let restarted = (leader + 1) % 3;
    world.kill(restarted);
    world.start(restarted);
    world.slow_down(restarted, 50, 1);
    let end = world.now + seconds(15);
    world.run_until(|world| {
        assert_eq!(shortage(world, leader), None);
        world.now > end
    });
    assert!(world.members(leader).contains(&restarted));
}

#[test]
fn the_ledgers_records_of_small_batches_are_not_taken_for_state() {
    const BATCHES: u64 = 20_000;
    let mut world = World::new(3, |config| config.memory_budget = 24 * MIB);
    world.finish_epochs(0, 1);
    for first in (0..BATCHES).step_by(1000) {
        let one_row =
            |it| NewBatch { rows: 1, payload: vec![0; 8].into(), ..job::ballast_of(0, it) };
        let answers =
            world.submit_at_once((first..first + 1000).map(|it| (0, one_row(it))).collect());
        assert_eq!(answers.into_iter().find_map(Result::err), None, "after {first}");
        world.process_bytes += 1000 * 750;
        world.finish_epochs(0, 1);
    }
    // A snapshot is being written.
    world.process_bytes += 2 * MIB;
    world.run_for(Duration::from_millis(30));
    assert_eq!(shortage(&world, 0), None);
}

#[test]
fn a_node_that_has_room_for_no_row_says_that_it_needs_more_memory() {
    let mut world = World::new(1, |config| config.memory_budget = 80 * MIB);
    world.process_bytes = 26 * MIB;
    world.kill(0);
    world.start(0);
    world.run_for(seconds(5));
    let refusal = insist(&mut world, 1, 0).unwrap_err();
    assert!(matches!(refusal, Failure::TooLarge { most: 0, .. }), "{refusal:?}");
    assert!(refusal.to_string().contains("--memory"), "{refusal}");
}

#[test]
fn a_producer_that_runs_ahead_waits_and_leaves_the_open_epoch_its_room() {
    let mut world = small_cluster();
    let early = |it| NewBatch { epoch: Some(Epoch(3)), ..job::ballast_of(64, it) };
    let refused = (0..).find(|&it| submit(&mut world, 0, early(it)).is_err()).unwrap();
    assert!(refused > 0);
    world.run_for(seconds(1));
    submit(&mut world, 1, job::ballast_of(3072, 1000)).unwrap();
    let refusal = ledger::Failure::NoRoomAhead { open: Epoch(1) };
    assert_eq!(submit(&mut world, 0, early(refused)), Err(Failure::Ledger(refusal)));
    world.finish_epochs(0, 2);
    world.run_for(seconds(1));
    submit(&mut world, 0, early(refused)).unwrap();
}

#[test]
fn nodes_that_have_all_restarted_refuse_input_before_they_have_restored_anything() {
    let mut world = World::new(3, budget);
    world.finish_epochs(0, 1);
    let epoch = grow_to(&mut world, 160);
    assert_eq!(world.node(0).status().checkpoint.unwrap().epoch, epoch);
    (0..3).for_each(|node| world.kill(node));
    (0..2).for_each(|node| world.start(node));
    world.run_until(|world| {
        let is_ready = world.node(0).ledger().availability() == Availability::Ready;
        assert!(!is_ready || shortage(world, 0).is_some(), "{:#?}", world.node(0).status());
        is_ready && world.members(0).len() == 2
    });
}

/// A member holds what it has fed early, and a batch keeps its whole blob in memory. A loss of every
/// fragment shows how many blobs that is, since just those are stored again.
#[test]
fn small_batches_that_are_fed_early_keep_only_so_many_large_blobs_in_memory() {
    const BLOBS: u64 = 400;
    let mut world = World::running(job::hearing_closes(), 2, |config| {
        config.checkpoints.every_bytes_per_node = 1 << 30;
        config.ledger.max_pending_bytes = 16 << 20;
    });
    world.run_for(seconds(5));
    for pair in 0..BLOBS {
        let small = NewBatch { epoch: Some(Epoch(1)), ..job::ballast_of(1, 2 * pair) };
        let answers =
            world.submit_at_once(vec![(0, small), (0, job::ballast_of(256, 2 * pair + 1))]);
        assert!(answers.iter().all(Result::is_ok));
    }
    assert_eq!(world.node(0).ledger().state().copies_in_use().count() as u64, BLOBS);
    world.slow_down(1, u64::MAX, 1);
    world.close_empty_epochs(0, 2);
    world.run_for(seconds(1));
    (0..2).for_each(|node| world.delete_fragments(node));
    world.run_for(seconds(60));
    // It reads 256 batches ahead, 64 blobs make 16 MiB, and the cache has room for 16.
    let held = BLOBS - world.node(0).status().unreadable_blobs as u64;
    assert!((256 + 60..=256 + 64 + 16).contains(&held), "{held} blobs are held");
}

/// Nor does what is read ahead, which here would be more than the node's whole budget.
#[test]
fn small_batches_that_are_read_ahead_keep_only_so_many_large_blobs_in_memory() {
    const BLOBS: u64 = 200;
    let mut world = World::running(job::hearing_closes(), 2, |config| {
        config.checkpoints.every_bytes_per_node = 1 << 30;
        config.ledger.max_pending_bytes = 16 << 20;
        config.memory_budget = 256 << 20;
    });
    world.run_for(seconds(5));
    for pair in 0..BLOBS {
        let small = NewBatch { epoch: Some(Epoch(1)), ..job::ballast_of(1, 2 * pair) };
        let answers =
            world.submit_at_once(vec![(0, small), (0, job::ballast_of(1536, 2 * pair + 1))]);
        assert!(answers.iter().all(Result::is_ok), "{pair}: {answers:?}");
        world.run_for(Duration::from_millis(100));
    }
    assert_eq!(world.node(0).ledger().state().copies_in_use().count() as u64, BLOBS);
    world.slow_down(1, u64::MAX, 1);
    world.close_empty_epochs(0, 2);
    world.run_for(seconds(1));
    (0..2).for_each(|node| world.delete_fragments(node));
    // The losses are listed 8 MiB at a time.
    world.run_for(seconds(180));
    // It reads 64 MiB ahead and holds 16, each with one more blob, and the cache has room for 4.
    let held = (BLOBS - world.node(0).status().unreadable_blobs as u64) * 3 / 2;
    assert!((64..=64 + 16 + 3 + 4).contains(&held), "{held} MiB are held");
}

/// The growth stands for undo logs, which a close would not multiply, and a checkpoint would free.
#[test]
#[should_panic(expected = "refused until the close")]
fn known_bug_growth_that_a_close_would_not_multiply_can_refuse_the_rest_of_its_epoch() {
    let mut world = World::new(1, budget);
    grow_to(&mut world, 20);
    (0..4).for_each(|sequence| insist(&mut world, 1024, sequence).unwrap());
    world.worker_bytes = 40 * MIB;
    world.run_for(seconds(60));
    assert_eq!(shortage(&world, 0), None, "input is refused until the close");
}
