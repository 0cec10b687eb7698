//! Rolling upgrades: the nodes pass to a new build one at a time, while epochs go on closing.

use std::time::Duration;

use tidewater_cluster::ledger::{Build, FORMAT};
use tidewater_cluster::{Failure, Status};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{count_rows, frequent_checkpoints, job, look_up, seconds, two_replicas};

/// A build, the latest format that it knows, and the stride of its job. The right stride is 1.
type Release = (Build, u32, u64);

const OLD: Release = (Build(0), FORMAT, 1);
/// Only a build with the planted bugs has a next format.
const NEW: Release = (Build(1), FORMAT + cfg!(feature = "planted-bugs") as u32, 1);
const WRONG: Release = (Build(2), NEW.1, 2);

/// An operator at work on a cluster that is under load.
struct Roll {
    world: World,
    nodes: u32,
    slowest_epoch: Duration,
}

impl Roll {
    fn begin(nodes: u32, replicas: u32, to: Release) -> Roll {
        let world =
            World::new(nodes, if replicas == 1 { frequent_checkpoints } else { two_replicas });
        let mut roll = Roll { world, nodes, slowest_epoch: Duration::ZERO };
        roll.world.finish_epochs(0, 5);
        roll.ask_for(to);
        roll
    }

    /// A node that takes input.
    fn server(&self) -> u32 {
        let is_server = |&node: &u32| {
            self.world.is_running(node)
                && self.world.node(node).ledger().incarnation().is_some()
                && !self.world.node(node).stands_aside()
        };
        (0..self.nodes).find(is_server).unwrap_or(0)
    }

    fn status(&self) -> Status {
        self.world.node(self.server()).status()
    }

    fn ask_for(&mut self, (build, ..): Release) {
        let (node, resumes) = (self.server(), self.status().builds.resumes);
        self.world.request(node, |it, now| it.roll_out(build, resumes, now)).unwrap();
        self.world.run_for(seconds(1));
    }

    fn nodes_to_restart(&self) -> Vec<u32> {
        self.status().rollout.iter().flat_map(|it| &it.nodes_to_restart).map(|it| it.0).collect()
    }

    /// Has one epoch announced. A new build takes over just after an announcement, so it rests after that.
    fn epoch(&mut self) {
        let (node, began) = (self.server(), self.world.now);
        self.world.finish_epochs(node, 1);
        self.slowest_epoch = self.slowest_epoch.max(self.world.now - began);
        self.world.run_for(Duration::from_millis(300));
    }

    fn start(&mut self, node: u32, (build, format, stride): Release) {
        self.world.build = (build, format);
        self.world.start_running(node, job::counting_by(stride));
    }

    /// Restarts these nodes in turn, each once all that are running are ready.
    fn restart(&mut self, nodes: &[u32], release: Release) {
        for &node in nodes {
            self.world.stop(node);
            self.epoch();
            self.start(node, release);
            let deadline = self.world.now + seconds(30);
            let is_ready =
                |it: &World, node| !it.is_running(node) || it.node(node).ready(it.now).is_ok();
            while !(0..self.nodes).all(|node| is_ready(&self.world, node)) {
                assert!(self.world.now < deadline, "{:#?}", self.world.node(node).status());
                self.epoch();
            }
        }
    }

    fn expect_only(&mut self, (build, format, _): Release) {
        self.epoch();
        let Status { builds, rollout, format: found, announced_epoch, .. } = self.status();
        assert_eq!((builds.build, rollout, found), (build, None, format));
        look_up(&mut self.world, 0, announced_epoch.unwrap());
    }

    /// Ends with the epoch of a checkpoint, and gives that time to be saved.
    fn pass_a_checkpoint(&mut self) {
        let is_next = |it: &Roll| {
            let state = it.world.node(it.server()).ledger().state();
            state.pending_checkpoint().is_some_and(|it| it.cut().epoch == state.open_epoch())
        };
        while !is_next(self) {
            self.epoch();
        }
        self.epoch();
        self.world.run_for(seconds(2));
    }

    /// Requires that build to announce an epoch within 30 s, with no help.
    fn expect_recovery_by(&mut self, (build, ..): Release) {
        let deadline = self.world.now + seconds(30);
        self.world.run_for(seconds(20));
        assert_eq!(self.status().builds.build, build);
        self.epoch();
        assert!(self.world.now < deadline);
    }

    fn expect_no_delay(&self) {
        assert!(self.slowest_epoch < seconds(1), "an epoch took {:?}", self.slowest_epoch);
    }
}

#[test]
fn with_two_replicas_a_rollout_delays_no_epoch_and_raises_the_format_only_at_its_end() {
    for nodes in [4, 7, 10] {
        let mut roll = Roll::begin(nodes, 2, NEW);
        for node in roll.nodes_to_restart() {
            assert_eq!(roll.status().format, FORMAT);
            roll.restart(&[node], NEW);
        }
        roll.expect_only(NEW);
        roll.expect_no_delay();
        assert_eq!(roll.status().generations.len(), 2);
    }
}

#[test]
fn a_rollout_delays_no_epoch_in_a_cluster_that_has_spares() {
    let mut roll = Roll::begin(24, 2, NEW);
    roll.restart(&roll.nodes_to_restart(), NEW);
    roll.expect_only(NEW);
    roll.expect_no_delay();
}

#[test]
fn a_rollout_gets_to_its_end_in_any_order_and_with_one_replica() {
    for (nodes, replicas) in [(3, 1), (4, 1), (5, 1), (3, 2), (6, 2), (8, 2)] {
        let mut roll = Roll::begin(nodes, replicas, NEW);
        roll.restart(&Vec::from_iter((0..nodes).rev()), NEW);
        roll.expect_only(NEW);
    }
}

#[test]
fn a_build_that_answers_differently_never_announces_and_its_nodes_vote_until_they_are_replaced() {
    for (nodes, replicas) in [(4, 2), (3, 1)] {
        let mut roll = Roll::begin(nodes, replicas, WRONG);
        let first = roll.nodes_to_restart()[..2].to_vec();
        roll.restart(&first, WRONG);
        roll.world.run_for(seconds(10));
        assert!(roll.status().builds.rejection.unwrap().contains("different digests"));
        assert_eq!(roll.nodes_to_restart(), first);
        let batch = job::batches(roll.status().open_epoch).next().unwrap();
        let reply = roll.world.request(first[0], |node, now| node.submit(batch, now));
        assert!(matches!(reply, Err(Failure::OtherBuild)), "{reply:?}");
        roll.restart(&first, OLD);
        roll.expect_only(OLD);
    }
}

#[test]
fn each_build_answers_for_its_own_epochs_and_the_old_one_can_come_back_until_the_end() {
    let mut roll = Roll::begin(4, 2, NEW);
    roll.restart(&[1, 3], NEW);
    let first = roll.status().builds.job_since;
    for (epoch, answers, refuses) in [(Epoch(first.0 - 1), 0, 1), (first, 1, 0)] {
        look_up(&mut roll.world, answers, epoch);
        let reply = roll.world.request(refuses, |node, now| node.ask(count_rows(epoch), now));
        assert!(matches!(reply, Err(Failure::OtherBuild)), "{reply:?}");
    }
    roll.restart(&[0], NEW);
    roll.ask_for(OLD);
    roll.restart(&roll.nodes_to_restart(), OLD);
    roll.expect_only(OLD);
    roll.expect_no_delay();
}

#[test]
fn a_node_that_is_away_holds_the_format_back_and_an_old_build_that_comes_later_stops() {
    let mut roll = Roll::begin(5, 1, NEW);
    roll.world.kill(4);
    roll.restart(&[0, 1, 2, 3], NEW);
    assert_eq!((roll.status().builds.build, roll.status().format), (NEW.0, FORMAT));
    roll.start(4, OLD);
    roll.world.run_until(|world| world.node(4).ready(world.now).is_ok());
    roll.restart(&[4], NEW);
    roll.expect_only(NEW);
    if NEW.1 > FORMAT {
        roll.world.wipe(4);
        roll.start(4, OLD);
        roll.world.run_until(|world| !world.is_running(4));
        roll.start(4, NEW);
        roll.world.run_until(|world| world.node(4).ready(world.now).is_ok());
    }
}

#[test]
fn the_old_build_announces_again_if_the_nodes_that_took_over_are_lost() {
    for (nodes, lost) in [(3, 1), (5, 2)] {
        let mut roll = Roll::begin(nodes, 2, NEW);
        let first = roll.nodes_to_restart()[..lost].to_vec();
        roll.restart(&first, NEW);
        assert_eq!(roll.status().builds.build, NEW.0);
        roll.pass_a_checkpoint();
        first.iter().for_each(|&node| roll.world.kill(node));
        roll.expect_recovery_by(OLD);

        first.iter().for_each(|&node| roll.start(node, NEW));
        roll.ask_for(NEW);
        roll.world.run_for(seconds(10));
        roll.restart(&roll.nodes_to_restart(), NEW);
        roll.expect_only(NEW);
    }
}

#[test]
fn a_rollout_turns_round_each_time_that_its_new_nodes_are_lost() {
    let mut roll = Roll::begin(3, 2, NEW);
    let first = roll.nodes_to_restart()[0];
    for _ in 0..2 {
        roll.restart(&[first], NEW);
        (0..30).for_each(|_| roll.epoch());
        assert_eq!(roll.status().builds.build, NEW.0, "{:?}", roll.status().rollout);
        roll.epoch();
        roll.world.kill(first);
        roll.expect_recovery_by(OLD);
        roll.start(first, NEW);
        roll.world.run_for(seconds(20));
        roll.ask_for(NEW);
    }
}

#[test]
fn a_node_that_is_started_with_a_build_that_was_turned_back_is_not_ready_until_that_is_asked_for_again()
 {
    let mut roll = Roll::begin(3, 2, NEW);
    let first = roll.nodes_to_restart()[0];
    roll.restart(&[first], NEW);
    (0..31).for_each(|_| roll.epoch());
    roll.world.kill(first);
    roll.expect_recovery_by(OLD);
    roll.start(first, NEW);
    let is_ready = |roll: &mut Roll| {
        (0..30).for_each(|_| roll.epoch());
        roll.world.run_for(seconds(20));
        roll.world.node(first).ready(roll.world.now).is_ok()
    };
    assert!(!is_ready(&mut roll), "the operator would go on");
    roll.ask_for(NEW);
    assert!(is_ready(&mut roll));
}

#[test]
#[should_panic(expected = "start more nodes with it")]
fn known_bug_a_rollout_that_was_called_off_stalls_if_the_old_builds_last_node_is_lost() {
    let mut roll = Roll::begin(3, 1, WRONG);
    roll.restart(&[0, 1], WRONG);
    roll.world.run_for(seconds(10));
    roll.world.kill(2);
    roll.world.run_for(seconds(30));
    let Status { generations, rollout, .. } = roll.status();
    assert!(!generations.is_empty(), "{rollout:?}");
}

#[test]
fn the_new_build_has_an_epoch_to_match_if_the_last_old_node_dies_just_after_a_checkpoint() {
    let mut roll = Roll::begin(3, 1, NEW);
    roll.restart(&[0], NEW);
    roll.world.stop(1);
    roll.pass_a_checkpoint();
    roll.world.kill(2);
    roll.start(1, NEW);
    roll.expect_recovery_by(NEW);
}

/// A bulk load is announced only once it is saved, so its seal cannot be put off.
fn lose_the_old_build_after_an_urgent_checkpoint(to: Release, is_first: bool) -> Roll {
    let world = World::new(3, |config| {
        frequent_checkpoints(config);
        config.checkpoints.every_bytes_per_node = 50;
    });
    let mut roll = Roll { world, nodes: 3, slowest_epoch: Duration::ZERO };
    roll.world.finish_epochs(0, if is_first { 0 } else { 5 });
    roll.world.run_for(seconds(5));
    assert_eq!(roll.status().checkpoint.is_none(), is_first);
    roll.ask_for(to);
    roll.world.request(0, |node, now| node.submit(job::ballast(0), now)).unwrap();
    roll.epoch();
    roll.world.run_for(seconds(120));
    let state = roll.world.node(0).ledger().state();
    assert_eq!(state.first_epoch(), state.unannounced(), "every epoch is saved");
    (0..3).for_each(|node| roll.world.kill(node));
    (0..2).for_each(|node| roll.start(node, to));
    roll
}

#[test]
fn a_rollout_finishes_if_the_old_build_is_lost_after_an_urgent_checkpoint() {
    for is_first in [true, false] {
        let mut roll = lose_the_old_build_after_an_urgent_checkpoint(NEW, is_first);
        roll.expect_recovery_by(NEW);
        roll.start(2, NEW);
        roll.world.run_for(seconds(20));
        roll.expect_only(NEW);
        let checkpoints = roll.world.node(0).ledger().state().checkpoints();
        assert_eq!(checkpoints.untrimmed_epochs().count(), 0, "nothing more is kept");
    }
}

#[test]
fn a_trial_that_starts_before_the_checkpoint_still_finds_other_answers() {
    let mut roll = lose_the_old_build_after_an_urgent_checkpoint(WRONG, false);
    roll.world.run_for(seconds(20));
    assert!(roll.status().builds.rejection.unwrap().contains("different digests"));
    roll.start(2, OLD);
    roll.expect_recovery_by(OLD);
}

#[test]
fn a_rollout_that_was_called_off_goes_on_once_any_live_node_has_the_old_build_again() {
    for restarted in 0..2 {
        let mut roll = Roll::begin(3, 1, WRONG);
        roll.restart(&[0, 1], WRONG);
        roll.world.run_for(seconds(10));
        roll.world.kill(2);
        roll.world.run_for(seconds(30));
        assert_eq!(roll.nodes_to_restart(), [0, 1]);
        roll.world.stop(restarted);
        roll.start(restarted, OLD);
        roll.expect_recovery_by(OLD);
    }
}

#[test]
#[cfg(feature = "planted-bugs")]
fn a_late_request_to_go_back_is_called_off_once_the_format_has_risen() {
    let mut roll = Roll::begin(3, 1, NEW);
    roll.restart(&roll.nodes_to_restart(), NEW);
    roll.expect_only(NEW);
    roll.ask_for(OLD);
    roll.world.run_for(seconds(3));
    roll.expect_only(NEW);
}

#[test]
#[cfg(feature = "planted-bugs")]
fn so_it_is_if_the_new_build_took_over_only_once_every_node_ran_it() {
    let mut roll = Roll::begin(3, 1, NEW);
    roll.epoch();
    (0..3).for_each(|node| roll.world.kill(node));
    (0..3).for_each(|node| roll.start(node, NEW));
    roll.expect_recovery_by(NEW);
    roll.expect_only(NEW);
    roll.ask_for(OLD);
    roll.world.run_for(seconds(3));
    roll.expect_only(NEW);
}

#[test]
fn a_rollout_that_begins_with_every_epoch_saved_takes_no_second_node_until_it_has_one_to_match() {
    for lost in 0..3 {
        let mut roll = Roll::begin(3, 1, OLD);
        roll.pass_a_checkpoint();
        roll.ask_for(NEW);
        roll.world.stop(0);
        roll.start(0, NEW);
        for _ in 0..300 {
            roll.world.run_for(Duration::from_millis(100));
            assert!(roll.world.node(0).ready(roll.world.now).is_err(), "the operator would go on");
        }
        roll.world.kill(lost);
        roll.expect_recovery_by(OLD);
        roll.start(lost, NEW);
        roll.world.run_for(seconds(10));
        roll.restart(&roll.nodes_to_restart(), NEW);
        roll.expect_only(NEW);
    }
}

/// In format 17 a bulk load leaves no epoch to match, as any checkpoint of release 0.3 can.
#[test]
fn a_rollouts_first_node_is_ready_after_one_epoch_though_that_is_saved_at_once() {
    let world = World::of_format(17, 3, |config| config.checkpoints.every_bytes_per_node = 50);
    let mut roll = Roll { world, nodes: 3, slowest_epoch: Duration::ZERO };
    roll.ask_for(NEW);
    roll.world.stop(0);
    roll.start(0, NEW);
    roll.world.run_for(seconds(10));
    roll.epoch();
    roll.world.run_for(seconds(10));
    assert!(roll.status().rollout.unwrap().step.contains("no digest to match"));
    assert!(roll.world.node(0).ready(roll.world.now).is_ok(), "the first node is not ready");
}

#[test]
#[should_panic(expected = "has no digest to match")]
fn known_bug_a_rollout_that_begins_with_every_epoch_saved_stalls_if_the_old_build_is_lost_at_once()
{
    let mut roll = Roll::begin(3, 1, OLD);
    roll.pass_a_checkpoint();
    roll.ask_for(NEW);
    (0..3).for_each(|node| roll.world.kill(node));
    (0..2).for_each(|node| roll.start(node, NEW));
    roll.world.run_for(seconds(30));
    let Status { builds, rollout, .. } = roll.status();
    assert_eq!(builds.build, NEW.0, "{rollout:?}");
}

/// The new build has taken over on two nodes of five, and has saved nothing yet.
fn take_over_unsaved() -> Roll {
    let world =
        World::new(5, |config| (config.replicas, config.checkpoints.every_epochs) = (2, 70));
    let mut roll = Roll { world, nodes: 5, slowest_epoch: Duration::ZERO };
    roll.world.finish_epochs(0, 5);
    roll.ask_for(NEW);
    roll.restart(&roll.nodes_to_restart()[..2], NEW);
    while roll.status().builds.build != NEW.0 {
        roll.epoch();
    }
    assert!(roll.status().checkpoint.is_none());
    roll
}

#[test]
fn the_old_build_never_takes_over_again_above_a_checkpoint_that_it_has_not_loaded() {
    let mut roll = take_over_unsaved();
    let old = roll.nodes_to_restart();
    while roll.status().open_epoch < Epoch(65) {
        roll.epoch();
    }
    old.iter().for_each(|&node| roll.world.slow_down(node, 300, 1));
    roll.ask_for(OLD);
    let shadow_base = |roll: &Roll| {
        let state = roll.world.node(roll.server()).ledger().state();
        let shadow = (0..4).filter_map(|it| state.generation(it));
        let mut shadow = shadow.filter(|it| state.builds().is_shadow(it.generation));
        shadow.next().map(|it| (it.base, state.checkpoint().map(|it| it.cut())))
    };
    let mut has_passed_the_cut = false;
    while roll.status().builds.build == NEW.0 {
        if let Some((base, sealed)) = shadow_base(&roll) {
            assert_eq!(base, sealed, "its trial proves nothing of the sealed checkpoint");
            has_passed_the_cut |= roll.status().open_epoch > Epoch(72);
        }
        let pace = if has_passed_the_cut { 1 } else { 300 };
        old.iter().for_each(|&node| roll.world.slow_down(node, pace, 1));
        assert!(roll.status().open_epoch < Epoch(200), "{:?}", roll.status().rollout);
        roll.epoch();
    }
    assert!(has_passed_the_cut, "the trial did not outlast a save");
    roll.restart(&roll.nodes_to_restart(), OLD);
    roll.expect_only(OLD);
}

#[test]
fn a_way_back_that_fails_is_not_reported_as_an_upgrade_that_was_undone() {
    let mut roll = take_over_unsaved();
    let old = roll.nodes_to_restart();
    for &node in &old {
        roll.world.stop(node);
        roll.start(node, (OLD.0, OLD.1, WRONG.2));
        roll.world.run_for(seconds(5));
    }
    roll.ask_for(OLD);
    roll.world.run_for(seconds(10));
    let Status { builds, rollout, .. } = roll.status();
    assert!(rollout.unwrap().step.contains("there is no way back"));
    assert_eq!((builds.build, builds.rejection), (NEW.0, None));
    roll.restart(&roll.nodes_to_restart(), NEW);
    roll.expect_only(NEW);
    assert_eq!(roll.status().builds.rejection, None);
}
