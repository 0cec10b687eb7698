//! Workers stay on the nodes that hold their state.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::world::World;
use crate::{frequent_checkpoints, seconds, two_replicas};

#[test]
fn survivors_keep_their_workers_and_a_node_that_returns_takes_no_more_than_its_share() {
    let mut world = World::new(5, frequent_checkpoints);
    world.finish_epochs(0, 5);
    let held = |world: &World| [0, 1, 3, 4].map(|node| world.workers_of(node));
    let before = held(&world);
    world.kill(2);
    world.finish_epochs(0, 2);
    let without = held(&world);
    assert!(before.iter().zip(&without).all(|(before, now)| before.is_subset(now)));
    world.start(2);
    world.run_until(|world| !world.workers_of(2).is_empty());
    world.finish_epochs(0, 1);
    assert!(held(&world).iter().zip(&without).all(|(now, it)| now.len() == 2 && now.is_subset(it)));
}

#[test]
fn when_replicas_merge_the_one_that_owns_the_chain_keeps_its_workers() {
    for owner in [0, 1] {
        let mut world = World::new(6, |config| {
            two_replicas(config);
            config.checkpoints.changes_one_in = 0;
        });
        world.kill(5 - owner);
        world.run_for(seconds(5));
        world.finish_epochs(0, 8);
        world.start(5 - owner);
        world.run_until(|world| world.members(0).len() == 6);
        world.finish_epochs(0, 8);
        world.run_for(seconds(1));
        let state = world.node(0).ledger().state();
        let saver = state.checkpoint().unwrap().cut().generation;
        assert_eq!(saver, state.generation(owner).unwrap().generation);
        let held = |world: &World| [owner, owner + 2].map(|node| world.workers_of(node));
        let before = held(&world);
        [4, 5].into_iter().for_each(|node| world.kill(node));
        world.finish_epochs(0, 1);
        assert!(
            held(&world).iter().zip(&before).all(|(now, it)| now.len() > 1 && now.is_subset(it))
        );
    }
}

#[test]
fn a_large_cluster_leaves_its_leader_its_taker_and_its_starved_machines_without_workers() {
    let mut world = World::new(32, |config| config.replicas = 2);
    let [leader, taker, starved @ ..] = [0, 1, 2, 3].map(|it| (world.leader(0) + it) % 32);
    assert!(!world.members(0).contains(&leader));
    starved.into_iter().for_each(|node| world.steal_from(node, 39));
    let epoch = world.send_rows(taker);
    world.run_for(seconds(15));
    world.close(taker, epoch);
    world.finish_epochs(taker, 3);
    let members = world.members(0);
    assert!([leader, taker].iter().chain(&starved).all(|node| !members.contains(node)));
    assert_eq!((members.len(), world.generations.len()), (28, 4));
}

#[test]
fn a_starved_leader_of_a_large_cluster_hands_over_once_to_a_quick_node() {
    let mut world = World::new(32, |config| config.replicas = 2);
    let (leader, term) = (world.leader(0), world.node(0).ledger().term());
    world.finish_epochs(31, 1);
    let starved = [leader, 0, 1, 2];
    starved.into_iter().for_each(|node| world.steal_from(node, 39));
    world.run_for(seconds(1));
    assert!(!starved.contains(&world.leader(0)));
    world.run_for(seconds(20));
    world.finish_epochs(31, 2);
    assert_eq!(world.node(0).ledger().term(), term + 1);
}

#[test]
fn the_replica_that_clients_rely_on_is_interrupted_only_for_a_crippled_member() {
    let mut world = World::new(32, |config| {
        frequent_checkpoints(config);
        (config.replicas, config.workers, config.checkpoints.changes_one_in) = (2, 16, 0);
    });
    let run = |world: &mut World, epochs| {
        for _ in 0..epochs {
            world.finish_epochs(world.leader(0), 1);
            world.run_for(seconds(2));
        }
    };
    run(&mut world, 8);
    let record = |world: &World, replica| {
        world.node(0).ledger().state().generation(replica).unwrap().clone()
    };
    let saver = world.node(0).ledger().state().checkpoint().unwrap().cut().generation;
    let ours = u32::from(record(&world, 1).generation == saver);
    let last = |world: &World, replica| record(world, replica).members.last().unwrap().node.0;
    let (burdened, rival) = (last(&world, ours), last(&world, 1 - ours));

    world.slow_down(rival, 4, 1);
    world.steal_from(burdened, 45);
    run(&mut world, 40);
    assert_eq!(record(&world, ours).generation, saver);

    world.steal_from(burdened, 75);
    run(&mut world, 10);
    assert!(!world.members(0).contains(&burdened));

    // Once the other replica is first, a swap costs the clients nothing.
    let burdened = last(&world, ours);
    world.slow_down(rival, 1, 1);
    world.slow_down(burdened, 4, 1);
    (0..32).for_each(|node| world.steal_from(node, if node == burdened { 45 } else { 0 }));
    run(&mut world, 40);
    assert!(!world.members(0).contains(&burdened));
}

/// Sends an epoch each second until no `slow` node is a member, and returns how many that took. At each
/// new generation, another replica must have been at work for longer than any restore here takes.
fn epochs_until_rid_of(world: &mut World, slow: &[u32]) -> usize {
    let (leader, mut moved_at) = (world.leader(0), Duration::ZERO);
    let is_rid = |_: &usize| {
        let (next, generations) = (world.now + seconds(1), world.generations.len());
        world.send_epoch(leader);
        world.run_until(|world| world.now >= next || world.generations.len() > generations);
        if world.generations.len() > generations {
            assert!(world.now > moved_at + Duration::from_millis(300), "two moved at once");
            moved_at = world.now;
        }
        world.run_until(|world| world.now >= next);
        !world.members(leader).iter().any(|it| slow.contains(it))
    };
    (1..40).find(is_rid).expect("a slow member has kept its workers")
}

/// Every replica has a slow member, so every epoch is late. None loses enough time to stand out as a straggler.
#[test]
fn every_replica_is_soon_moved_off_its_slow_machines_one_after_another() {
    for (nodes, replicas, members) in [(72, 3, Some(24)), (32, 2, None)] {
        let mut world = World::new(nodes, |config| {
            frequent_checkpoints(config);
            (config.replicas, config.workers) =
                (if config.ledger.initial_nodes > 32 { 3 } else { 2 }, 16);
            config.latency_target = Duration::from_millis(50);
        });
        let leader = world.leader(0);
        for _ in 0..12 {
            world.finish_epochs(leader, 1);
            world.run_for(seconds(1));
        }
        let coordinator = |world: &World, replica| {
            let record = world.node(leader).ledger().state().generation(replica).unwrap();
            let mut members = record.members.iter().map(|it| it.node.0);
            members.find(|&it| world.workers_of(it).contains(&0)).unwrap()
        };
        let slow = Vec::from_iter((0..replicas).map(|it| coordinator(&world, it)));
        (0..nodes).for_each(|node| world.steal_from(node, 1 + (node % 7) as u8));
        for (place, &node) in (0..).zip(&slow) {
            world.steal_from(node, 35);
            world.slow_down(node, 40 + 30 * place, 1);
        }
        let before = world.generations.len();
        let epochs = epochs_until_rid_of(&mut world, &slow);
        assert!(epochs <= 5 * replicas as usize, "it took {epochs} epochs");
        world.finish_epochs(leader, 5);
        assert_eq!(world.generations.len() - before, replicas as usize);
        assert!(members.is_none_or(|it| world.members(leader).len() == it));
        for replica in 0..replicas {
            let record = world.node(leader).ledger().state().generation(replica).unwrap();
            let quietest = record.members.iter().map(|it| it.node.0 % 7).min();
            assert_eq!(Some(coordinator(&world, replica) % 7), quietest);
        }
    }
}

#[test]
fn after_a_swap_worker_0_and_its_helpers_each_have_a_quiet_machine_of_their_own() {
    let mut world = World::new(32, |config| {
        frequent_checkpoints(config);
        (config.replicas, config.workers) = (2, 48);
        config.latency_target = Duration::from_millis(50);
    });
    let leader = world.leader(0);
    for _ in 0..12 {
        world.finish_epochs(leader, 1);
        world.run_for(seconds(1));
    }
    let holders = |world: &World, replica| {
        let record = world.node(leader).ledger().state().generation(replica).unwrap();
        let members = || record.members.iter().map(|it| it.node.0);
        let holder = |worker| members().find(|&it| world.workers_of(it).contains(&worker));
        Vec::from_iter((0..=6).map(|worker| holder(worker).unwrap()))
    };
    // These are more than there are spares, so some stay members.
    let noisy = Vec::from_iter((0..2).flat_map(|it| holders(&world, it).split_off(2)));
    noisy.iter().for_each(|&node| world.steal_from(node, 15));
    let slow = [0, 1].map(|it| holders(&world, it)[0]);
    for (place, node) in (0..).zip(slow) {
        world.steal_from(node, 35);
        world.slow_down(node, 40 + 30 * place, 1);
    }
    epochs_until_rid_of(&mut world, &slow);
    world.finish_epochs(leader, 5);
    assert!(world.members(leader).iter().any(|it| noisy.contains(it)));
    for holders in [0, 1].map(|it| holders(&world, it)) {
        assert_eq!(BTreeSet::from_iter(&holders).len(), 7, "{holders:?}");
        assert!(holders.iter().all(|it| !noisy.contains(it)), "{holders:?} of {noisy:?}");
    }
}
