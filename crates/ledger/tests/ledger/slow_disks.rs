//! On slow disks the ledger is slower and nothing worse, and afterwards as quick as before.

use std::time::Duration;

use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::checkpoints::{almost_checkpoint, save, start_generation};
use crate::world::*;

/// Restarts the leader, and waits for at most `allowed` until every node is ready.
fn restart_leader(world: &mut World, allowed: Duration) {
    world.start(world.leader_first()[0]);
    let deadline = world.now + allowed;
    while !world
        .running()
        .iter()
        .all(|&node| world.ledger(node).availability() == Availability::Ready)
    {
        assert!(world.now < deadline, "no leader after {allowed:?}");
        world.run_for(millis(10));
    }
}

/// How long the others take to replace a leader that dies. It is then started again.
fn failover(world: &mut World) -> Duration {
    let (leader, began) = (world.leader_first()[0], world.now);
    world.kill(leader);
    world.run_until("another leader", |world| {
        let leads = |&node: &usize| world.ledger(node).leader() == Some(NodeId(node as u32));
        world.running().iter().any(leads)
    });
    let took = world.now - began;
    world.start(leader);
    world.settle();
    took
}

#[test]
fn a_leader_is_elected_and_takes_input_however_long_a_sync_takes() {
    for sync in [millis(1200), seconds(4), seconds(10)] {
        for (seed, nodes) in (0..).zip([1, 2, 3, 3, 3, 5, 5, 9]) {
            let mut world = World::with(nodes, seed, |_| {});
            world.extra_sync = sync;
            restart_leader(&mut world, 40 * sync);
            world.run_for(10 * sync);
            let term = world.ledger(0).statistics().term;
            for sequence in 0..5 {
                let asked = world.ask(0, |ledger, now| ledger.submit(batch(sequence, None), now));
                world.run_for(6 * sync);
                assert_eq!(world.answers[&asked], acknowledged(0), "{nodes} nodes, {sync:?}");
            }
            assert_eq!(world.ledger(0).statistics().term, term, "the leader keeps its office");
        }
    }
}

#[test]
fn a_long_save_does_without_a_minority_of_slow_disks() {
    for nodes in [5, 7] {
        let mut world = World::new(nodes);
        start_generation(&mut world, None).unwrap();
        let cut = almost_checkpoint(&mut world, 0);
        let others = world.leader_first().into_iter().filter(|&node| node != 0);
        world.quick_disks = [0].into_iter().chain(others).take(nodes / 2 + 1).collect();
        world.extra_sync = millis(1400);
        let began = world.now;
        for index in 2..62 {
            save(&mut world, cut, 1, index, false).unwrap();
        }
        assert!(world.now < began + seconds(15), "the save took {:?}", world.now - began);
    }
}

#[test]
fn a_long_election_timeout_does_not_keep_requests_from_waiting_for_slow_disks() {
    let mut world = World::with(3, 0, |config| config.election_timeout = seconds(20));
    let sync = seconds(4);
    world.extra_sync = sync;
    world.run_for(10 * sync);
    for sequence in 0..5 {
        let asked = world.ask(0, |ledger, now| ledger.submit(batch(sequence, None), now));
        world.run_for(6 * sync);
        assert_eq!(world.answers[&asked], acknowledged(0));
    }
}

#[test]
fn once_disks_are_quick_again_a_failed_leader_is_replaced_as_soon_as_ever() {
    for seed in 0..10 {
        let mut world = World::with(3, seed, |_| {});
        world.extra_sync = seconds(4);
        restart_leader(&mut world, seconds(160));
        world.extra_sync = Duration::ZERO;
        world.run_for(seconds(15));
        assert!((0..3).all(|node| world.ledger(node).backoff().is_zero()));
        // An election begins within 2.02 timeouts of the last heartbeat.
        assert!(failover(&mut world) < millis(2100), "seed {seed}");
    }
}

#[test]
fn a_long_time_without_a_majority_does_not_delay_the_election_after_it() {
    for seed in 0..10 {
        let mut world = World::with(3, seed, |_| {});
        (0..3).for_each(|node| world.isolate(&[node]));
        world.run_for(seconds(600));
        world.cuts.clear();
        world.run_for(millis(2500));
        assert!(
            (0..3).all(|node| world.ledger(node).availability() == Availability::Ready),
            "seed {seed}"
        );
    }
}

/// Each of these takes just under half of a timeout that has backed off.
#[test]
fn requests_wait_for_their_entries_to_be_final_however_long_a_sync_takes() {
    for nodes in [1, 3] {
        for sync in [1900, 3400, 3900, 7000, 7900, 15_000].map(millis) {
            let mut world = World::new(nodes);
            world.extra_sync = sync;
            world.run_for(40 * sync);
            for epoch in 0..10 {
                let asked = world.ask(0, |ledger, now| ledger.close(Epoch(epoch), None, now));
                while world.owes(&asked) {
                    world.run_for(millis(50));
                }
                assert_eq!(world.answers[&asked], Ok(Reply::Done), "{nodes} nodes, {sync:?}");
            }
        }
    }
}

/// The close's entry and its record go ahead of the batch's.
#[test]
fn so_does_a_followers_batch_that_comes_with_a_close() {
    for nodes in [3, 5] {
        for sync in [1900, 3400, 3900, 7000, 7900, 15_000].map(millis) {
            let mut world = World::new(nodes);
            let follower = world.leader_first()[1];
            world.extra_sync = sync;
            world.run_for(40 * sync);
            for epoch in 0..8 {
                let asked = [
                    world.ask(follower, |ledger, now| ledger.submit(batch(epoch, None), now)),
                    world.ask(follower, |ledger, now| ledger.close(Epoch(epoch), None, now)),
                ];
                while asked.iter().any(|it| world.owes(it)) {
                    world.run_for(millis(50));
                }
                let answers = asked.map(|it| world.answers[&it].clone());
                assert!(answers.iter().all(Result::is_ok), "{nodes} nodes, {sync:?}: {answers:?}");
            }
        }
    }
}

/// A close takes an entry and its record, and may have to wait for the write that is under way. That is three.
#[test]
fn no_round_of_a_commit_just_misses_a_slow_write() {
    let (mut world, sync) = (World::new(3), seconds(4));
    let [_, follower, down] = world.leader_first()[..] else { unreachable!() };
    world.kill(down);
    (world.extra_sync, world.slowest_sync) = (sync, millis(1));
    world.run_for(10 * sync);
    let began = world.now;
    (0..8).for_each(|epoch| _ = world.close(follower, epoch).unwrap());
    let syncs = (world.now - began).div_duration_f64(8 * sync);
    assert!(syncs.round() <= 3.0, "each close took {syncs} syncs");
}
