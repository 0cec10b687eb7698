//! The guards on relieving a straggler. The plain cases are in `main.rs`, and shared load in `busy.rs`.

use std::time::Duration;

use tidewater_cluster::{Config, NodeStatus};

use crate::world::{WORKERS, World};
use crate::{job, members_after_a_minute, seconds};

fn tight_target(config: &mut Config) {
    config.latency_target = Duration::from_millis(50);
}

#[test]
fn a_relief_that_has_not_helped_is_not_followed_by_another_until_its_back_off_is_over() {
    let mut world = World::new(17, tight_target);
    let leader = world.leader(0);
    let has_workers = |it: &&NodeStatus| it.workers > 0 && it.node.0 != leader;
    let slow =
        Vec::from_iter(world.node(0).status().nodes.iter().filter(has_workers).map(|it| it.node.0));
    slow[..2].iter().for_each(|&node| world.slow_down(node, 1, 97));
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 16);
    let reason = &world.node(leader).status().generations[0].reason;
    assert!(
        reason.contains("its round trips take") && reason.contains("moving should"),
        "{reason}"
    );
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 15);
}

#[test]
fn a_relief_that_has_helped_does_not_delay_the_next() {
    let mut world = World::new(17, |_| {});
    let leader = world.leader(0);
    for (slow, left) in [(leader + 1, 16), (leader + 2, 15)] {
        world.slow_down(slow % 17, 1, 47);
        world.run_for(seconds(6));
        assert_eq!(world.members(leader).len(), left);
        world.finish_epochs(leader, 1);
        world.run_for(seconds(15));
    }
}

#[test]
fn the_only_replica_that_keeps_up_is_not_restarted_for_a_straggler() {
    let mut world = World::new(8, |config| {
        tight_target(config);
        config.replicas = 2;
    });
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    (0..8).filter(|node| node % 2 != leader % 2).for_each(|node| world.slow_down(node, 1500, 1));
    world.slow_down((leader + 2) % 8, 1, 47);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 8);
}

/// How many epochs pass before a starved member loses its workers, if under ten do. Its replica takes over
/// the latency target with each, and under a period.
fn epochs_until_relief_beside_another_replica(nodes: u32) -> Option<usize> {
    let mut world = World::new(nodes, |config| {
        tight_target(config);
        config.replicas = 2;
    });
    let leader = world.leader(0);
    let slow = (leader + 1) % nodes;
    world.finish_epochs(leader, 2);
    world.run_for(seconds(5));
    world.steal_from(slow, 70);
    world.slow_down(slow, 60, 1);
    (1..10).find(|_| {
        let next = world.now + seconds(1);
        world.send_epoch(leader);
        world.run_until(|world| world.now >= next);
        !world.members(leader).contains(&slow)
    })
}

#[test]
fn beside_a_replica_that_is_on_time_a_straggler_goes_after_a_few_epochs_unless_its_own_needs_it() {
    let epochs = [8, 4].map(epochs_until_relief_beside_another_replica);
    assert!(matches!(epochs, [Some(3..=4), None]), "{epochs:?}");
}

#[test]
fn a_slow_client_does_not_shield_the_straggler_that_it_sends_to() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    let slow = (leader + 1) % 5;
    for second in 0..25 {
        if second == 5 {
            world.slow_down(slow, 1, 197);
        }
        world.trickle_upload(slow, 100 << 10);
        world.send_epoch(leader);
        world.run_for(seconds(1));
    }
    assert!(!world.members(leader).contains(&slow));
}

#[test]
fn nor_does_a_little_input_that_the_straggler_is_slow_to_store() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    let slow = (leader + 1) % 5;
    for second in 0..25 {
        if second == 5 {
            world.slow_down(slow, 1, 397);
        }
        world.act(slow, |node, now| node.submit(job::ballast_of(100, second), now));
        world.send_epoch(leader);
        world.run_for(seconds(1));
    }
    assert!(!world.members(leader).contains(&slow));
}

#[test]
fn heavy_input_that_is_steady_and_a_slow_client_shield_no_straggler() {
    for is_leader in [false, true] {
        let mut world = World::new(9, |_| {});
        let leader = world.leader(0);
        let (gateway, slow) = ((leader + 1) % 9, if is_leader { leader } else { (leader + 2) % 9 });
        (0..9).for_each(|node| world.cap_link(node, 200));
        let mut ballast = (0..).map(job::ballast);
        let mut run_until = |world: &mut World, end: Duration| {
            while world.now < end {
                let next = world.now + seconds(1);
                world.trickle_upload(gateway, 100 << 10);
                world.request(gateway, |node, now| node.submit(ballast.next().unwrap(), now)).ok();
                world.send_epoch(gateway);
                world.run_until(|world| world.now >= next);
            }
        };
        run_until(&mut world, seconds(20));
        world.slow_down(slow, 1, 197);
        run_until(&mut world, seconds(35));
        assert!(world.leader(gateway) != slow && !world.members(gateway).contains(&slow));
    }
}

/// Three nodes run two replicas, so node 1 has as many workers as the other two together. A machine
/// must be three times slower than the rest to stand out.
#[test]
fn a_node_that_stands_out_only_for_having_twice_the_workers_is_no_straggler() {
    let is_relieved = |paces: [u64; 3]| {
        let mut world = World::new(3, |config| config.replicas = 2);
        assert_eq!(world.node(0).status().nodes[1].workers, WORKERS);
        (0..).zip(paces).for_each(|(node, every)| world.share_one_core(node, every));
        for _ in 0..60 {
            let next = world.now + seconds(1);
            world.send_epoch(0);
            world.run_until(|world| world.now >= next);
        }
        world.generations.len() > 2
    };
    assert_eq!([[12, 30, 12], [6, 60, 6]].map(is_relieved), [false, true]);
}

/// One node's link is too slow for what a producer sends it, and no signal shows that another's few
/// workers are slow.
#[test]
fn stragglers_that_are_not_relieved_make_epochs_late_and_nothing_worse() {
    let mut world = World::new(9, |_| {});
    let leader = world.leader(0);
    let [clogged, slow] = [1, 3].map(|it| (leader + it) % 9);
    world.cap_link(clogged, 3);
    world.slow_down(slow, 2000, 1);
    for batch in (0..15).map(job::ballast) {
        world.act(clogged, |node, now| node.submit(batch, now));
        world.finish_epochs(leader, 1);
    }

    // Workers that do not run at all look like one long step of the job.
    world.slow_down(slow, u64::MAX, 1);
    world.send_epoch(leader);
    world.run_for(seconds(60));
    world.slow_down(slow, 1, 1);
    world.finish_epochs(leader, 1);
}

/// Five nodes share ten workers. `journal/bugs/frozen-workers-stall-every-epoch.md` has the reasons.
#[test]
fn frozen_workers_are_moved_though_their_node_has_under_three() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    world.slow_down((leader + 3) % 5, u64::MAX, 1);
    let epoch = world.send_epoch(leader);
    world.run_for(seconds(120));
    let announcement = world.node(leader).announcements().get(epoch);
    assert!(announcement.is_some(), "one node's frozen workers stalled the epoch");
}

#[test]
fn a_leader_resigns_for_long_round_trips_only_if_they_last() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    let term = |world: &World| world.node((leader + 1) % 5).ledger().term();
    let first = term(&world);
    world.slow_down(leader, 1, 97);
    world.run_for(seconds(4));
    world.slow_down(leader, 1, 1);
    world.run_for(seconds(10));
    assert_eq!(term(&world), first);
    world.slow_down(leader, 1, 97);
    world.run_for(seconds(10));
    assert_ne!(world.leader((leader + 1) % 5), leader);
}
