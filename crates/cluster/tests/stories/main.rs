//! One story for each thing that can happen to a cluster. Every announcement in every story is
//! checked against the digest that its epoch must have.

mod bulk_load;
mod busy;
mod checkups;
mod closing_times;
mod detours;
mod growth;
mod guesses;
mod half_working;
mod handovers;
mod held_batches;
mod hung_disks;
mod increments;
mod job;
mod long_answers;
mod lost_chunks;
mod memory;
mod placement;
mod planned;
mod poor_links;
mod readers;
mod readiness;
mod reserves;
mod rollouts;
mod saving;
mod shrinking;
mod space;
mod standstills;
mod stragglers;
mod strangers;
mod thin_links;
mod unsaved_work;
mod world;
mod zones;

use std::time::Duration;

use bytes::Bytes;
use tidewater_cluster::ledger::Resize;
use tidewater_cluster::{Ask, Backpressure, Config, Failure, NewBatch, NodeId, NotServing, Reply};
use tidewater_progress::Epoch;

use crate::world::{WORKERS, World};

fn frequent_checkpoints(config: &mut Config) {
    config.checkpoints.every_epochs = 3;
}

fn two_replicas(config: &mut Config) {
    frequent_checkpoints(config);
    config.replicas = 2;
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn count_rows(epoch: Epoch) -> Ask {
    Ask { worker: None, name: "rows".into(), epoch, question: Bytes::new(), generation: None }
}

/// Asks every worker how many rows it had as of `epoch`, and checks the total.
fn look_up(world: &mut World, node: u32, epoch: Epoch) {
    let reply = world.request(node, |node, now| node.ask(count_rows(epoch), now));
    let Ok(Reply::Answers { answers, .. }) = reply else { panic!("{reply:?}") };
    assert_eq!(answers.len(), WORKERS as usize);
    let rows: u64 = answers.iter().map(|answer| borsh::from_slice::<u64>(answer).unwrap()).sum();
    assert_eq!(rows, job::ROWS_PER_EPOCH * epoch.next().0);
}

#[test]
fn every_node_announces_every_epoch_and_answers_for_it() {
    for nodes in [1, 2, 3, 5, 9] {
        let mut world = World::new(nodes, frequent_checkpoints);
        for node in (0..nodes).cycle().take(10) {
            world.finish_epochs(node, 1);
        }
        world.run_for(seconds(10));
        for node in 0..nodes {
            let latest = world.node(node).announcements().latest().unwrap();
            assert_eq!((latest.epoch, latest.changes), (Epoch(9), job::ROWS_PER_EPOCH));
            look_up(&mut world, node, Epoch(7));
        }
        assert_eq!(world.generations.len(), 1, "nothing failed");
    }
}

#[test]
fn a_look_up_never_shows_an_open_epoch() {
    let mut world = World::new(3, |_| {});
    world.finish_epochs(0, 1);
    let reply = world.request(1, |node, now| node.ask(count_rows(Epoch(1)), now));
    assert_eq!(reply, Err(Failure::NotAnnounced(Epoch(1))));
}

#[test]
fn losing_any_node_costs_under_five_seconds_and_it_takes_its_share_back() {
    for victim in 0..3 {
        let (mut world, client) = (World::new(3, frequent_checkpoints), (victim + 1) % 3);
        world.finish_epochs(victim, 8);
        world.kill(victim);
        let killed_at = world.now;
        world.finish_epochs(client, 1);
        assert!(world.now - killed_at < seconds(5), "{:?}", world.now - killed_at);
        look_up(&mut world, client, Epoch(2));

        world.start(victim);
        world.finish_epochs(victim, 2);
        look_up(&mut world, victim, Epoch(10));
        while world.members(client).len() < 3 {
            assert!(world.now - killed_at < seconds(20));
            world.finish_epochs(client, 1);
            world.run_for(seconds(1));
        }
        world.finish_epochs(victim, 2);
        assert_eq!(world.generations.len(), 3);
    }
}

#[test]
fn a_node_that_refuses_connections_is_given_up_within_a_second() {
    let mut world = World::new(3, frequent_checkpoints);
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    world.kill_process((leader + 1) % 3);
    world.run_for(seconds(1));
    assert_eq!(world.members(leader).len(), 2);
    world.finish_epochs(leader, 2);
}

#[test]
fn a_new_leader_believes_the_refusals_that_came_before_its_election() {
    let mut world = World::new(5, frequent_checkpoints);
    let (old, client) = (world.leader(0), (world.leader(0) + 2) % 5);
    world.finish_epochs(client, 2);
    [old, (old + 1) % 5].into_iter().for_each(|node| world.kill_process(node));
    world.run_until(|world| world.node(client).status().leader.is_some_and(|new| new.0 != old));
    world.run_for(seconds(1));
    assert_eq!(world.members(client).len(), 3);
}

#[test]
fn a_bulk_load_is_saved_at_full_speed_and_announced_only_then() {
    let mut world = World::new(3, |config| {
        config.latency_target = Duration::ZERO;
        config.checkpoints.every_bytes_per_node = 100;
        config.checkpoints.bytes_per_second = 1;
    });
    let leader = world.leader(0);
    for batch in job::batches(Epoch(0)) {
        world.request(leader, |node, now| node.submit(batch, now)).unwrap();
    }
    world.run_for(seconds(1));
    let began = world.now;
    world.finish_epochs(leader, 1);
    assert_eq!(world.node(leader).status().checkpoint.map(|it| it.epoch), Some(Epoch(0)));
    assert!(world.now - began < seconds(1));
    world.finish_epochs(leader, 3);
}

#[test]
fn a_leader_with_a_slow_network_makes_way() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    world.slow_down(leader, 1, 147);
    world.run_for(seconds(6));
    assert_ne!(world.leader((leader + 1) % 5), leader);
}

#[test]
fn after_a_full_restart_no_node_serves_less_than_was_announced() {
    let mut world = World::new(3, frequent_checkpoints);
    world.finish_epochs(0, 20);
    assert!(world.node(0).status().checkpoint.is_some());
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    assert!(matches!(world.node(1).serving(), Err(NotServing::Ledger(_))));
    world.run_until(|world| world.node(1).serving().is_ok());
    assert_eq!(world.node(1).announcements().since(Epoch(0)).count(), 20);
    look_up(&mut world, 1, Epoch(1));
    world.finish_epochs(2, 2);
}

#[test]
fn a_short_pause_of_any_node_costs_no_generation() {
    let mut world = World::new(3, |_| {});
    let leader = world.leader(0);
    for (node, millis) in [((leader + 1) % 3, 2000), (leader, 800)] {
        world.pause(node, true);
        world.run_for(Duration::from_millis(millis));
        world.pause(node, false);
        world.finish_epochs(0, 2);
        world.run_for(seconds(5));
    }
    assert_eq!(world.generations.len(), 1);
}

#[test]
fn during_a_bulk_load_even_a_long_pause_costs_no_generation() {
    let mut world = World::new(3, |_| {});
    let leader = world.leader(0);
    // The epoch is far ahead, so that the rows are stored but never computed.
    let payload = Bytes::from(vec![0; 16 << 20]);
    let sample = job::batches(Epoch(9)).next().unwrap();
    for sequence in 100..120 {
        let batch = NewBatch { sequence, payload: payload.clone(), ..sample.clone() };
        world.request(leader, |node, now| node.submit(batch, now)).unwrap();
    }
    world.pause((leader + 1) % 3, true);
    world.run_for(seconds(4));
    world.pause((leader + 1) % 3, false);
    world.finish_epochs(leader, 1);
    assert_eq!(world.generations.len(), 1);
}

#[test]
fn a_one_way_cut_between_two_followers_settles_after_one_generation() {
    let mut world = World::new(5, frequent_checkpoints);
    let leader = world.leader(0);
    let followers = (0..5).filter(|&node| node != leader);
    let root = world.node(0).status().generations[0].nodes[0].0;
    world.cuts.insert((followers.clone().find(|&node| node != root).unwrap(), root));
    for _ in 0..40 {
        world.finish_epochs(leader, 1);
        world.run_for(seconds(1));
    }
    assert_eq!((world.generations.len(), world.members(leader).len()), (2, 4));
    for node in followers {
        assert_eq!(world.node(node).announcements().unannounced(), Epoch(40));
    }
}

#[test]
fn a_flapping_node_is_soon_left_out() {
    let mut world = World::new(3, frequent_checkpoints);
    let leader = world.leader(0);
    for _ in 0..12 {
        for (paused, time) in [(true, 4), (false, 8)] {
            world.pause((leader + 1) % 3, paused);
            for _ in 0..time {
                world.send_epoch(leader);
                world.run_for(seconds(1));
            }
        }
    }
    assert!(world.generations.len() <= 6, "{:?}", world.generations);
}

/// Sends an epoch each second for a minute, and returns the nodes that then hold workers.
fn members_after_a_minute(world: &mut World, client: u32) -> Vec<u32> {
    for _ in 0..60 {
        let next = world.now + seconds(1);
        world.send_epoch(client);
        world.run_until(|world| world.now >= next);
    }
    world.members(client)
}

#[test]
fn a_node_with_a_slow_network_is_relieved_until_it_is_well() {
    let mut world = World::new(3, |config| config.latency_target = Duration::from_millis(50));
    let leader = world.leader(0);
    world.slow_down((leader + 1) % 3, 1, 47);
    assert!(!members_after_a_minute(&mut world, leader).contains(&((leader + 1) % 3)));
    assert_eq!(world.generations.len(), 2);
    world.slow_down((leader + 1) % 3, 1, 1);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 3);
}

#[test]
fn a_very_slow_network_is_not_left_until_it_stalls_an_epoch() {
    let mut world = World::new(5, |_| {});
    let leader = world.leader(0);
    world.finish_epochs(leader, 2);
    world.slow_down((leader + 1) % 5, 1, 47);
    world.run_for(seconds(6));
    assert!(!world.members(leader).contains(&((leader + 1) % 5)));
}

#[test]
fn a_node_with_slow_workers_is_relieved_and_seldom_tried_again() {
    let mut world = World::new(3, |_| {});
    world.slow_down(2, 700, 1);
    members_after_a_minute(&mut world, 0);
    assert_eq!(members_after_a_minute(&mut world, 0), [0, 1]);
    assert!(world.generations.len() <= 4, "{:?}", world.generations);
}

#[test]
fn a_recovery_gives_fewer_workers_to_a_machine_that_is_short_of_processor_time() {
    let mut world = World::new(4, frequent_checkpoints);
    world.steal_from(1, 60);
    world.finish_epochs(0, 8);
    world.run_for(seconds(5));
    assert_eq!(world.generations.len(), 1, "epochs are on time, so nothing is moved");
    world.kill(3);
    world.finish_epochs(0, 2);
    let held: Vec<u32> = world.node(0).status().nodes.iter().map(|it| it.workers).collect();
    assert_eq!(held, [4, 2, 4, 0]);
    look_up(&mut world, 1, Epoch(8));
}

#[test]
fn a_starved_machine_is_borne_until_it_has_cost_as_much_as_a_recovery() {
    let mut world = World::new(5, |config| {
        config.latency_target = Duration::from_millis(50);
        config.checkpoints.replay_budget = Duration::MAX;
    });
    let leader = world.leader(0);
    world.steal_from((leader + 1) % 5, 60);
    world.slow_down((leader + 1) % 5, 1, 47);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 5);
    members_after_a_minute(&mut world, leader);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 4);
}

#[test]
fn a_node_is_taken_back_even_if_the_others_cannot_keep_up_without_it() {
    let mut world = World::new(3, frequent_checkpoints);
    world.kill(2);
    world.finish_epochs(0, 1);
    (0..2).for_each(|node| world.slow_down(node, 700, 1));
    members_after_a_minute(&mut world, 0);
    world.start(2);
    assert_eq!(members_after_a_minute(&mut world, 0), [0, 1, 2]);
}

#[test]
fn a_job_that_gives_two_digests_for_one_epoch_stops_the_announcements() {
    let mut world = World::new(4, |config| config.replicas = 2);
    world.finish_epochs(0, 2);
    world.kill(3);
    world.start_running(3, job::counting_by(2));
    world.run_until(|world| {
        let failure = |node| world.node(node).status().builds.failure;
        (0..4).all(|node| failure(node).is_some_and(|it| it.epoch == Epoch(0)))
    });
    world.send_epoch(0);
    world.run_for(seconds(5));
    assert_eq!(world.node(0).announcements().unannounced(), Epoch(2));
}

#[test]
fn a_node_that_has_been_paused_vouches_for_nothing_until_it_has_heard_from_a_majority() {
    for is_leader in [true, false] {
        let mut world = World::new(3, |_| {});
        let paused = (world.leader(0) + u32::from(!is_leader)) % 3;
        let others = [(paused + 1) % 3, (paused + 2) % 3];
        world.pause(paused, true);
        world.run_for(Duration::from_millis(50));
        // All that it will read on waking is from before it was missed.
        world.cuts.extend(others.map(|other| (other, paused)));
        world.run_for(seconds(5));
        world.finish_epochs(others[0], 3);
        world.pause(paused, false);
        for _ in 0..100 {
            world.run_for(Duration::from_millis(2));
            assert!(world.node(paused).serving().is_err());
            assert!(world.node(paused).ready(world.now).is_err());
        }
        assert!(world.request(paused, |node, now| node.refresh(now)).is_err());
        world.cuts.clear();
        world.run_until(|world| world.node(paused).serving().is_ok());
        assert_eq!(
            world.request(paused, |node, now| node.refresh(now)),
            Ok(Reply::Refreshed(Epoch(3)))
        );
    }
}

#[test]
fn input_is_refused_while_announcements_are_far_behind() {
    let mut world = World::new(3, |config| config.max_unannounced_epochs = 2);
    let leader = world.leader(0);
    world.pause((leader + 1) % 3, true);
    (0..3).for_each(|_| _ = world.send_epoch(leader));
    assert_eq!(world.node(leader).admission(), Err(Backpressure::Unannounced(3)));
    assert_eq!(world.node(leader).status().holding_back.unwrap().epoch, Epoch(0));
    world.finish_epochs(leader, 1);
}

#[test]
fn with_two_replicas_a_paused_follower_delays_no_epoch() {
    let mut world = World::new(8, two_replicas);
    let leader = world.leader(0);
    world.finish_epochs(leader, 5);
    world.pause((leader + 2) % 8, true);
    for second in 0..30 {
        let began = world.now;
        world.finish_epochs(leader, 1);
        look_up(&mut world, leader, Epoch(5 + second));
        assert!(world.now - began < Duration::from_millis(300), "{:?}", world.now - began);
        world.pause((leader + 2) % 8, second < 5);
        world.run_for(seconds(1));
    }
    assert_eq!(world.members(leader).len(), 8);
}

#[test]
fn a_slow_replica_is_left_alone_while_the_other_serves_unless_it_misses_the_target() {
    let mut world = World::new(8, |config| {
        config.replicas = 2;
        config.latency_target = seconds(1);
    });
    let leader = world.leader(0);
    world.slow_down((leader + 1) % 8, 1, 47);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 8);
    world.slow_down((leader + 1) % 8, 1, 347);
    assert_eq!(members_after_a_minute(&mut world, leader).len(), 7);
}

#[test]
fn the_slower_replica_saves_the_checkpoints() {
    for slower in 0..2 {
        let mut world = World::new(6, |config| {
            two_replicas(config);
            config.checkpoints.every_epochs = 10;
        });
        (0..3).for_each(|node| world.slow_down(2 * node + slower, 20, 1));
        members_after_a_minute(&mut world, 0);
        let state = world.node(0).ledger().state();
        let saved_by = state.checkpoint().unwrap().cut().generation;
        assert_eq!(saved_by, state.generation(slower).unwrap().generation);
    }
}

#[test]
fn two_replicas_fall_back_to_one_on_a_bare_majority() {
    let mut world = World::new(9, two_replicas);
    world.finish_epochs(0, 5);
    (5..9).for_each(|node| world.kill(node));
    world.finish_epochs(0, 5);
    world.run_for(seconds(5));
    assert_eq!(world.node(0).status().generations.len(), 1);
}

#[test]
fn workers_spread_to_new_nodes_and_leave_old_ones_without_a_long_pause() {
    for tune in [frequent_checkpoints, two_replicas] {
        let mut world = World::new(4, tune);
        world.finish_epochs(2, 5);
        let add = (0..4).map(|_| world.add_machine()).collect();
        let grow = (Resize { add, remove: Vec::new() }, Vec::from_iter(0..8));
        let remove = [0, 1, 3, 4, 6].map(NodeId).into();
        for (resize, nodes) in [grow, (Resize { add: Vec::new(), remove }, vec![2, 5, 7])] {
            let reply = world.request(2, |node, now| node.resize(resize, now));
            assert!(matches!(reply, Ok(Reply::Resizing(_))), "{reply:?}");
            for _ in 0..20 {
                let began = world.now;
                world.finish_epochs(2, 1);
                assert!(world.now - began < seconds(5));
                world.run_for(seconds(1));
            }
            let status = world.node(2).status();
            assert_eq!((world.members(2), status.nodes.len()), (nodes.clone(), nodes.len()));
            assert_eq!(status.resizing, None);
            look_up(&mut world, 7, status.announced_epoch.unwrap());
        }
    }
}

/// The two survivors read their messages so seldom that both have stood before either hears the other.
#[test]
fn a_node_stays_ready_through_any_number_of_split_votes_but_not_once_it_is_cut_off() {
    let mut world = World::new(3, |_| {});
    let is_ready = |world: &World, node| world.node(node).ready(world.now).is_ok();
    world.run_until(|world| (0..3).all(|node| is_ready(world, node)));
    let leader = world.leader(0);
    let survivors @ [a, b] = [1, 2].map(|it| (leader + it) % 3);
    let term = |world: &World| world.node(a).ledger().statistics().term;
    let (first_term, killed_at) = (term(&world), world.now);
    world.kill(leader);
    survivors.into_iter().for_each(|node| world.slow_down(node, 1, 550));
    world.run_until(|world| {
        assert!(survivors.iter().all(|&node| is_ready(world, node)), "at {:?}", world.now);
        term(world) > first_term + 3 && world.now > killed_at + seconds(10)
    });
    world.cuts.extend([(a, b), (b, a)]);
    world.run_for(seconds(30));
    assert!(survivors.iter().all(|&node| !is_ready(&world, node)));
}

/// Of six nodes in two replicas, those so many places after the leader fail four times and return.
/// The one that is `lost` places after it is then lost. Returns the leader too.
fn lose_a_follower_after_others_have_flapped(places: &[u32], lost: u32) -> (World, u32) {
    let mut world = World::new(6, two_replicas);
    world.finish_epochs(0, 2);
    let leader = world.leader(0);
    for (paused, time) in [(true, 6), (false, 9)].repeat(4) {
        places.iter().for_each(|it| world.pause((leader + it) % 6, paused));
        world.run_for(seconds(time));
    }
    let epoch = world.send_rows(leader);
    world.pause((leader + lost) % 6, true);
    let began = world.now;
    world.close(leader, epoch);
    world.run_until(|world| world.node(leader).announcements().get(epoch).is_some());
    assert!(world.now - began < seconds(1), "the loss of one follower stalled an epoch");
    (world, leader)
}

#[test]
fn a_follower_that_fails_soon_after_another_has_returned_stalls_only_its_own_replica() {
    lose_a_follower_after_others_have_flapped(&[1], 2);
}

#[test]
fn after_nodes_of_both_replicas_have_flapped_together_both_replicas_run() {
    lose_a_follower_after_others_have_flapped(&[1, 4], 2);
}

#[test]
fn regrouped_replicas_bear_the_loss_of_any_follower_and_both_run_in_the_end() {
    for lost in 1..6 {
        let (mut world, leader) = lose_a_follower_after_others_have_flapped(&[1, 4], lost);
        for paused in [true, false] {
            world.pause((leader + lost) % 6, paused);
            for _ in 0..40 {
                let began = world.now;
                world.finish_epochs(leader, 1);
                assert!(world.now - began < seconds(1), "an epoch stalled, with {lost} lost");
                world.run_for(seconds(1));
            }
        }
        for replica in 0..2 {
            let members = &world.node(leader).ledger().state().generation(replica).unwrap().members;
            assert_eq!(members.len(), 3, "{members:?}");
        }
    }
}

/// How many epochs take over a second, while the nodes so many places after the leader keep failing.
fn stalls_while_flapping(places: &[u32], (down, up): (usize, usize)) -> usize {
    let mut world = World::new(6, two_replicas);
    world.finish_epochs(0, 2);
    let (leader, mut stalls) = (world.leader(0), 0);
    for paused in [vec![true; down], vec![false; up]].concat().repeat(12) {
        let epoch = world.send_rows(leader);
        places.iter().for_each(|it| world.pause((leader + it) % 6, paused));
        let next = world.now + seconds(1);
        world.close(leader, epoch);
        world.run_until(|world| world.node(leader).announcements().get(epoch).is_some());
        stalls += usize::from(world.now > next);
        world.run_until(|world| world.now >= next);
    }
    let first_untrimmed = world.node(leader).ledger().state().checkpoints().first_untrimmed();
    assert!(first_untrimmed.0 > 9 * (down + up) as u64);
    stalls
}

#[test]
fn a_flapping_node_that_a_replica_needs_stalls_neither_announcements_nor_checkpoints() {
    for rhythm in [(4, 3), (4, 4), (4, 8), (6, 20)] {
        let stalls = [1, 2].map(|place| stalls_while_flapping(&[place], rhythm));
        assert_eq!(stalls, [0, 0], "{rhythm:?}");
    }
}

#[test]
fn nodes_of_both_replicas_that_flap_together_are_soon_left_out() {
    assert!(stalls_while_flapping(&[1, 4], (4, 8)) <= 3);
}

/// Each is up for less time than a save takes, and one of the two is always a member.
#[test]
fn nodes_of_both_replicas_that_flap_in_turn_do_not_prevent_every_checkpoint() {
    let mut world = World::new(6, two_replicas);
    let leader = world.leader(0);
    for node in [1, 4].repeat(8).into_iter().map(|place| (leader + place) % 6) {
        (0..6).for_each(|node| world.slow_saves(node, seconds(3)));
        world.kill_process(node);
        for second in 0..7 {
            if second == 4 {
                world.start(node);
            }
            world.send_epoch(leader);
            world.run_for(seconds(1));
        }
    }
    assert!(world.node(leader).status().checkpoint.is_some());
}

/// That leader keeps a majority of the old set, but reaches only one of the three nodes that stay.
#[test]
fn a_removal_ends_though_the_leader_is_leaving_and_cut_off_from_a_node_that_the_rest_need() {
    for cut_after in [0, 1, 2, 5, 10, 20, 50, 100, 200].map(Duration::from_millis) {
        let mut world = World::new(5, frequent_checkpoints);
        world.finish_epochs(0, 4);
        let [leader, other, dead, far, near] = [0, 1, 2, 3, 4].map(|it| (world.leader(0) + it) % 5);
        world.kill(dead);
        world.run_for(seconds(3));
        world.finish_epochs(near, 1);
        let resize = Resize { add: Vec::new(), remove: vec![NodeId(leader), NodeId(other)] };
        world.request(leader, |node, now| node.resize(resize, now)).unwrap();
        world.run_for(cut_after);
        world.cuts.extend([(leader, far), (far, leader)]);
        world.run_until(|world| world.node(near).ledger().has_left(NodeId(leader)));
        world.finish_epochs(far, 2);
        look_up(&mut world, near, Epoch(6));
    }
}
