//! However long faults last, a recovery has only so much to do.

mod limit;
mod pacing;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_cluster::ledger::{After, Part, Vote};
use tidewater_cluster::{Backpressure, Config, Failure, NewBatch};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

fn on_a_timer(config: &mut Config) {
    config.ledger.epoch_every = Some(Duration::from_millis(100));
}

fn open(world: &World) -> u64 {
    world.node(0).ledger().state().open_epoch().0
}

fn backlog(world: &World) -> u64 {
    open(world) - world.node(0).ledger().state().unannounced().0
}

fn has_announced(world: &World, epoch: Epoch) -> bool {
    world.node(0).ledger().state().unannounced() > epoch
}

fn stall(world: &mut World, is_stalled: bool) {
    (0..3).for_each(|node| world.slow_down(node, if is_stalled { u64::MAX } else { 1 }, 1));
}

#[test]
fn timer_epochs_do_not_pile_up_during_a_stall_whoever_leads() {
    let mut world = World::running(job::hearing_closes(), 3, on_a_timer);
    world.run_for(seconds(2));
    for _ in 0..4 {
        stall(&mut world, true);
        world.run_for(seconds(15));
        assert_eq!(backlog(&world), 21);
        let leader = world.leader(0);
        world.kill(leader);
        world.start(leader);
    }
    stall(&mut world, false);
    world.run_until(|world| world.node(0).serving().is_ok() && backlog(world) == 0);
    world.run_for(seconds(10));
    let before = open(&world);
    world.run_for(seconds(5));
    assert_eq!(open(&world) - before, 50, "the timer keeps its period again");
}

#[test]
fn a_timer_that_waits_holds_back_neither_acknowledged_input_nor_a_request_to_close() {
    let mut world = World::running(job::hearing_closes(), 3, on_a_timer);
    stall(&mut world, true);
    world.run_until(|world| backlog(world) == 15);
    let epoch = Epoch(open(&world) + 15);
    let batch = NewBatch { epoch: Some(epoch), ..job::ballast_of(1, 0) };
    world.request(0, |node, now| node.submit(batch, now)).unwrap();
    world.run_for(seconds(10));
    assert_eq!(open(&world), epoch.0 + 1);
    world.close(0, epoch.next());
    assert_eq!(open(&world), epoch.0 + 2);
}

fn with_chores(tune: fn(&mut Config)) -> World {
    World::running(job::doing_chores(), 3, tune)
}

fn each_second(config: &mut Config) {
    config.ledger.epoch_every = Some(seconds(1));
}

/// The chores that a failure would repeat.
fn unsaved(world: &World) -> u64 {
    world.node(0).status().retained_batch_bytes / job::chore(0).payload.len() as u64
}

/// The chores that two nodes of three repeat in 25 s, and the few that are taken as that is reached.
const MOST_UNSAVED: u64 = 54;

/// The same for members that a bare majority could replace in full.
const MOST_ON_A_MAJORITY: u64 = MOST_UNSAVED * 3 / 2;

/// Offers node 0 a chore at a steady rate, whatever became of the last.
#[derive(Default)]
struct Producer {
    offered: u64,
    refused: u64,
    /// The refusals since the last chore that was taken, and the most that there have been.
    refused_in_a_row: u64,
    most_in_a_row: u64,
}

impl Producer {
    /// Two a second, until `is_done` or for so many seconds. Returns whether it is done.
    fn run(&mut self, world: &mut World, limit: u64, is_done: impl Fn(&World) -> bool) -> bool {
        for _ in 0..2 * limit {
            self.offered += 1;
            let is_refused = world.node(0).admission().is_err();
            self.refused += u64::from(is_refused);
            self.refused_in_a_row = if is_refused { self.refused_in_a_row + 1 } else { 0 };
            self.most_in_a_row = self.most_in_a_row.max(self.refused_in_a_row);
            world.act(0, |node, now| node.submit(job::chore(self.offered), now));
            let end = world.now + seconds(1) / 2;
            world.run_until(|world| world.now >= end || is_done(world));
            if world.now < end {
                return true;
            }
        }
        false
    }

    #[track_caller]
    fn expect_no_wait_of_5_s(&self) {
        assert!(self.most_in_a_row < 2 * 5, "refused {} times in a row", self.most_in_a_row);
    }

    #[track_caller]
    fn expect_no_refusal(&mut self, world: &mut World, seconds: u64) {
        let before = self.refused;
        self.run(world, seconds, |_| false);
        assert_eq!(self.refused, before, "input is refused");
    }
}

/// Restarts a node during each of so many checkpoints. Returns what was unsaved at each, in chores
/// and in epochs.
fn fail_while_saving(world: &mut World, producer: &mut Producer, faults: u32) -> Vec<(u64, u64)> {
    let fail = |fault| {
        world.hang_saves(0, true);
        assert!(producer.run(world, 30, |world| world.has_hung_save(0)));
        let members = world.members(0);
        let node = members[(1 + fault as usize % 2).min(members.len() - 1)];
        world.kill(node);
        world.start(node);
        (unsaved(world), open(world))
    };
    (0..faults).map(fail).collect()
}

#[test]
fn faults_that_land_in_every_checkpoint_stop_making_recoveries_longer() {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    fail_while_saving(&mut world, &mut producer, 8);
    producer.expect_no_wait_of_5_s();
    let history = fail_while_saving(&mut world, &mut producer, 8);
    assert!(world.node(0).status().checkpoint.is_none(), "every checkpoint was lost");
    assert!(history[7].0 <= MOST_ON_A_MAJORITY && history[7] == history[5], "{history:?}");

    // One more fails for good, so that the last recovery also has a loss to notice.
    let epoch = Epoch(open(&world) - 1);
    let has_replayed = |world: &World| has_announced(world, epoch) && world.has_hung_save(0);
    assert!(producer.run(&mut world, 30, has_replayed), "the recovery is late");
    world.kill_process(*world.members(0).last().unwrap());
    world.hang_saves(0, false);
    let epoch = Epoch(open(&world));
    world.close(0, epoch);
    assert!(
        producer.run(&mut world, 30, |world| has_announced(world, epoch)),
        "the recovery is late"
    );
    assert!(producer.run(&mut world, 5, |world| world.node(0).status().checkpoint.is_some()));
    assert!(unsaved(&world) <= 4);
    producer.run(&mut world, 1, |_| false);
    assert_eq!(world.node(0).admission(), Ok(()));
}

#[test]
fn a_slow_replay_and_a_slow_save_do_not_add_up_to_30_s_without_a_new_epoch() {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    fail_while_saving(&mut world, &mut producer, 5);
    let (failed_at, epoch) = (world.now, Epoch(open(&world)));
    stall(&mut world, true);
    world.run_for(seconds(8));
    stall(&mut world, false);
    producer.run(&mut world, 30, |world| has_announced(world, epoch));
    assert!(
        world.now < failed_at + seconds(30),
        "the recovery is late: {:?}",
        world.now - failed_at
    );
    let before = unsaved(&world);
    assert!(producer.run(&mut world, 30, |world| unsaved(world) > before));
    let first_with_input = Epoch(open(&world));
    producer.run(&mut world, 30, |world| has_announced(world, first_with_input));
    assert!(world.now < failed_at + seconds(30), "new input is late: {:?}", world.now - failed_at);

    // The save still hangs, so input may wait again, until that member has lost its workers.
    producer.most_in_a_row = 0;
    assert!(producer.run(&mut world, 60, |world| unsaved(world) < 10));
    assert!(producer.most_in_a_row < 2 * 30, "refused {} times in a row", producer.most_in_a_row);
    producer.run(&mut world, 1, |_| false);
    producer.expect_no_refusal(&mut world, 20);
}

/// The replay is then near its limit, and the save after it hangs.
fn replay_after_sixteen_faults() -> (World, Producer, Duration) {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    fail_while_saving(&mut world, &mut producer, 16);
    let (failed_at, epoch) = (world.now, Epoch(open(&world)));
    world.close(0, epoch);
    stall(&mut world, true);
    world.run_for(seconds(3));
    stall(&mut world, false);
    producer.run(&mut world, 30, |world| has_announced(world, epoch));
    let took = world.now - failed_at;
    assert!(took < seconds(30), "the recovery is late: {took:?}");
    (world, producer, failed_at)
}

#[test]
fn after_sixteen_faults_a_slow_replay_still_ends_in_time() {
    replay_after_sixteen_faults();
}

#[test]
#[should_panic(expected = "new input is late")]
fn known_bug_after_sixteen_faults_new_input_waits_for_a_save_that_hangs() {
    let (mut world, mut producer, failed_at) = replay_after_sixteen_faults();
    let before = unsaved(&world);
    producer.run(&mut world, 30, |world| unsaved(world) > before);
    let first_with_input = Epoch(open(&world));
    producer.run(&mut world, 30, |world| has_announced(world, first_with_input));
    assert!(world.now < failed_at + seconds(30), "new input is late: {:?}", world.now - failed_at);
}

fn with_slow_saves(config: &mut Config) {
    config.checkpoints.bytes_per_second = 1;
    config.checkpoints.chunk_bytes = 64 << 10;
    config.checkpoints.every_bytes_per_node = 1 << 20;
}

/// With a state that takes its whole 20 s to save, unless it is hurried.
fn with_cargo(tune: fn(&mut Config)) -> World {
    let mut world = with_chores(tune);
    let offers = (0..24).map(|sequence| (0, job::cargo(sequence))).collect();
    assert!(world.submit_at_once(offers).iter().all(Result::is_ok));
    world
}

fn send_until_taken(world: &mut World, batch: NewBatch) {
    while let Err(why) = world.request(0, |node, now| node.submit(batch.clone(), now)) {
        assert_eq!(why, Failure::Backpressure(Backpressure::Unsaved));
        world.run_until(|world| world.node(0).admission().is_ok());
    }
}

/// Sends each epoch's `chores` as fast as they are taken, and closes it.
fn load(world: &mut World, epochs: u64, chores: u64) {
    for _ in 0..epochs {
        for sequence in (open(world) * 100..).take(chores as usize) {
            send_until_taken(world, job::chore(sequence));
        }
        world.send_epoch(0);
    }
}

fn load_and_wait(world: &mut World, chores: u64) {
    load(world, 1, chores);
    world.run_until(|world| backlog(world) == 0);
}

/// However long the cluster rests, a failure is to repeat little more than 10 s of work.
#[track_caller]
fn expect_little_unsaved(world: &mut World) {
    world.run_for(seconds(120));
    let saved = world.node(0).status().checkpoint.map(|it| it.epoch);
    assert!(unsaved(world) <= 36, "{} chores are unsaved, after {saved:?}", unsaved(world));
    world.kill(2);
    world.finish_epochs(0, 1);
}

#[test]
fn a_load_in_several_epochs_is_not_left_unsaved() {
    for (epochs, chores) in [(18, 12), (9, 20), (4, 45)] {
        let mut world = with_chores(with_slow_saves);
        load_and_wait(&mut world, chores);
        load(&mut world, epochs, chores);
        expect_little_unsaved(&mut world);
    }
}

#[test]
fn nor_is_one_whose_epochs_each_wait_for_the_last() {
    for epochs in 4..8 {
        let mut world = with_cargo(with_slow_saves);
        world.finish_epochs(0, 1);
        (0..epochs).for_each(|_| load_and_wait(&mut world, 12));
        expect_little_unsaved(&mut world);
    }
}

#[test]
fn nor_can_a_load_be_sent_ahead_and_closed_all_at_once() {
    let mut world = with_chores(with_slow_saves);
    load_and_wait(&mut world, 12);
    let mut is_taken = |sequence: u64| {
        let batch = NewBatch { epoch: Some(Epoch(1 + sequence / 12)), ..job::chore(sequence) };
        world.request(0, |node, now| node.submit(batch, now)).is_ok()
    };
    let taken = (12..200).take_while(|&sequence| is_taken(sequence)).count();
    assert!((12..=36).contains(&taken), "{taken}");
}

#[test]
fn a_load_that_is_far_slower_than_earlier_input_is_not_left_unsaved() {
    let mut world = with_cargo(with_slow_saves);
    world.finish_epochs(0, 1);
    load(&mut world, 5, 45);
    expect_little_unsaved(&mut world);
}

/// Had one epoch been timed first, most of the load would be refused.
#[test]
fn a_load_that_is_all_sent_ahead_of_the_first_close_is_not_left_unsaved() {
    let mut world = with_chores(with_slow_saves);
    let mut is_taken = |sequence: u64| {
        let batch = NewBatch { epoch: Some(Epoch(sequence / 12)), ..job::chore(sequence) };
        world.request(0, |node, now| node.submit(batch, now)).is_ok()
    };
    let taken = (0..120).take_while(|&sequence| is_taken(sequence)).count();
    let epochs = Vec::from_iter((0..taken.div_ceil(12)).map(|_| world.send_rows(0)));
    epochs.into_iter().for_each(|epoch| world.close(0, epoch));
    expect_little_unsaved(&mut world);
}

/// A node has up to four workers, with one chunk each. So a save takes four times `chunk_takes`.
fn load_while_each_chunk_takes(chunk_takes: Duration) -> World {
    let mut world = with_chores(with_slow_saves);
    (0..3).for_each(|node| world.slow_saves(node, chunk_takes));
    load_and_wait(&mut world, 12);
    load(&mut world, 9, 12);
    world
}

#[test]
fn workers_that_are_behind_do_not_rest_while_they_save() {
    let mut world = with_chores(with_slow_saves);
    (0..3).for_each(|node| world.slow_saves(node, seconds(1)));
    load_and_wait(&mut world, 3);
    let began = world.now;
    load(&mut world, 50, 3);
    world.run_until(|world| backlog(world) == 0);
    assert!(world.now - began < seconds(54), "50 s of work took {:?}", world.now - began);
    world.kill(2);
    world.finish_epochs(0, 1);
}

/// Two nodes of three repeat 16 s of work in time.
#[test]
fn a_cluster_that_is_merely_behind_takes_input_up_to_the_limit() {
    let mut world = with_chores(with_slow_saves);
    (0..3).for_each(|node| world.slow_saves(node, seconds(15)));
    load_and_wait(&mut world, 3);
    while world.node(0).ledger().state().checkpoints().closed_cut().is_none() {
        load_and_wait(&mut world, 3);
    }
    let began = world.now;
    while unsaved(&world) < 36 {
        load(&mut world, 1, 3);
    }
    assert!(world.now < began + seconds(3), "input waited for {:?}", world.now - began);
    assert_eq!(world.node(0).admission(), Ok(()));
    for sequence in (1 << 20..).take(9) {
        let before = world.now;
        send_until_taken(&mut world, job::chore(sequence));
        assert!(world.now < before + seconds(5), "input waited for {:?}", world.now - before);
    }
    assert_eq!(unsaved(&world), 45);
    let mut peak = 45;
    for sequence in (2 << 20..).take(10) {
        _ = world.request(0, |node, now| node.submit(job::chore(sequence), now));
        world.run_for(seconds(2));
        peak = peak.max(unsaved(&world));
    }
    assert!((48..=MOST_UNSAVED).contains(&peak), "{peak} chores were unsaved");
}

#[test]
fn a_load_waits_for_saves_that_take_8_s() {
    expect_little_unsaved(&mut load_while_each_chunk_takes(seconds(2)));
}

#[test]
fn a_load_is_not_left_unsaved_if_a_save_takes_over_15_s() {
    expect_little_unsaved(&mut load_while_each_chunk_takes(seconds(6)));
}

#[test]
fn input_that_goes_on_during_a_slow_save_does_not_wait_over_30_s_for_the_next() {
    for chunk_takes in [4000, 4500, 5000, 6000].map(Duration::from_millis) {
        load(&mut load_while_each_chunk_takes(chunk_takes), 12, 12);
    }
}

#[test]
fn a_bare_majority_on_a_grid_does_not_idle_for_a_save_that_cannot_end_in_time() {
    let mut world = World::running(job::doing_chores(), 11, |config| {
        with_slow_saves(config);
        config.ledger.mesh_up_to = 0;
    });
    load_and_wait(&mut world, 12);
    (6..11).for_each(|node| world.kill_process(node));
    world.run_for(seconds(15));
    (0..6).for_each(|node| world.slow_saves(node, seconds(60)));
    let began = world.now;
    load(&mut world, 4, 12);
    world.run_until(|world| world.node(0).admission().is_ok());
    assert!(world.now < began + seconds(15), "input has waited for the save");
    assert!(backlog(&world) > 0, "input goes on before the workers run out");
}

/// Five epochs of 4 s each have just closed, and all but the first did so during its checkpoint.
fn with_an_unsaved_load(nodes: u32, tune: fn(&mut Config)) -> World {
    let mut world = World::running(job::doing_chores(), nodes, tune);
    for sequence in 0..60 {
        let batch = NewBatch { epoch: Some(Epoch(sequence / 12)), ..job::chore(sequence) };
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    let epochs = Vec::from_iter((0..5).map(|_| world.send_rows(0)));
    epochs.into_iter().for_each(|epoch| world.close(0, epoch));
    world
}

#[test]
fn a_node_is_not_ready_until_it_has_computed_again_what_was_announced() {
    let mut world = World::running(job::doing_chores(), 1, |_| {});
    world.finish_epochs(0, 3);
    assert!(world.node(0).status().checkpoint.is_none());
    world.kill(0);
    world.start(0);
    world.slow_down(0, u64::MAX, 1);
    world.run_for(seconds(10));
    assert!(world.node(0).serving().is_ok() && world.node(0).ready(world.now).is_err());
    world.slow_down(0, 1, 1);
    world.run_for(seconds(1));
    assert_eq!(world.node(0).ready(world.now), Ok(()));
}

fn is_saving_the_load(world: &World) -> bool {
    world.node(0).status().checkpointing == Some(Epoch(4))
}

#[test]
fn a_quiet_cluster_saves_its_last_closed_epoch_with_no_replay_and_no_close() {
    let mut world = with_an_unsaved_load(3, with_slow_saves);
    let generation = |world: &World| world.node(0).status().generations[0].generation;
    let before = generation(&world);
    world.run_until(is_saving_the_load);
    world.run_until(|world| unsaved(world) == 0);
    assert_eq!((generation(&world), open(&world)), (before, 5));
    world.kill(2);
    world.finish_epochs(0, 2);
    assert_eq!(world.node(0).status().generations[0].first_epoch, Epoch(5));
}

#[test]
fn so_does_one_with_two_replicas_whose_leader_fails_before_the_cut() {
    let mut world = with_an_unsaved_load(5, |config| config.replicas = 2);
    // The replicas share one processor, so they take twice as long.
    world.run_for(seconds(20));
    world.run_until(|world| backlog(world) == 0);
    let leader = world.leader(0);
    world.kill(leader);
    world.start(leader);
    expect_little_unsaved(&mut world);
}

#[test]
fn an_epoch_that_comes_just_before_or_after_such_a_cut_is_not_in_it() {
    let mut world = with_an_unsaved_load(3, with_slow_saves);
    world.run_until(is_saving_the_load);
    let planned_at = world.now;
    for early in [0, 2, 10, 50, 200].map(Duration::from_millis) {
        let mut world = with_an_unsaved_load(3, with_slow_saves);
        world.run_until(|world| world.now + early >= planned_at);
        world.finish_epochs(0, 1);
        world.run_until(|world| unsaved(world) == 0);
        world.kill(2);
        world.finish_epochs(0, 1);
    }
}

#[test]
fn nor_is_one_whose_start_has_failed_and_is_being_tried_again() {
    let mut world = World::running(job::counting_starts(Epoch(2)), 3, |_| {});
    world.finish_epochs(0, 1);
    world.send_epoch(0);
    world.run_until(|world| world.node(0).ledger().state().builds().failure.is_some());
    // The second try is so slow that its replay is worth saving.
    stall(&mut world, true);
    world.run_for(seconds(13));
    stall(&mut world, false);
    world.run_until(|world| world.node(0).status().checkpoint.is_some_and(|it| it.epoch.0 == 1));
    world.kill(2);
    world.finish_epochs(0, 1);
}

/// Two of three members wait 11 s for an epoch that takes the third no time, so it alone begins the next.
pub fn let_only_some_offer_a_cut(world: &mut World) {
    let late = (1..3).find(|&node| node != world.leader(0)).unwrap();
    let epoch = world.send_rows(0);
    world.pause(late, true);
    world.close(0, epoch);
    world.run_for(seconds(11));
    world.pause(late, false);
    world.run_for(seconds(10));
}

#[test]
fn input_is_taken_when_only_some_members_offer_a_cut() {
    let mut world = World::running(job::sending_at_starts(), 3, |config| {
        config.max_backlog_bytes = 64 << 10;
        config.failure_timeout = seconds(30);
    });
    world.finish_epochs(0, 1);
    let_only_some_offer_a_cut(&mut world);
    assert_eq!((world.generations.len(), backlog(&world)), (1, 0));
    world.finish_epochs(0, 1);
}

pub fn begin_a_save_that_never_ends(world: &mut World) {
    world.hang_saves(0, true);
    while !world.has_hung_save(0) {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
}

#[test]
fn and_when_only_some_wait_for_a_save_that_never_ends() {
    let mut world = World::running(job::keeping_cargo(), 3, |config| {
        config.max_backlog_bytes = 64 << 10;
        config.failure_timeout = seconds(30);
        config.checkpoints.every_epochs = 2;
    });
    begin_a_save_that_never_ends(&mut world);
    let_only_some_offer_a_cut(&mut world);
    for sequence in 0..12 {
        world.run_until(|world| (0..3).all(|node| world.node(node).admission().is_ok()));
        _ = world.request(sequence % 3, |node, now| node.submit(job::cargo(sequence.into()), now));
        world.run_for(seconds(1));
    }
    world.finish_epochs(0, 1);
}

#[test]
fn a_load_is_not_left_unsaved_if_the_next_epoch_is_begun_and_left_open() {
    let mut world = with_an_unsaved_load(3, with_slow_saves);
    world.request(0, |node, now| node.submit(job::ballast_of(1, 1000), now)).unwrap();
    expect_little_unsaved(&mut world);
}

#[test]
fn nor_if_it_is_begun_just_as_the_load_is_announced() {
    let mut world = with_chores(with_slow_saves);
    for sequence in 0..60 {
        let batch = NewBatch { epoch: Some(Epoch(sequence / 12)), ..job::chore(sequence) };
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    for epoch in Vec::from_iter((0..5).map(|_| world.send_rows(0))) {
        world.close(0, epoch);
        world.run_for(Duration::from_millis(400));
    }
    world.run_until(|world| backlog(world) == 0);
    world.send_rows(0);
    world.run_for(seconds(10));
    assert_eq!((unsaved(&world), world.generations.len()), (0, 1));
}

#[test]
fn nor_if_it_is_begun_during_a_save_that_takes_over_15_s() {
    let mut world = load_while_each_chunk_takes(seconds(6));
    world.send_rows(0);
    world.run_for(seconds(120));
    assert!(unsaved(&world) <= 36, "{} chores are unsaved", unsaved(&world));
}

/// The load is computed long before its first epoch is saved, so the batch waits for that save too.
#[test]
fn nor_if_that_save_ends_long_after_the_load_has_been_computed() {
    let mut world = with_an_unsaved_load(3, with_slow_saves);
    (0..3).for_each(|node| world.slow_saves(node, seconds(12)));
    world.send_rows(0);
    world.run_for(seconds(130));
    assert_eq!(unsaved(&world), 0);
}

/// The same load, and then an epoch that has all its keys, but is left open.
fn with_a_begun_epoch(tune: fn(&mut Config)) -> World {
    let mut world = with_an_unsaved_load(3, tune);
    world.send_rows(0);
    world
}

#[test]
fn the_cut_before_a_begun_epoch_holds_none_of_it() {
    let mut world = with_a_begun_epoch(with_slow_saves);
    world.run_until(is_saving_the_load);
    world.run_until(|world| unsaved(world) == 0);
    assert_eq!(world.generations.len(), 1);
    world.kill(2);
    world.close(0, Epoch(5));
    world.finish_epochs(0, 1);
    assert_eq!(world.node(0).status().generations[0].first_epoch, Epoch(5));
}

/// Also returns the member that heard of the cut too late.
fn with_a_cut_given_up() -> (World, u32) {
    let tune = |config: &mut Config| config.failure_timeout = seconds(30);
    let mut world = with_a_begun_epoch(tune);
    world.run_until(is_saving_the_load);
    let planned_at = world.now;

    let mut world = with_a_begun_epoch(tune);
    world.run_until(|world| world.now + Duration::from_millis(20) >= planned_at);
    let deaf = (1..3).find(|&node| node != world.leader(0)).unwrap();
    world.cuts.extend((0..3).map(|node| (node, deaf)));
    world.run_for(seconds(8));
    assert!(is_saving_the_load(&world));
    world.cuts.clear();
    world.run_until(|world| !is_saving_the_load(world));
    assert!(unsaved(&world) > 0 && world.generations.len() == 1);
    (world, deaf)
}

#[test]
fn a_cut_that_a_member_hears_of_after_its_offer_has_lapsed_is_given_up() {
    let (mut world, deaf) = with_a_cut_given_up();
    world.close(0, Epoch(5));
    world.finish_epochs(0, 1);
    world.run_until(|world| unsaved(world) == 0);
    world.kill(deaf);
    world.run_for(seconds(30));
    world.finish_epochs(0, 1);
}

#[test]
fn a_load_is_saved_in_the_end_though_the_pause_has_lapsed_and_no_close_comes() {
    let (mut world, _) = with_a_cut_given_up();
    world.run_for(seconds(120));
    assert_eq!((unsaved(&world), world.generations.len()), (0, 2));
    expect_a_recovery_within(&mut world, seconds(15));
    world.finish_epochs(0, 1);
}

#[test]
fn a_failure_does_not_repeat_a_load_that_has_rested_for_most_of_a_minute() {
    let (mut world, _) = with_a_cut_given_up();
    world.run_for(seconds(50));
    expect_a_recovery_within(&mut world, seconds(30));
}

/// See `journal/bugs/stranded-load-makes-a-recovery-late.md`.
#[test]
#[should_panic(expected = "the recovery is late")]
fn known_bug_a_failure_repeats_a_load_whose_cut_has_just_been_given_up() {
    let (mut world, _) = with_a_cut_given_up();
    expect_a_recovery_within(&mut world, seconds(30));
}

fn expect_a_recovery_within(world: &mut World, limit: Duration) {
    let deadline = world.now + limit;
    world.kill(2);
    world.close(0, Epoch(5));
    world.run_until(|world| has_announced(world, Epoch(5)) || world.now >= deadline);
    assert!(has_announced(world, Epoch(5)), "the recovery is late");
}

/// Were another offer made, it could lapse as well, and so could every one after it.
#[test]
fn no_further_offer_then_takes_the_place_of_the_cut_that_a_close_brings() {
    let (mut world, _) = with_a_cut_given_up();
    world.close(0, Epoch(5));
    world.send_rows(0);
    let cut = |world: &World| world.node(0).status().checkpointing;
    world.run_until(|world| cut(world).is_some());
    for _ in 0..100 {
        assert_eq!(cut(&world), Some(Epoch(6)));
        world.run_for(seconds(1) / 10);
    }
    world.close(0, Epoch(6));
    world.run_until(|world| unsaved(world) == 0);
}

#[test]
fn steady_input_is_never_refused_if_a_hurried_save_is_quick_enough() {
    let mut world = with_cargo(|config| {
        each_second(config);
        with_slow_saves(config);
        // Only full saves are slow enough.
        config.checkpoints.changes_one_in = u64::MAX;
    });
    let mut producer = Producer::default();
    let saved = |world: &World| world.node(0).status().checkpoint.map(|it| it.epoch);
    for _ in 0..8 {
        let before = saved(&world);
        producer.run(&mut world, 60, |world| saved(world) > before || unsaved(world) > 33);
        assert!(saved(&world) > before, "{} chores are unsaved", unsaved(&world));
    }
    assert!(!producer.run(&mut world, 60, |world| unsaved(world) > 33));
    assert_eq!(producer.refused, 0);
}

#[test]
fn nor_is_it_with_the_default_share_of_images() {
    let mut world = with_cargo(|config| {
        each_second(config);
        with_slow_saves(config);
    });
    let mut producer = Producer::default();
    producer.run(&mut world, 360, |_| false);
    assert_eq!(producer.refused, 0);
}

#[test]
fn nor_is_it_if_each_epoch_takes_longer_than_a_replay_should() {
    let mut world = with_chores(|config| config.ledger.epoch_every = Some(seconds(25)));
    let mut producer = Producer::default();
    producer.run(&mut world, 130, |_| false);
    assert_eq!((producer.refused, open(&world)), (0, 5));
}

#[test]
fn nor_if_the_links_are_so_long_that_epochs_overlap() {
    let mut world = with_cargo(|config| {
        on_a_timer(config);
        with_slow_saves(config);
    });
    world.run_for(seconds(30));
    (0..3).for_each(|node| world.slow_down(node, 1, 30));
    for sequence in 0..600 {
        assert_eq!(world.node(0).admission(), Ok(()), "with a backlog of {}", backlog(&world));
        world.act(0, |node, now| node.submit(job::ballast_of(10, sequence), now));
        world.run_for(seconds(1) / 10);
    }
    assert!((2..10).contains(&backlog(&world)));
}

#[test]
fn steady_input_is_computed_before_its_close_however_long_a_save_takes() {
    let arrived = Arc::<AtomicUsize>::default();
    let mut world = World::running(job::doing_chores_and_counting(arrived.clone()), 3, each_second);
    (0..3).for_each(|node| world.slow_saves(node, seconds(15)));
    let (mut most_unsaved, mut sequence, mut refused, mut computed) = (0, 0, 0, 0);
    while sequence < 80 {
        let epoch = open(&world) + 1;
        world.run_until(|world| open(world) == epoch);
        if world.node(0).admission() == Err(Backpressure::Unsaved) {
            assert!(unsaved(&world) / 2 >= 36, "input waits with under 12 s unsaved");
            refused += 1;
            // The first save frees little, so input may wait for the rest of it and for the next.
            assert!(refused <= 2 * 60 - 45, "input has not resumed after two saves");
            continue;
        }
        sequence += 1;
        let counted = NewBatch { input: "counted".into(), ..job::chore(sequence) };
        let rows = counted.rows as usize;
        let is_taken =
            world.submit_at_once(vec![(0, job::chore(sequence)), (0, counted)])[1].is_ok();
        world.run_for(seconds(3) / 4);
        assert!(is_taken || unsaved(&world) / 2 >= 36, "a batch waits with under 12 s unsaved");
        let rows = if is_taken { rows } else { 0 };
        computed += u64::from(is_taken);
        assert_eq!((arrived.swap(0, Ordering::Relaxed), open(&world)), (rows, epoch));
        most_unsaved = most_unsaved.max(epoch - world.node(0).ledger().state().first_epoch().0);
    }
    assert!(computed >= 56, "only {computed} batches were taken");
    assert!(most_unsaved >= 45, "the epochs that are unsaved must have taken well over 10 s");
    assert!(world.node(0).status().checkpoint.is_some());
}

#[test]
fn so_it_is_if_the_closes_come_unevenly() {
    let arrived = Arc::<AtomicUsize>::default();
    let mut world = World::running(job::doing_chores_and_counting(arrived.clone()), 3, |_| {});
    (0..3).for_each(|node| world.slow_saves(node, seconds(15)));
    for (sequence, millis) in (0..50).zip([750, 2000, 1200].into_iter().cycle()) {
        let counted = NewBatch { input: "counted".into(), ..job::chore(sequence) };
        let rows = counted.rows as usize;
        let epoch = world.send_rows(0);
        for batch in [job::chore(sequence), counted] {
            let (before, is_early) = (world.now, world.node(0).status().percent_unsaved < 50);
            send_until_taken(&mut world, batch);
            let most = if is_early { seconds(1) / 10 } else { seconds(5) };
            assert!(world.now < before + most, "input waited in epoch {epoch}");
        }
        world.run_for(Duration::from_millis(millis));
        assert_eq!(arrived.swap(0, Ordering::Relaxed), rows, "in epoch {epoch}");
        world.close(0, epoch);
    }
}

#[test]
fn the_checkpoint_that_input_waits_for_holds_back_no_close_and_needs_no_vote() {
    let mut world = with_a_begun_epoch(|_| {});
    world.hang_saves(0, true);
    world.run_until(|world| backlog(world) == 0);
    world.kill(2);
    world.run_until(|world| !world.members(0).contains(&2));
    world.hang_saves(0, false);
    let epoch = Epoch(open(&world));
    world.close(0, epoch);
    let vote = Vote::After(After::new("chores", "chores", 1));
    let part = Part { index: 0, of: 1, vote };
    world.request(0, |node, now| node.close(epoch.next(), Some(part), now)).unwrap();
    assert_eq!(world.node(0).admission(), Err(Backpressure::Unsaved));
    assert_eq!(open(&world), epoch.0 + 1);

    world.run_until(|world| world.node(0).admission().is_ok());
    assert_eq!(unsaved(&world), 0);
}

#[test]
fn a_member_that_never_saves_loses_its_workers_and_input_goes_on() {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    fail_while_saving(&mut world, &mut producer, 5);
    assert!(producer.run(&mut world, 45, |world| world.node(0).status().has_too_much_unsaved));
    assert!(producer.run(&mut world, 45, |world| !world.members(0).contains(&0)));
    assert!(producer.run(&mut world, 30, |world| world.node(0).status().checkpoint.is_some()));
    assert!(producer.run(&mut world, 15, |world| unsaved(world) < 10));
    producer.run(&mut world, 1, |_| false);
    producer.expect_no_wait_of_5_s();
    assert!(
        4 * (producer.offered - producer.refused) >= producer.offered,
        "under a quarter was taken"
    );

    producer.refused = 0;
    assert!(
        producer.run(&mut world, 60, |world| world.members(0).contains(&0)),
        "it is taken back"
    );
    assert!(producer.run(&mut world, 30, |world| !world.members(0).contains(&0)));
    producer.run(&mut world, 60, |_| false);
    assert_eq!(producer.refused, 0);
}

#[test]
fn epochs_that_are_computed_on_time_do_not_outrun_saves_of_a_minute() {
    let (mut world, mut producer) = (with_chores(each_second), Producer::default());
    (0..3).for_each(|node| world.slow_saves(node, seconds(15)));
    assert!(!producer.run(&mut world, 110, |world| unsaved(world) > MOST_UNSAVED));
    assert!(producer.refused > 0 && world.node(0).status().has_too_much_unsaved);
    let epoch = Epoch(open(&world));
    world.kill(2);
    world.run_until(|world| world.node(0).ledger().state().unannounced() > epoch);
}

/// Epochs are closed by hand, and hold keys. Two followers fail in turn with 20 s of work unsaved, so
/// that the replay is to end in a save, which hangs. Returns the second of them too.
fn with_a_long_replay() -> (World, u32) {
    let mut world = with_an_unsaved_load(5, |_| {});
    let followers = Vec::from_iter((1..5).filter(|&node| node != world.leader(0)));
    world.hang_saves(0, true);
    world.run_until(|world| backlog(world) == 0);
    let fail = |world: &mut World, node| {
        world.kill(node);
        world.run_until(|world| !world.members(0).contains(&node));
    };
    fail(&mut world, followers[0]);
    world.run_until(|world| world.node(0).admission() == Err(Backpressure::Unsaved));
    fail(&mut world, followers[1]);
    assert_eq!(world.node(0).status().checkpointing, Some(Epoch(4)));
    (world, followers[1])
}

#[test]
fn a_cut_at_the_last_closed_epoch_restores_the_right_answers() {
    let (mut world, node) = with_a_long_replay();
    world.hang_saves(0, false);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    world.start(node);
    world.kill(0);
    world.start(0);
    world.finish_epochs(0, 2);
    assert_eq!(world.node(0).status().generations[0].first_epoch, Epoch(5));
}

#[test]
fn a_node_that_returns_after_the_replay_does_not_wait_for_the_save_without_end() {
    let (mut world, node) = with_a_long_replay();
    world.run_for(seconds(20));
    world.start(node);
    world.run_until(|world| world.node(node).serving().is_ok());
    world.run_for(seconds(5));
    assert_eq!(world.node(node).admission(), Ok(()));
    assert!(!world.members(0).contains(&node) && world.node(0).status().checkpoint.is_none());
}

#[test]
fn a_failure_during_a_load_repeats_under_30_s_of_work_though_a_save_takes_20_s() {
    let mut world = load_while_each_chunk_takes(seconds(5));
    load(&mut world, 1, 12);
    world.kill(2);
    world.run_for(seconds(30));
    assert!(backlog(&world) == 0, "the recovery is late");
}

/// As after a restore, no generation runs, and a minute and a half of input is unsaved. Here the job has failed.
#[test]
fn a_failure_during_a_very_long_replay_does_not_begin_it_again() {
    let mut world = World::running(job::counting_starts(Epoch(9)), 3, |config| {
        config.checkpoints.every_bytes_per_node = 200;
    });
    (0..3).for_each(|node| world.hang_saves(node, true));
    for _ in 0..8 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(11));
    }
    world.send_epoch(0);
    (0..3).for_each(|node| world.hang_saves(node, false));
    let saved = |world: &World| world.node(0).status().checkpoint.map(|it| it.epoch.0);
    for (epoch, node) in [(1, 1), (5, 2)] {
        world.run_until(|world| saved(world) >= Some(epoch));
        assert_eq!(saved(&world), Some(epoch));
        world.kill(node);
        world.start(node);
    }
    world.finish_epochs(0, 2);
}

/// Only the first of two replicas is given cuts for such a replay. A node of `replica` is down for 5 s.
fn restart_a_node_during_a_very_long_replay(replica: usize, computes_every: u64) {
    let fails = Arc::new(AtomicBool::new(false));
    let mut world = World::running(job::failing_while(fails.clone()), 4, |config| {
        (config.replicas, config.checkpoints.every_bytes_per_node) = (2, 150);
    });
    (0..4).for_each(|node| world.hang_saves(node, true));
    for _ in 0..8 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(11));
    }
    let generations = |world: &World| world.node(0).status().generations;
    fails.store(true, Ordering::Relaxed);
    world.send_epoch(0);
    world.run_until(|world| generations(world).is_empty());
    fails.store(false, Ordering::Relaxed);
    (0..4).for_each(|node| world.slow_down(node, computes_every, 1));
    world.run_until(|world| generations(world).len() == 2);
    let saves_early =
        |world: &World| world.node(0).status().checkpointing.is_some_and(|it| it.0 < 7);
    assert!(saves_early(&world));

    let node = generations(&world)[replica].nodes.iter().max().unwrap().0;
    world.kill_process(node);
    world.run_for(seconds(5));
    world.start(node);
    world.run_until(|world| generations(world).len() == 2);
    let has_ended = (replica, computes_every) == (0, 1) && has_announced(&world, Epoch(8));
    assert!(has_ended || saves_early(&world), "the replay has lost its cuts");
}

#[test]
fn a_very_long_replay_keeps_its_cuts_if_the_other_replica_fails() {
    restart_a_node_during_a_very_long_replay(1, 1);
}

#[test]
fn a_very_long_replay_keeps_its_cuts_if_the_replica_that_saves_is_retired() {
    // The other replica must still be replaying, or it would need no cuts.
    restart_a_node_during_a_very_long_replay(0, u64::MAX);
}

#[test]
fn with_running_workers_it_keeps_them_unless_the_other_replica_has_finished() {
    restart_a_node_during_a_very_long_replay(0, 1);
}
