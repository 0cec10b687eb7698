//! A handover to another build ends the workers only once the disks have shown that they can do without.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_cluster::ledger::{self, Availability, Build, NewBuild, Resize, Stage};
use tidewater_cluster::{Config, DiskRequest, Failure, Reply};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

const JOB_CHANGE: NewBuild =
    NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };

/// The batches are more than a node's cache holds.
fn with_input(nodes: u32) -> World {
    let mut world = World::new(nodes, |config| config.ledger.max_pending_bytes = 2 << 20);
    for batch in (0..8).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(0, 1);
    world.run_for(seconds(5));
    world
}

fn ask(world: &mut World, new: NewBuild) -> Result<Reply, Failure> {
    world.request(0, |node, now| node.change_build(Some(new), now))
}

fn is_check(request: &DiskRequest) -> bool {
    matches!(request, DiskRequest::GetFragment { is_check: true, .. })
}

#[test]
fn an_upgrade_is_refused_if_only_its_read_back_shows_that_the_workers_hold_the_last_copy() {
    let mut world = with_input(5);
    world.lose_for_good();
    (1..5).for_each(|node| world.lose_fragments_unseen(node));
    let (upgrade, before) =
        (NewBuild { gives_equal_answers: true, ..JOB_CHANGE }, world.generations.len());
    assert_eq!(ask(&mut world, upgrade), Err(Failure::Ledger(ledger::Failure::Unreadable)));
    world.run_for(seconds(1));
    assert_eq!(world.generations.len(), before);

    world.close_empty_epochs(0, 2);
    world.run_until(|world| world.node(0).status().unreadable_blobs == 0);
    world.close_empty_epochs(0, 3);
    assert!(ask(&mut world, upgrade).is_ok());
}

/// The workers have replayed the input, and have yet to give their first chunks.
fn about_to_save_for_a_job_change() -> World {
    let mut world = with_input(3);
    (0..3).for_each(|node| world.slow_saves(node, seconds(8)));
    ask(&mut world, JOB_CHANGE).unwrap();
    world.run_for(seconds(2));
    world.lose_for_good();
    world
}

#[test]
fn to_call_off_a_job_change_does_not_end_the_workers_that_are_saving_the_last_copy() {
    for is_loss_known in [false, true] {
        let mut world = about_to_save_for_a_job_change();
        (0..3).for_each(|node| world.lose_fragments_unseen(node));
        if is_loss_known {
            (0..3).for_each(|node| world.delete_fragments(node));
            world.run_until(|world| world.node(0).status().unreadable_blobs > 0);
        }
        let answer = world.request(0, |node, now| node.change_build(None, now));
        (0..3).for_each(|node| world.slow_saves(node, seconds(0)));
        if answer.is_ok() {
            world.run_for(seconds(10));
            world.close_empty_epochs(0, 2);
            world.run_for(seconds(30));
        } else {
            world.run_until(|world| world.node(0).status().builds.build == JOB_CHANGE.build);
        }
        assert_eq!(world.node(0).status().unreadable_blobs, 0, "the last copy is gone");
        assert_eq!(answer, Err(Failure::Ledger(ledger::Failure::Unreadable)));
    }
}

#[test]
fn a_handover_that_has_begun_is_not_refused_when_it_is_repeated_while_data_is_unreadable() {
    let mut world = about_to_save_for_a_job_change();
    (0..3).for_each(|node| world.delete_fragments(node));
    world.run_until(|world| world.node(0).status().unreadable_blobs > 0);
    let before = world.generations.len();
    assert_eq!(ask(&mut world, JOB_CHANGE), Ok(Reply::Recorded));
    let other = NewBuild { build: Build(8), ..JOB_CHANGE };
    assert_eq!(ask(&mut world, other), Err(Failure::Ledger(ledger::Failure::Unreadable)));
    world.run_for(seconds(1));
    assert_eq!(world.generations.len(), before);
}

#[test]
fn a_minority_that_is_down_or_hung_or_has_lost_its_fragments_delays_no_handover() {
    let faults: [fn(&mut World, u32); 3] =
        [World::kill, |world, node| world.hang(node, is_check), World::lose_fragments_unseen];
    for fault in faults {
        let mut world = with_input(5);
        let leader = world.leader(0);
        (1..5).filter(|&it| it != leader).take(2).for_each(|node| fault(&mut world, node));
        let began = world.now;
        assert!(ask(&mut world, JOB_CHANGE).is_ok());
        assert!(world.now < began + seconds(1));
        world.run_until(|world| world.node(0).status().builds.build == JOB_CHANGE.build);
    }
}

#[test]
fn a_read_back_that_outlasts_a_request_goes_on_while_that_is_repeated() {
    let mut world = with_input(3);
    world.slow_checks(seconds(4));
    let (began, before) = (world.now, world.generations.len());
    while let Err(failure) = ask(&mut world, JOB_CHANGE) {
        assert!(matches!(failure, Failure::ReadingBack { .. }), "{failure}");
        assert_eq!(world.generations.len(), before);
        assert!(world.now < began + seconds(30));
    }
    assert!(world.now > began + seconds(15));
}

#[test]
fn a_request_that_is_not_repeated_has_no_effect_and_its_read_back_does_not_count_later() {
    let mut world = with_input(3);
    world.slow_checks(seconds(4));
    assert!(matches!(ask(&mut world, JOB_CHANGE), Err(Failure::ReadingBack { .. })));
    world.run_for(seconds(30));
    assert_eq!(world.node(0).status().builds.fence, None);

    world.slow_checks(seconds(0));
    world.run_for(seconds(5));
    world.lose_for_good();
    (0..3).for_each(|node| world.lose_fragments_unseen(node));
    assert_eq!(ask(&mut world, JOB_CHANGE), Err(Failure::Ledger(ledger::Failure::Unreadable)));
}

/// A job change is interrupted while the nodes read back, and `resume` is run on another node.
fn interrupt_and_resume(is_hang_up_seen: bool) {
    let mut world = with_input(3);
    world.slow_checks(seconds(1) / 2);
    let ticket = world.act(0, |node, now| node.change_build(Some(JOB_CHANGE), now));
    world.run_for(seconds(1) / 10);
    if is_hang_up_seen {
        world.act(0, |node, now| node.withdraw(ticket, now));
    }
    world.request(1, |node, now| node.change_build(None, now)).unwrap();
    world.run_for(seconds(4));
    let builds = world.node(0).status().builds;
    assert!(builds.fence.is_none() && builds.build != JOB_CHANGE.build, "the handover went on");
}

#[test]
fn a_handover_that_is_interrupted_while_it_is_held_back_does_not_outlast_a_resume() {
    interrupt_and_resume(true);
}

#[test]
fn a_handover_whose_command_vanishes_unseen_does_not_outlast_a_resume() {
    interrupt_and_resume(false);
}

#[test]
fn a_handover_that_a_resume_has_overtaken_is_refused_and_may_be_asked_for_again() {
    let mut world = with_input(3);
    world.slow_checks(seconds(1) / 2);
    let ticket = world.act(0, |node, now| node.change_build(Some(JOB_CHANGE), now));
    world.request(1, |node, now| node.change_build(None, now)).unwrap();
    assert_eq!(world.request(0, |_, _| ticket), Err(Failure::Ledger(ledger::Failure::CalledOff)));
    ask(&mut world, JOB_CHANGE).unwrap();
}

#[test]
fn a_late_request_replaces_no_later_handover_and_a_repeated_one_succeeds() {
    let mut world = with_input(3);
    (0..3).for_each(|node| world.slow_saves(node, seconds(8)));
    let mut ask_as_of_0 =
        |new| world.request(0, |node, now| node.change_build_as_of(0, Some(new), now));
    ask_as_of_0(JOB_CHANGE).unwrap();
    let other = NewBuild { build: ledger::Build(JOB_CHANGE.build.0 + 1), ..JOB_CHANGE };
    assert_eq!(ask_as_of_0(other), Err(Failure::Ledger(ledger::Failure::CalledOff)));
    ask_as_of_0(JOB_CHANGE).unwrap();
}

#[test]
fn a_resume_whose_command_vanishes_unseen_calls_off_no_later_handover() {
    let mut world = with_input(3);
    (0..3).for_each(|node| world.slow_saves(node, seconds(8)));
    ask(&mut world, JOB_CHANGE).unwrap();
    world.slow_checks(seconds(1) / 2);
    world.act(1, |node, now| node.change_build(None, now));
    world.run_for(seconds(1) / 10);
    ask(&mut world, JOB_CHANGE).unwrap();
    world.run_for(seconds(4));
    let builds = world.node(0).status().builds;
    let goes_on = builds.next.unwrap_or(builds.build) == JOB_CHANGE.build;
    assert!(goes_on, "the later handover was called off");
}

#[test]
fn a_node_that_hears_too_few_of_the_others_sends_the_operator_to_another() {
    let mut world = with_input(9);
    let leader = world.leader(0);
    let asked = (leader + 1) % 9;
    world.cuts.extend((0..9).filter(|&it| it != leader).map(|it| (it, asked)));
    let answer = world.request(asked, |node, now| node.change_build(Some(JOB_CHANGE), now));
    let no_majority = ledger::Failure::Unavailable(Availability::NoMajority);
    assert_eq!(answer, Err(Failure::Ledger(no_majority)));
    assert!(world.request(leader, |node, now| node.change_build(Some(JOB_CHANGE), now)).is_ok());
}

#[test]
fn a_job_change_does_not_wait_for_a_broken_replica_that_waits_for_a_sound_ones_nodes() {
    let mut world = World::running(job::hearing_closes(), 4, |config| {
        (config.replicas, config.checkpoints.replay_budget) = (2, seconds(1000));
    });
    world.run_for(seconds(5));
    // An epoch is so slow that no sound replica is restarted until there has been a checkpoint.
    (0..4).for_each(|node| world.hang_saves(node, true));
    (0..4).for_each(|node| world.slow_down(node, u64::MAX, 1));
    let epoch = world.send_epoch(0);
    world.run_for(seconds(9));
    (0..4).for_each(|node| world.slow_down(node, 1, 1));
    world.run_until(|world| world.node(0).announcements().get(epoch).is_some());
    let leader = world.leader(0);
    ask(&mut world, JOB_CHANGE).unwrap();
    world.run_for(seconds(5));

    // After this, neither replica has enough of its home left, but the second is still sound.
    let add = vec![world.add_machine(), world.add_machine()];
    let resize = Resize { add, remove: Vec::new() };
    world.request(leader, |node, now| node.resize(resize, now)).unwrap();
    world.run_until(|world| {
        let membership = world.node(leader).ledger().state().membership();
        membership.stage() == Stage::Stable && membership.voter_count() == 6
    });
    (0..4).for_each(|node| world.hang_saves(node, false));
    world.kill(if leader == 0 { 2 } else { 0 });
    world.kill(5);
    world.run_until(|world| world.node(leader).status().builds.build == JOB_CHANGE.build);
}

#[test]
fn after_a_plain_upgrade_no_node_is_ready_until_the_trial_has_passed() {
    for nodes in [1, 3, 5] {
        let tune = if nodes == 5 { |it: &mut Config| it.replicas = 2 } else { |_: &mut _| {} };
        let mut world = World::running(job::doing_chores(), nodes, tune);
        world.finish_epochs(0, 3);
        ask(&mut world, NewBuild { gives_equal_answers: true, ..JOB_CHANGE }).unwrap();
        world.run_until(|world| world.node(0).ledger().state().builds().is_on_trial());
        world.build.0 = JOB_CHANGE.build;
        for node in 0..nodes {
            world.kill(node);
            world.start(node);
            world.slow_down(node, u64::MAX, 1);
        }
        let ready = |it: &World| (0..nodes).filter(|&n| it.node(n).ready(it.now).is_ok()).count();
        world.run_for(seconds(10));
        assert_eq!((world.node(0).serving(), ready(&world)), (Ok(()), 0));
        (0..nodes).for_each(|node| world.slow_down(node, 1, 1));
        world.run_for(seconds(3));
        assert_eq!(ready(&world), nodes as usize);
    }
}

/// A long replay has several cuts, and none whose digest is not the recorded one can be sealed.
#[test]
fn a_changed_job_replays_past_the_cuts_at_which_its_digests_differ() {
    let fails = Arc::new(AtomicBool::new(false));
    let mut world = World::running(job::failing_while(fails.clone()), 3, |config| {
        config.checkpoints.every_bytes_per_node = 200;
    });
    (0..3).for_each(|node| world.hang_saves(node, true));
    for _ in 0..8 {
        world.finish_epochs(0, 1);
        world.run_for(seconds(11));
    }
    fails.store(true, Ordering::Relaxed);
    let failed = world.send_epoch(0);
    world.run_until(|world| world.node(0).ledger().state().builds().is_fenced(failed));
    let (build, resumes) =
        (Some(JOB_CHANGE.build), world.node(0).ledger().state().builds().resumes);
    let allow = |it: &mut tidewater_ledger::Ledger, now| it.allow_new_history(build, resumes, now);
    world.request(0, |node, now| node.ask_ledger(allow, now)).unwrap();
    ask(&mut world, JOB_CHANGE).unwrap();
    world.run_until(|world| world.node(0).status().builds.build == JOB_CHANGE.build);
    assert!(world.node(0).status().checkpoint.is_none());

    world.build.0 = JOB_CHANGE.build;
    (0..3).for_each(|node| world.kill(node));
    for node in 0..3 {
        world.hang_saves(node, false);
        world.start_running(node, job::differing_in(Epoch(0)..Epoch(7)));
    }
    world.run_until(|world| world.node(0).status().checkpointing.is_some_and(|it| it.0 < 5));
    world.finish_epochs(0, 1);
}

#[test]
fn a_node_that_comes_late_to_an_upgrade_gets_workers_only_once_the_new_build_has_saved() {
    let mut world = World::running(job::keeping_cargo(), 3, |config| {
        config.checkpoints.chunk_bytes = 64 << 10;
    });
    let saved_by = |world: &World| world.node(0).ledger().state().checkpoint()?.build();
    for batch in (0..80).map(job::cargo) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    while saved_by(&world).is_none() {
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    world.finish_epochs(0, 1);
    ask(&mut world, NewBuild { gives_equal_answers: true, ..JOB_CHANGE }).unwrap();
    world.run_until(|world| world.node(0).ledger().state().builds().is_on_trial());
    (0..3).for_each(|node| world.kill(node));
    world.build.0 = JOB_CHANGE.build;
    let before = world.generations.len();
    (0..2).for_each(|node| world.start(node));
    world.run_until(|world| world.generations.len() > before);
    world.start(2);
    world.run_for(seconds(20));

    while saved_by(&world) != Some(JOB_CHANGE.build) {
        assert_eq!(world.generations.len(), before + 1, "the old checkpoint is restored again");
        world.finish_epochs(0, 1);
        world.run_for(seconds(1));
    }
    world.run_until(|world| world.members(0).len() == 3);
}
