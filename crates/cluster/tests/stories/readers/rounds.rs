//! Rounds of quick questions, which go by each node's bearings and pass no node's logic.

use std::time::Duration;

use tidewater_cluster::{Bearings, NodeId, QuickQuestion, Round, Share};
use tidewater_progress::{Epoch, WorkerId};

use crate::world::{WORKERS, World};
use crate::{frequent_checkpoints, job, seconds, two_replicas};

type Dealt = (Round, Vec<(NodeId, Share)>);

fn bearings(world: &World, node: u32) -> Bearings {
    let mut bearings = Bearings::default();
    if world.is_running(node) {
        world.node(node).give_bearings(&mut bearings);
    }
    bearings
}

/// Asks so many workers how many rows they had.
fn deal(world: &World, asker: u32, epoch: (Epoch, bool), workers: u32) -> Option<Dealt> {
    let rows = |it| QuickQuestion { worker: WorkerId(it), name: "rows".into(), question: vec![] };
    bearings(world, asker).deal(epoch, None, (0..workers).map(rows).collect(), |_| true)
}

/// Every share arrives, whatever links are cut, and is answered by what its node knows now.
fn finish(world: &World, asker: u32, (mut round, shares): Dealt) -> Option<u64> {
    for (node, share) in shares {
        let work = bearings(world, node.0).accept(NodeId(asker), share);
        if round.hear(node, work.and_then(|work| work())) {
            break;
        }
    }
    let (_, answers) = bearings(world, asker).conclude(round)?;
    Some(answers.iter().map(|it| borsh::from_slice::<u64>(it).unwrap()).sum())
}

fn rows(world: &World, asker: u32, epoch: (Epoch, bool)) -> Option<u64> {
    finish(world, asker, deal(world, asker, epoch, WORKERS)?)
}

fn settled(mut world: World, epochs: usize) -> World {
    world.finish_epochs(0, epochs);
    world.run_for(seconds(1));
    world
}

#[test]
fn a_round_takes_one_share_for_each_node_and_shows_that_its_epoch_is_the_latest() {
    for nodes in [1, 2, 3, 5] {
        let world = settled(World::new(nodes, |_| {}), 5);
        for asker in 0..nodes {
            assert_eq!(
                deal(&world, asker, (Epoch(4), true), WORKERS).unwrap().1.len(),
                nodes as usize
            );
            assert_eq!(rows(&world, asker, (Epoch(4), true)), Some(5 * job::ROWS_PER_EPOCH));
            assert!(
                finish(&world, asker, deal(&world, asker, (Epoch(4), true), 1).unwrap()).is_some()
            );
            assert_eq!(rows(&world, asker, (Epoch(3), false)), Some(4 * job::ROWS_PER_EPOCH));
            assert_eq!(rows(&world, asker, (Epoch(3), true)), None, "it is not the latest");
            assert_eq!(rows(&world, asker, (Epoch(5), false)), None, "it is open");
        }
    }
}

#[test]
fn a_round_need_not_wait_for_any_follower_that_has_no_question() {
    let world = settled(World::new(5, |_| {}), 2);
    let leader = world.leader(0);
    for (slow, refusing) in (1..5).map(|it| ((leader + it) % 5, (leader + it % 4 + 1) % 5)) {
        let (mut round, shares) = deal(&world, leader, (Epoch(1), true), 0).unwrap();
        assert!(!bearings(&world, leader).is_satisfied(&round));
        assert!(!round.hear(NodeId(refusing), None));
        for (node, share) in shares.into_iter().filter(|it| it.0 != NodeId(slow)) {
            round.hear(node, bearings(&world, node.0).accept(NodeId(leader), share).unwrap()());
        }
        assert!(bearings(&world, leader).is_satisfied(&round), "it waits for node {slow}");
    }
}

#[test]
fn a_cluster_whose_format_has_yet_to_rise_has_no_rounds() {
    let world = settled(World::of_format(19, 3, |_| {}), 1);
    assert!((0..3).all(|asker| deal(&world, asker, (Epoch(0), false), 1).is_none()));
}

/// The paused node still has its workers, and may still think that it leads.
#[test]
fn a_node_that_has_missed_an_announcement_takes_no_earlier_epoch_for_the_latest() {
    for (paused, workers) in (0..3).flat_map(|it| [(it, 0), (it, 1), (it, WORKERS)]) {
        let mut world = settled(World::new(3, frequent_checkpoints), 2);
        world.pause(paused, true);
        world.run_for(seconds(5));
        world.finish_epochs((paused + 1) % 3, 1);
        let dealt = deal(&world, paused, (Epoch(1), true), workers).unwrap();
        assert_eq!(finish(&world, paused, dealt), None);
    }
}

/// They have each other's word in the old term, and are no majority.
#[test]
fn a_deposed_leader_and_its_last_follower_take_no_earlier_epoch_for_the_latest() {
    let mut world = settled(World::new(5, frequent_checkpoints), 2);
    let leader = world.leader(0);
    let (follower, others) = ((leader + 1) % 5, [2, 3, 4].map(|it| (leader + it) % 5));
    [leader, follower].into_iter().for_each(|it| world.pause(it, true));
    world.run_for(seconds(10));
    world.finish_epochs(others[0], 1);
    for asker in [leader, follower] {
        let (round, shares) = deal(&world, asker, (Epoch(1), true), 0).unwrap();
        assert!(shares.iter().any(|it| others.contains(&it.0.0)));
        assert_eq!(finish(&world, asker, (round, shares)), None);
        let is_on_its_side = |it: NodeId| !others.contains(&it.0);
        let cut_off = bearings(&world, asker).deal((Epoch(1), true), None, vec![], is_on_its_side);
        assert_eq!(finish(&world, asker, cut_off.unwrap()), None);
    }
}

#[test]
fn a_share_is_refused_by_a_later_generation_and_by_another_cluster() {
    let mut world = settled(World::new(3, |_| {}), 1);
    let [early, astray] = [(); 2].map(|()| deal(&world, 0, (Epoch(0), false), WORKERS).unwrap());
    let rival = settled(world.rival(), 1);
    let refuses = |world: &World, (node, share): (NodeId, _)| {
        bearings(world, node.0).accept(NodeId(0), share).is_none()
    };
    assert!(astray.1.into_iter().all(|it| refuses(&rival, it)));
    world.kill_process(2);
    world.run_for(seconds(10));
    assert!(early.1.into_iter().all(|it| refuses(&world, it)));
    assert_eq!(rows(&world, 0, (Epoch(0), true)), Some(job::ROWS_PER_EPOCH));
}

/// Each node tries at every moment of some epochs, while one after another is cut off, and comes back.
#[test]
fn through_faults_a_round_is_right_and_fresh_or_has_no_answer() {
    for (nodes, tune) in [(3, frequent_checkpoints as fn(&mut _)), (5, two_replicas)] {
        let (mut world, mut answered) = (settled(World::new(nodes, tune), 1), 0);
        let latest = |world: &World, node| {
            let early = world.node(node).ledger().early_announcements().last().copied();
            early.or(world.node(node).announcements().latest()).unwrap().epoch
        };
        let mut watch = |world: &mut World, steps, step| {
            for _ in 0..steps {
                world.run_for(Duration::from_millis(step));
                let told = (0..nodes).map(|it| latest(world, it)).max().unwrap();
                for (asker, workers) in (0..nodes).flat_map(|it| [(it, 0), (it, WORKERS)]) {
                    let epoch = latest(world, asker);
                    let dealt = deal(world, asker, (epoch, true), workers);
                    let Some(rows) = dealt.and_then(|it| finish(world, asker, it)) else {
                        continue;
                    };
                    assert_eq!(epoch, told);
                    assert!(workers == 0 || rows == job::ROWS_PER_EPOCH * epoch.next().0);
                    answered += 1;
                }
            }
        };
        for victim in 0..nodes {
            let client = (victim + 1) % nodes;
            world.send_epoch(client);
            watch(&mut world, 40, 1);
            world.cuts = (0..nodes).flat_map(|it| [(it, victim), (victim, it)]).collect();
            watch(&mut world, 50, 100);
            world.send_epoch(client);
            watch(&mut world, 40, 1);
            world.cuts.clear();
            watch(&mut world, 50, 100);
        }
        assert!(answered > 200 * nodes, "{answered}");
    }
}
