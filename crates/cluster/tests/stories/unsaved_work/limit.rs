//! The limit counts work that is done before each close, and nothing lifts it.

use tidewater_cluster::ledger::Ticket;
use tidewater_cluster::{Backpressure, Config, Failure, NewBatch, NodeId};
use tidewater_dataflow::{Epoch, encode_batch};

use super::{MOST_ON_A_MAJORITY, MOST_UNSAVED, open};
use crate::world::World;
use crate::{job, seconds};

fn by_hand(config: &mut Config) {
    (config.workers, config.checkpoints.chunk_bytes) = (12, 64 << 10);
}

fn each_second(config: &mut Config) {
    by_hand(config);
    super::each_second(config);
}

/// A cluster whose workers do each chore as it comes, and the chores that it has taken.
struct Busy {
    world: World,
    taken: u64,
    last_refusal: Option<Backpressure>,
}

impl Busy {
    fn new(nodes: u32, tune: fn(&mut Config)) -> Busy {
        let mut world = World::running(job::doing_chores_at_once(), nodes, tune);
        (0..nodes).for_each(|node| world.share_one_core(node, 1));
        Busy { world, taken: 0, last_refusal: None }
    }

    fn with_saves_of_a_minute(nodes: u32, tune: fn(&mut Config)) -> Busy {
        let mut busy = Busy::new(nodes, tune);
        (0..nodes).for_each(|node| busy.world.slow_saves(node, seconds(15)));
        busy
    }

    fn with_two_replicas() -> Busy {
        Busy::with_saves_of_a_minute(6, |config| {
            each_second(config);
            config.replicas = 2;
        })
    }

    /// With 6 MiB of state that is not saved yet, and so much `room` left on each disk.
    fn with_cargo(nodes: u32, room: usize, tune: fn(&mut Config)) -> Busy {
        let mut busy = Busy::new(nodes, tune);
        busy.world.submit_at_once((0..12).map(|sequence| (0, job::cargo(sequence))).collect());
        (0..nodes).for_each(|node| busy.world.leave_room(node, room));
        busy
    }

    /// Offers node 0 two chores a second, of one row each.
    fn offer(&mut self, for_seconds: u64) {
        for _ in 0..2 * for_seconds {
            match self.world.node(0).admission() {
                Ok(()) => self.taken += 1,
                Err(why) => self.last_refusal = Some(why),
            }
            let chore = job::chore(self.world.now.as_millis() as u64);
            let batch = NewBatch { rows: 1, payload: encode_batch(&[0u64]), ..chore };
            self.world.act(0, |node, now| node.submit(batch, now));
            self.world.run_for(seconds(1) / 2);
        }
    }

    /// The same, by a producer that closes an epoch only once it has got input in.
    fn offer_and_close(&mut self, for_seconds: u64) {
        for _ in 0..for_seconds {
            let before = self.taken;
            self.offer(1);
            if self.taken > before {
                let epoch = Epoch(open(&self.world));
                // This tells the world to expect one more digest of zero.
                self.world.close_empty_epochs(0, 1);
                self.world.close(0, epoch);
            }
        }
    }

    fn hand_over_to(&mut self, successor: u32) {
        self.world.act(self.world.leader(0), |node, now| {
            node.ask_ledger(
                |ledger, _| {
                    ledger.hand_over_to(NodeId(successor));
                    Ticket(u64::MAX)
                },
                now,
            )
        });
        self.world.run_until(|world| world.node(0).ledger().leader() == Some(NodeId(successor)));
    }

    #[track_caller]
    fn expect_refusal_near(&self, most: u64) {
        assert!((most * 3 / 4..=most).contains(&self.taken), "{} chores were taken", self.taken);
        assert_eq!(self.last_refusal, Some(Backpressure::Unsaved));
    }
}

#[test]
fn work_that_is_done_before_each_close_counts() {
    let mut busy = Busy::with_saves_of_a_minute(3, each_second);
    busy.offer(45);
    busy.expect_refusal_near(MOST_UNSAVED);
}

#[test]
fn so_it_does_with_two_replicas_during_a_full_save() {
    let mut busy = Busy::with_two_replicas();
    busy.offer(55);
    busy.expect_refusal_near(MOST_ON_A_MAJORITY);
}

#[test]
fn so_it_does_however_often_the_leader_changes() {
    let mut busy = Busy::with_saves_of_a_minute(3, each_second);
    for _ in 0..5 {
        busy.hand_over_to(if busy.world.leader(0) == 1 { 2 } else { 1 });
        busy.offer(10);
    }
    busy.expect_refusal_near(MOST_UNSAVED);
    assert_eq!(busy.world.generations.len(), 1);
}

#[test]
fn so_it_does_under_a_leader_that_has_not_seen_it() {
    let mut busy = Busy::new(4, each_second);
    // Node 0 has no workers, and each restart keeps it out for longer.
    for _ in 0..6 {
        while !busy.world.members(1).contains(&0) {
            busy.world.run_for(seconds(1));
        }
        busy.world.kill(0);
        busy.world.run_until(|world| !world.members(1).contains(&0));
        busy.world.start(0);
    }
    busy.world.run_for(seconds(2));
    busy.hand_over_to(1);
    (0..4).for_each(|node| busy.world.slow_saves(node, seconds(15)));
    busy.offer(15);
    busy.hand_over_to(0);
    busy.offer(30);
    assert!(!busy.world.members(0).contains(&0));
    busy.expect_refusal_near(MOST_ON_A_MAJORITY);
}

#[test]
fn a_restore_of_over_10_s_leaves_only_15_for_the_replay() {
    let mut busy = Busy::new(3, |config| {
        each_second(config);
        config.checkpoints.every_epochs = 10;
    });
    busy.world.submit_at_once((0..32).map(|sequence| (0, job::cargo(sequence))).collect());
    // Each node would fetch over 5 MiB.
    (0..3).for_each(|node| busy.world.cap_downlink(node, 2));
    while busy.world.node(0).status().checkpoint.is_none() {
        assert!(busy.world.now < seconds(300), "the cargo is not saved");
        busy.world.run_for(seconds(1));
    }
    (0..3).for_each(|node| busy.world.slow_saves(node, seconds(15)));
    busy.offer(45);
    busy.expect_refusal_near(MOST_UNSAVED - 2 * 10);
}

#[test]
fn input_waits_while_no_checkpoint_fits_and_announcements_go_on() {
    let mut busy = Busy::with_cargo(5, 2 << 20, each_second);
    (3..5).for_each(|node| busy.world.kill_process(node));
    busy.world
        .run_until(|world| world.node(0).status().cannot_checkpoint && world.members(0).len() == 3);
    busy.offer(55);
    busy.expect_refusal_near(MOST_ON_A_MAJORITY);
    let before = open(&busy.world);
    busy.offer(20);
    assert!(busy.world.node(0).announcements().unannounced().0 >= before + 3);

    busy.world.limit_disks(1 << 30);
    busy.world.run_until(|world| world.node(0).status().retained_batch_bytes == 0);
    busy.world.run_until(|world| world.node(0).admission().is_ok());
}

fn fail_every_checkpoint(tune: fn(&mut Config), offer: fn(&mut Busy, u64)) {
    let mut busy = Busy::with_cargo(3, 1 << 20, tune);
    busy.world.set_quotas(0);
    (0..3).for_each(|node| busy.world.leave_room(node, 1 << 20));
    offer(&mut busy, 90);
    busy.expect_refusal_near(MOST_UNSAVED + 4);

    busy.world.limit_disks(1 << 30);
    // No node can see a quota rise, so this waits for the next attempt, and those back off.
    let deadline = busy.world.now + seconds(240);
    while busy.world.node(0).status().checkpoint.is_none() {
        assert!(busy.world.now < deadline, "no checkpoint is tried");
        offer(&mut busy, 1);
    }
    offer(&mut busy, 5);
    busy.last_refusal = None;
    offer(&mut busy, 10);
    assert_eq!(busy.last_refusal, None);
}

#[test]
fn checkpoints_that_keep_failing_do_not_each_let_more_input_in() {
    fail_every_checkpoint(each_second, Busy::offer);
}

#[test]
fn nor_do_they_if_no_close_comes_without_input() {
    fail_every_checkpoint(by_hand, Busy::offer_and_close);
}

/// Failed checkpoints have used up the epochs that are let in, so the next needs a replay, and a long one.
#[test]
fn replicas_are_not_restarted_in_turn_for_a_save_that_no_close_comes_for() {
    let mut busy = Busy::with_cargo(6, 1 << 20, |config| {
        by_hand(config);
        config.replicas = 2;
    });
    busy.world.set_quotas(0);
    (0..6).for_each(|node| busy.world.leave_room(node, 1 << 20));
    busy.offer_and_close(90);
    assert_eq!(busy.last_refusal, Some(Backpressure::Unsaved));

    busy.world.limit_disks(1 << 30);
    let (generations, deadline) = (busy.world.generations.len(), busy.world.now + seconds(240));
    while busy.world.node(0).status().checkpoint.is_none() {
        assert!(busy.world.now < deadline, "nothing is saved");
        busy.offer_and_close(1);
    }
    assert!(busy.world.generations.len() <= generations + 1);
    busy.world.run_until(|world| world.node(0).admission().is_ok());
}

/// One follower's workers stall for 22 s of an open epoch, and three epochs then end on time. By its own
/// estimate it is over the limit. By the leader's, no checkpoint is due.
fn with_a_follower_over_the_limit() -> (Busy, u32) {
    let mut busy = Busy::new(7, |config| (config.workers, config.replicas) = (7, 1));
    let follower = if busy.world.leader(0) == 1 { 2 } else { 1 };
    busy.offer_and_close(2);
    busy.world.run_for(seconds(2));
    busy.world.slow_down(follower, u64::MAX, 1);
    busy.offer(1);
    busy.world.run_for(seconds(21));
    busy.world.slow_down(follower, 1, 1);
    busy.world.run_for(seconds(3));
    busy.offer_and_close(3);
    busy.world.run_for(seconds(2));
    let status = busy.world.node(0).status();
    assert!(status.checkpoint.is_none() && status.checkpointing.is_none());
    assert_eq!(busy.world.generations.len(), 1);
    (busy, follower)
}

#[test]
fn a_follower_does_not_wait_for_a_checkpoint_that_the_leader_has_no_reason_to_plan() {
    let (busy, follower) = with_a_follower_over_the_limit();
    assert_eq!(busy.world.node(follower).admission(), Ok(()));
}

#[test]
fn a_leader_that_has_stopped_input_plans_a_checkpoint_though_a_replay_has_lowered_its_estimate() {
    let (mut busy, follower) = with_a_follower_over_the_limit();
    let victim = if busy.world.leader(0) == 6 { 5 } else { 6 };
    busy.world.kill_process(victim);
    busy.world.run_for(seconds(10));
    busy.hand_over_to(follower);
    busy.world.run_for(seconds(15));
    assert_eq!(busy.world.node(0).admission(), Ok(()));
    assert!(busy.world.node(0).status().checkpoint.is_some());
}

/// How many epochs of one tiny batch are taken and closed while the workers are at the first.
fn tiny_epochs_taken(tune: fn(&mut Config)) -> usize {
    let mut world = World::running(job::hearing_closes(), 3, tune);
    world.close_empty_epochs(0, 1);
    world.run_for(seconds(1));
    super::stall(&mut world, true);
    let offer = |world: &mut World, sequence| {
        world.request(0, |node, now| node.submit(job::ballast_of(1, sequence), now))
    };
    let is_taken = |&epoch: &u64| {
        if let Err(why) = offer(&mut world, epoch) {
            assert_eq!(why, Failure::Backpressure(Backpressure::Unannounced(epoch - 1)));
            return false;
        }
        world.close_empty_epochs(0, 1);
        world.close(0, Epoch(epoch));
        true
    };
    let taken = (1..30).take_while(is_taken).count();
    super::stall(&mut world, false);
    world.run_until(|world| super::backlog(world) == 0);
    offer(&mut world, 30).unwrap();
    taken
}

#[test]
fn only_three_epochs_that_may_rework_the_state_wait_to_be_timed() {
    assert_eq!(tiny_epochs_taken(|config| config.reworking_inputs = vec!["ballast".into()]), 3);
}

/// See `journal/bugs/tiny-costly-epochs-outrun-the-limit.md`.
#[test]
#[should_panic(expected = "21 epochs of unknown cost")]
fn known_bug_tiny_costly_epochs_of_an_ordinary_input_outrun_the_limit() {
    let taken = tiny_epochs_taken(|_| {});
    assert!(taken <= 3, "{taken} epochs of unknown cost");
}

#[test]
fn input_does_not_wait_for_good_for_a_saver_whose_workers_are_frozen() {
    let mut busy = Busy::new(6, |config| {
        each_second(config);
        // With more workers on each node, the rule for stragglers would find it.
        (config.replicas, config.workers) = (2, 3);
    });
    (0..6).for_each(|node| busy.world.share_one_core(node, 4));
    busy.offer(3);
    let planned = |world: &World| {
        let cut = world.node(0).ledger().state().pending_checkpoint()?.cut();
        (cut.epoch.0 == open(world)).then_some(cut)
    };
    while planned(&busy.world).is_none() {
        assert!(busy.world.now < seconds(120), "no checkpoint is planned");
        busy.offer(1);
    }
    let (cut, leader) = (planned(&busy.world).unwrap(), busy.world.leader(0));
    let generations = busy.world.node(0).status().generations;
    let saver = generations.iter().find(|it| it.generation == cut.generation).unwrap();
    let frozen = saver.nodes.iter().find(|it| ![0, leader].contains(&it.0)).unwrap();
    busy.world.slow_down(frozen.0, u64::MAX, 1);
    busy.offer(75);
    let saved = busy.world.node(0).status().checkpoint.map(|it| it.epoch);
    assert!(saved > Some(cut.epoch), "nothing is saved");
    let before = busy.taken;
    busy.offer(60);
    assert!(busy.taken - before >= 90, "{} chores of 120 were taken", busy.taken - before);
}
