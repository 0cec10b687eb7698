//! Busy is not dead. On links of finite speed, the cluster's own traffic makes queues. That must
//! cost no generation and no election, and background work must not make epochs late.

use std::time::Duration;

use tidewater_cluster::{Config, NodeId};

use crate::world::World;
use crate::{job, seconds};

const TARGET: Duration = Duration::from_millis(300);
const NODES: u32 = 48;

fn one_replica(config: &mut Config) {
    config.checkpoints.chunk_bytes = 4 << 20;
    config.checkpoints.every_bytes_per_node = 512 << 10;
}

fn two_replicas(config: &mut Config) {
    one_replica(config);
    config.replicas = 2;
}

/// Puts every fifth machine on a crowded host, which leaves it far less of the network than the rest
/// have. An epoch's own messages are too small for that to matter.
fn crowd(world: &mut World, megabits: u32) {
    (0..NODES).for_each(|node| world.cap_link(node, if node % 5 == 2 { megabits } else { 200 }));
}

/// Loads so many batches through `node`, as fast as it takes them, and waits for the announcement.
fn load(world: &mut World, node: u32, batches: u64) {
    for batch in (0..batches).map(job::cargo) {
        while world.request(node, |node, now| node.submit(batch.clone(), now)).is_err() {
            world.run_for(Duration::from_millis(100));
        }
    }
    let epoch = world.send_epoch(node);
    while world.node(node).announcements().get(epoch).is_none() {
        assert!(world.now < seconds(600), "{:#?}", world.node(node).status());
        world.run_for(seconds(1));
    }
}

/// Closes an epoch each second, and returns the latencies of those that missed the target.
fn late_epochs(world: &mut World, node: u32, epochs: u32) -> Vec<Duration> {
    let began = world.now;
    let latency = |due: Duration| {
        let epoch = world.send_rows(node);
        world.run_until(|world| world.now >= due);
        world.close(node, epoch);
        world.run_until(|world| world.node(node).announcements().get(epoch).is_some());
        world.now - due
    };
    (1..=epochs).map(|n| began + n * seconds(1)).map(latency).filter(|&it| it > TARGET).collect()
}

fn term(world: &World) -> u64 {
    world.node(0).ledger().statistics().term
}

#[test]
fn a_load_that_fills_some_links_costs_no_generation_and_no_election() {
    let mut world = World::running(job::keeping_cargo(), NODES, two_replicas);
    let (leader, first_term) = (world.leader(0), term(&world));
    crowd(&mut world, 10);
    world.cap_link(leader, 50);
    load(&mut world, leader, 256);
    late_epochs(&mut world, leader, 10);
    assert_eq!((world.generations.len(), term(&world)), (2, first_term));
}

#[test]
fn one_replicas_restore_does_not_make_stragglers_of_the_nodes_that_serve_it() {
    let mut world = World::running(job::keeping_cargo(), NODES, two_replicas);
    let leader = world.leader(0);
    load(&mut world, leader, 256);
    crowd(&mut world, 2);
    world.cap_link(leader, 200);
    assert_eq!(late_epochs(&mut world, leader, 5), []);

    world.kill_process(if leader == 1 { 3 } else { 1 });
    let late = late_epochs(&mut world, leader, 60);
    assert_eq!(world.generations.len(), 3, "one failure is one generation; late: {late:?}");
    assert!(late.iter().all(|&it| it < seconds(1)), "a replica was always serving: {late:?}");
}

#[test]
fn checkpoints_on_slow_links_make_no_epoch_late() {
    let run = |(replicas, megabits): (usize, u32)| {
        let tune = [one_replica, two_replicas][replicas - 1];
        let mut world = World::running(job::keeping_cargo(), 8, tune);
        load(&mut world, 0, 256);
        (0..8).for_each(|node| world.cap_link(node, megabits));
        let late = late_epochs(&mut world, 0, 170);
        assert!(world.node(0).status().checkpoint.unwrap().epoch.0 > 0, "none was saved");
        (late, world.generations.len() - replicas)
    };
    let outcomes = [(1, 100), (2, 100), (1, 25)].map(run);
    assert!(
        outcomes.iter().all(|it| *it == (vec![], 0)),
        "late, and new generations: {outcomes:?}"
    );
}

#[test]
fn a_restore_that_takes_over_a_minute_is_not_overtaken_by_the_other_replicas_checkpoints() {
    let mut world = World::running(job::keeping_cargo(), 12, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (2, 10);
        config.checkpoints.keeps_undo = false;
    });
    let leader = world.leader(0);
    load(&mut world, leader, 256);
    late_epochs(&mut world, leader, 20);
    // Each of its many small chunks takes a long round trip.
    world.slow_down((leader + 1) % 12, 1, 347);
    world.kill_process((leader + 3) % 12);
    late_epochs(&mut world, leader, 80);
    assert_eq!(world.generations.len(), 3);
    assert!(world.node(leader).ledger().state().checkpoints().first_untrimmed().0 < 50);

    world.slow_down((leader + 1) % 12, 1, 1);
    late_epochs(&mut world, leader, 30);
    assert_eq!(world.generations.len(), 3);
    assert!(world.node(leader).status().checkpoint.unwrap().epoch.0 > 80);
}

/// How long the two followers of a leader that is cut off take to elect another, if for so long
/// they are told that bytes still come from it.
fn time_to_replace_a_leader(trickles_for: Duration) -> Duration {
    let mut world = World::new(3, |_| {});
    let (leader, began) = (world.leader(0), world.now);
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    world.cuts.extend(followers.iter().flat_map(|&node| [(leader, node), (node, leader)]));
    while world.node(followers[0]).ledger().leader().is_none_or(|it| it.0 == leader) {
        assert!(world.now < began + seconds(30));
        for node in
            followers.into_iter().filter(|_| world.now < began + trickles_for).collect::<Vec<_>>()
        {
            world.act(node, |node, now| node.link_is_backed_up(NodeId(leader), now));
        }
        world.run_for(Duration::from_millis(50));
    }
    world.now - began
}

#[test]
fn bytes_that_trickle_from_a_silent_leader_excuse_it_only_while_they_come_and_not_for_long() {
    let [never, briefly, always] = [0, 2, 30].map(seconds).map(time_to_replace_a_leader);
    assert!(never < seconds(2) && always < seconds(6), "{never:?}, {always:?}");
    assert!(briefly > Duration::from_millis(2900) && briefly < seconds(4), "{briefly:?}");
}

/// Uploads fill the leader's link, so that it hears nothing for 1.7 s. From this tenth of a second on, its
/// transport sees that its peers' bytes are queued.
fn keeps_office_behind_uploads(seen_from: u32) -> bool {
    let mut world = World::new(5, |_| {});
    world.finish_epochs(0, 1);
    world.run_for(seconds(5));
    let leader = world.leader(0);
    let (term, peers) = (world.node(leader).ledger().term(), (0..5).filter(|&it| it != leader));
    world.cuts.extend(peers.clone().map(|peer| (peer, leader)));
    for tenth in 0..17 {
        world.trickle_upload(leader, 25 << 10);
        for peer in peers.clone().filter(|_| tenth >= seen_from) {
            world.act(leader, |node, now| node.link_is_backed_up(NodeId(peer), now));
        }
        world.run_for(seconds(1) / 10);
    }
    world.cuts.clear();
    world.run_for(seconds(5));
    world.node(leader).ledger().term() == term
}

#[test]
fn a_leader_that_soon_sees_its_peers_queue_behind_its_uploads_keeps_office() {
    assert!(keeps_office_behind_uploads(5));
}

#[test]
fn a_leader_whose_uploads_hold_up_every_reply_for_a_second_keeps_office() {
    assert!(keeps_office_behind_uploads(12), "there was an election");
}

#[test]
fn uploads_do_not_keep_a_leader_in_office_that_is_cut_off_from_its_peers() {
    for (is_heard, longest) in [(false, 2), (true, 6)] {
        let mut world = World::new(5, |_| {});
        let (leader, began) = (world.leader(0), world.now);
        for peer in (0..5).filter(|&it| it != leader) {
            world.cuts.extend([(peer, leader)]);
            world.cuts.extend((!is_heard).then_some((leader, peer)));
        }
        while world.node((leader + 1) % 5).ledger().leader().is_none_or(|it| it.0 == leader) {
            assert!(world.now < began + seconds(longest), "heard: {is_heard}");
            world.trickle_upload(leader, 100 << 10);
            world.run_for(seconds(1) / 10);
        }
    }
}

#[test]
fn uploads_that_never_end_hide_no_death_and_no_broken_link() {
    for is_death in [true, false] {
        let mut world = World::new(5, |_| {});
        let leader = world.leader(0);
        let (gateway, other) = ((leader + 1) % 5, (leader + 2) % 5);
        world.trickle_upload(gateway, 100 << 10);
        world.finish_epochs(leader, 2);
        let began = world.now;
        if is_death {
            world.pause(gateway, true);
        } else {
            world.cuts.extend([(gateway, other), (other, gateway)]);
        }
        let epoch = world.send_epoch(leader);
        while world.node(leader).announcements().get(epoch).is_none() {
            assert!(world.now < began + seconds(if is_death { 4 } else { 12 }));
            world.trickle_upload(gateway, 100 << 10);
            world.run_for(Duration::from_millis(100));
        }
    }
}
