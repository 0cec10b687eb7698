//! While an epoch is overdue, a minority that fails a checkup loses its workers, and nobody else does.

use std::time::Duration;

use tidewater_progress::Epoch;

use crate::world::{Packet, World};
use crate::{job, seconds};

/// Five nodes that pass their input on as records, from the leader on.
fn carrying_freight() -> (World, [u32; 5]) {
    let mut world = World::running(job::passing_freight(), 5, |config| {
        config.checkpoints.chunk_bytes = 4 << 20
    });
    world.run_for(seconds(5));
    let nodes = [0, 1, 2, 3, 4].map(|it| (world.leader(0) + it) % 5);
    (world, nodes)
}

fn time_to_announce(world: &mut World, node: u32, epoch: Epoch) -> Duration {
    let began = world.now;
    while world.node(node).announcements().get(epoch).is_none() {
        assert!(world.now < began + seconds(120), "{:#?}", world.node(node).status());
        world.run_for(Duration::from_millis(100));
    }
    world.now - began
}

/// How long after its close an epoch of 40 MB is announced, if the `thin` nodes receive only 2 Mbit/s
/// once it is stored.
fn large_epoch(world: &mut World, taker: u32, thin: &[u32]) -> Duration {
    (0..5).for_each(|node| world.slow_down(node, u64::MAX, 1));
    for batch in (0..4).map(|sequence| job::freight(10, sequence)) {
        world.request(taker, |node, now| node.submit(batch, now)).unwrap();
    }
    (0..5).for_each(|node| world.slow_down(node, 1, 1));
    thin.iter().for_each(|&node| world.cap_downlink(node, 2));
    world.close_empty_epochs(taker, 1);
    time_to_announce(world, taker, Epoch(0))
}

#[test]
fn two_nodes_of_five_on_thin_links_lose_their_workers_even_if_one_leads() {
    for places in [[1, 2], [0, 1], [0, 3]] {
        let (mut world, nodes) = carrying_freight();
        let thin = places.map(|it| nodes[it]);
        let took = large_epoch(&mut world, nodes[4], &thin);
        assert!(took < seconds(30), "a sound majority waited for {thin:?}, for {took:?}");
        assert!(world.members(nodes[4]).iter().all(|node| !thin.contains(node)));
    }
}

/// Little input is waiting, and the thin nodes' late answers are half of the leader's round trips.
#[test]
fn nor_do_they_hold_up_a_replay_behind_long_queues() {
    let (mut world, [leader, one, other, restarted, _]) = carrying_freight();
    for batch in (0..8).map(|sequence| job::freight(3, sequence)) {
        world.request(leader, |node, now| node.submit(batch, now)).unwrap();
        world.finish_epochs(leader, 1);
    }
    for (node, listens_every) in [(one, 370), (other, 410)] {
        world.cap_downlink(node, 1);
        world.slow_down(node, 1, listens_every);
    }
    world.start(restarted);
    world.run_for(seconds(1));
    let epoch = world.send_epoch(leader);
    let took = time_to_announce(&mut world, leader, epoch);
    assert!(took < seconds(25), "a sound majority waited for {took:?}");
    assert!(world.members(leader).iter().all(|node| ![one, other].contains(node)));
}

#[test]
fn thin_links_that_a_majority_shares_cost_no_generation_and_no_election() {
    for first_thin in [0, 2] {
        let (mut world, nodes) = carrying_freight();
        assert!(large_epoch(&mut world, nodes[1], &nodes[first_thin..]) > seconds(15));
        assert_eq!((world.generations.len(), world.leader(nodes[1])), (1, nodes[0]));
    }
}

#[test]
fn the_frozen_workers_of_a_whole_minority_are_moved_at_once() {
    for (count, places) in [(5, &[0, 3][..]), (9, &[1, 2, 5, 8])] {
        let mut world = World::new(count, |_| {});
        let leader = world.leader(0);
        world.finish_epochs(leader, 2);
        places.iter().for_each(|it| world.slow_down((leader + it) % count, u64::MAX, 1));
        let epoch = world.send_epoch(leader);
        assert!(time_to_announce(&mut world, leader, epoch) < seconds(10));
        let reason = &world.node(leader).status().generations[0].reason;
        assert!(reason.contains("its workers have finished no step"), "{reason}");
    }
}

/// Sends an epoch in which worker 0 takes one step of 14 s, wherever it is. Returns the generations that this cost.
fn epoch_with_a_long_step(world: &mut World, leader: u32) -> usize {
    let holder = |world: &World| (0..5).find(|&it| world.workers_of(it).contains(&0));
    let (before, mut epoch) = (world.generations.len(), None);
    loop {
        // All are held for a moment, since it is not yet known where a new generation puts that worker.
        (0..5).for_each(|node| world.slow_down(node, u64::MAX, 1));
        world.run_for(Duration::from_millis(300));
        let (busy, generations) = (holder(world), world.generations.len());
        (0..5).filter(|&it| Some(it) != busy).for_each(|node| world.slow_down(node, 1, 1));
        let epoch = *epoch.get_or_insert_with(|| world.send_epoch(leader));
        let end = world.now + seconds(14);
        world.run_until(|world| world.now >= end || world.generations.len() > generations);
        if world.now >= end {
            world.slow_down(busy.unwrap(), 1, 1);
            assert!(time_to_announce(world, leader, epoch) < seconds(1));
            return world.generations.len() - before;
        }
        assert!(generations < before + 3, "the step is begun again and again");
    }
}

#[test]
fn a_job_whose_steps_are_long_is_moved_only_once() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    assert_eq!([(); 2].map(|()| epoch_with_a_long_step(&mut world, leader)), [1, 0]);
}

#[test]
fn frozen_workers_are_not_moved_to_a_node_whose_idle_threads_are_frozen() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    let [member, spare] = [1, 2].map(|it| (leader + it) % 5);
    world.finish_epochs(leader, 2);
    world.kill_process(spare);
    world.finish_epochs(leader, 2);
    world.slow_down(member, u64::MAX, 1);
    // Behind a backlog, a node that returns gets no workers until a generation is needed anyway.
    world.send_epoch(leader);
    let epoch = world.send_epoch(leader);
    world.start(spare);
    world.slow_down(spare, u64::MAX, 1);
    world.act(spare, |node, _| node.set_idle_threads_answer(false));
    let took = time_to_announce(&mut world, leader, epoch);
    assert!(took < seconds(15), "{took:?}");
}

#[test]
fn a_mended_replica_does_not_wait_for_a_frozen_one() {
    let mut world =
        World::new(5, |config| (config.replicas, config.checkpoints.every_epochs) = (2, 2));
    let leader = world.leader(0);
    world.finish_epochs(leader, 5);
    world.run_for(seconds(5));
    let status = world.node(leader).status();
    assert!(status.checkpoint.is_some() && status.generations.len() == 2);
    for generation in status.generations {
        let node = generation.nodes.iter().find(|it| it.0 != leader).unwrap();
        world.slow_down(node.0, u64::MAX, 1);
    }
    let [.., epoch] = [(); 3].map(|()| world.send_epoch(leader));
    let took = time_to_announce(&mut world, leader, epoch);
    assert!(took < seconds(15), "{took:?}");
}

/// The leader's round trips are long now and then, which ends the tests of links and clears their times.
#[test]
fn checkups_take_at_most_a_tenth_of_slow_links_though_they_keep_beginning_again() {
    let (mut world, [leader, ..]) = carrying_freight();
    (0..5).for_each(|node| world.slow_down(node, u64::MAX, 1));
    world.request(leader, |node, now| node.submit(job::freight(10, 0), now)).unwrap();
    world.close_empty_epochs(leader, 1);
    // Ballast then takes 0.8 s to come back.
    world.cap_downlink(leader, 2);
    world.run_for(seconds(10));
    world.overheard = Some(Vec::new());
    for listens_every in [1, 150].repeat(10) {
        world.slow_down(leader, u64::MAX, listens_every);
        world.run_for(seconds(3));
    }
    let has_ballast = |(from, _, packet): &&(u32, u32, Packet)| {
        matches!(packet, Packet::Control(it, _) if *from == leader && it.size() > 100_000)
            && format!("{packet:?}").contains("Checkup {")
    };
    let sent = world.overheard.iter().flatten().filter(has_ballast).count();
    assert!((1..=8).contains(&sent), "{sent} checkups in a minute carried ballast");
}
