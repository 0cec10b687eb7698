//! A link that half works is a broken link, unless all the others are as bad.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_cluster::ledger::Resize;
use tidewater_cluster::{Config, DiskRequest, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::half_working::Flaw;
use crate::world::World;
use crate::{job, seconds};

fn start(nodes: u32, replicas: u32) -> World {
    let tune: fn(&mut Config) = match replicas {
        1 => |config| config.checkpoints.chunk_bytes = 4 << 20,
        _ => |config| (config.checkpoints.chunk_bytes, config.replicas) = (4 << 20, 2),
    };
    let mut world = World::running(job::keeping_cargo(), nodes, tune);
    world.finish_epochs(0, 2);
    world
}

/// All the nodes, from the leader on.
fn from_the_leader(world: &World, nodes: u32) -> Vec<u32> {
    Vec::from_iter((0..nodes).map(|index| (world.leader(0) + index) % nodes))
}

fn spoil_all_links(world: &mut World, of: &[u32], to: &[u32], flaw: Flaw) {
    of.iter().for_each(|&one| to.iter().for_each(|&other| world.spoil_link(one, other, flaw)));
}

/// Sends an epoch with more records than a poor link can carry, and says how long that took.
fn heavy_epoch(world: &mut World, node: u32) -> Duration {
    let began = world.now;
    for batch in (0..4).map(|index| job::cargo(4 * began.as_millis() as u64 + index)) {
        while world.request(node, |node, now| node.submit(batch.clone(), now)).is_err() {
            assert!(world.now < began + seconds(30), "no input is taken");
            world.run_for(Duration::from_millis(100));
        }
    }
    world.finish_epochs(node, 1);
    world.now - began
}

/// On a few threads, since there are many.
fn for_each_seed(seeds: Range<u64>, story: impl Fn(u64) + Sync) {
    std::thread::scope(|scope| {
        for first in 0..4 {
            let (seeds, story) = (seeds.clone(), &story);
            scope.spawn(move || seeds.skip(first).step_by(4).for_each(story));
        }
    });
}

fn term(world: &World, node: u32) -> u64 {
    world.node(node).ledger().statistics().term
}

/// Within the promised time the job must run well again, and it must go on doing so for longer
/// than any back-off. Returns the nodes that it runs on.
fn recovers_for_good(world: &mut World, node: u32) -> Vec<u32> {
    let promised_by = world.now + seconds(30);
    while heavy_epoch(world, node) > seconds(1) {
        assert!(world.now < promised_by, "{:#?}", world.node(node).status());
    }
    world.run_for(promised_by.saturating_sub(world.now));
    let before = (world.generations.len(), term(world, node));
    for _ in 0..6 {
        assert!(heavy_epoch(world, node) < seconds(1));
        world.run_for(seconds(60));
    }
    assert_eq!((world.generations.len(), term(world, node)), before);
    world.members(node)
}

#[test]
fn a_link_that_is_lossy_or_keeps_breaking_is_got_round_until_it_is_mended() {
    for (flaw, is_the_leaders) in [
        (Flaw::Loses(15), false),
        (Flaw::Loses(15), true),
        (Flaw::BreaksAfter(20_000), false),
        (Flaw::BreaksAfter(20_000), true),
    ] {
        let mut world = start(3, 1);
        let mut nodes = from_the_leader(&world, 3);
        nodes.rotate_left(is_the_leaders.into());
        world.spoil_link(nodes[1], nodes[2], flaw);
        let members = recovers_for_good(&mut world, nodes[2]);
        assert!(members.len() == 2 && members.contains(&nodes[0]), "{members:?}");

        world.mend_links();
        world.run_for(seconds(60));
        world.finish_epochs(nodes[0], 2);
        world.run_until(|world| world.members(nodes[0]).len() == 3);
    }
}

#[test]
fn a_lossy_minority_loses_its_workers_and_the_lead_to_the_sound_majority() {
    for (count, replicas, has_the_leader) in
        [(5, 1, false), (5, 1, true), (7, 2, false), (7, 2, true)]
    {
        let mut world = start(count, replicas);
        let mut nodes = from_the_leader(&world, count);
        nodes.rotate_left(has_the_leader.into());
        let (sound, lossy) = nodes.split_at(nodes.len() / 2 + 1);
        spoil_all_links(&mut world, lossy, &nodes, Flaw::Loses(20));
        let members = recovers_for_good(&mut world, sound[0]);
        assert!(members.iter().all(|node| sound.contains(node)), "{members:?} of {sound:?}");
        assert!(replicas > 1 || members.len() == sound.len(), "{members:?} of {sound:?}");
        assert!(sound.contains(&world.leader(sound[0])));
    }
}

#[test]
fn a_lossy_leader_gives_way_to_a_sound_majority_that_it_cannot_see() {
    let mut world = start(5, 1);
    let nodes = from_the_leader(&world, 5);
    let (lossy, sound) = nodes.split_at(2);
    spoil_all_links(&mut world, lossy, &nodes, Flaw::Loses(10));
    for (&one, &other) in lossy.iter().flat_map(|one| sound[1..].iter().map(move |it| (one, it))) {
        world.cuts.extend([(one, other), (other, one)]);
    }
    let members = recovers_for_good(&mut world, sound[0]);
    assert!(members.iter().all(|node| sound.contains(node)), "{members:?} of {sound:?}");
}

/// Seven nodes of 16, the leader among them, lose a third of their packets, and four of the nine sound
/// ones do not hear them at all. It matters which nodes those are.
#[test]
fn on_the_grid_recovery_from_a_lossy_minority_of_nearly_half_takes_under_30_s() {
    for_each_seed(1..201, |choice| {
        let mut world = World::running(job::keeping_cargo(), 16, |config| {
            (config.checkpoints.chunk_bytes, config.ledger.mesh_up_to) = (4 << 20, 0);
        });
        world.finish_epochs(0, 2);
        let epoch = world.send_rows(0);
        let mut nodes = from_the_leader(&world, 16);
        nodes[1..].sort_by_key(|&node| xxh3_64(&(choice << 8 | u64::from(node)).to_le_bytes()));
        let (lossy, sound) = nodes.split_at(7);
        spoil_all_links(&mut world, lossy, &nodes, Flaw::Loses(33));
        for &deaf in &sound[5..] {
            world.cuts.extend(lossy.iter().map(|&from| (from, deaf)));
        }

        let promised_by = world.now + seconds(30);
        while sound.iter().all(|&node| world.node(node).announcements().get(epoch).is_none()) {
            assert!(
                world.now < promised_by,
                "no sound node has announced the epoch after 30 s, with {lossy:?} lossy"
            );
            for &node in sound {
                world.act(node, |node, now| node.close(epoch, None, now));
            }
            world.run_for(seconds(1));
        }
    });
}

/// How many generations and terms are begun while all links lose one packet in 25.
fn cost_of_shared_loss(count: u32, loss_seed: u64) -> (usize, u64) {
    let mut world = start(count, 1);
    world.loss_seed = loss_seed;
    let (nodes, before) = (from_the_leader(&world, count), term(&world, 0));
    spoil_all_links(&mut world, &nodes, &nodes, Flaw::Loses(4));
    (0..12).for_each(|_| _ = heavy_epoch(&mut world, nodes[0]));
    (world.generations.len() - 1, term(&world, 0) - before)
}

#[test]
fn loss_that_all_links_share_costs_no_generation_and_no_election() {
    for count in [3, 5] {
        assert_eq!(cost_of_shared_loss(count, 0), (0, 0), "{count} nodes");
    }
}

#[test]
fn loss_that_all_links_share_costs_nothing_whichever_packets_are_lost() {
    for_each_seed(1..200, |seed| {
        assert_eq!(cost_of_shared_loss(5, seed), (0, 0), "needless generations and terms: {seed}");
    });
}

#[test]
fn loss_that_a_minority_adds_to_that_is_still_theirs() {
    let mut world = start(5, 1);
    let nodes = from_the_leader(&world, 5);
    spoil_all_links(&mut world, &nodes, &nodes, Flaw::Loses(2));
    spoil_all_links(&mut world, &nodes[3..], &nodes, Flaw::Loses(25));
    world.send_epoch(nodes[0]);
    world.run_until(|world| world.members(nodes[0]).iter().all(|it| nodes[..3].contains(it)));
    world.finish_epochs(nodes[0], 2);
}

#[test]
fn a_lossy_node_keeps_its_workers_while_it_is_needed_for_a_majority() {
    let mut world = start(3, 1);
    let nodes = from_the_leader(&world, 3);
    spoil_all_links(&mut world, &nodes[2..], &nodes, Flaw::Loses(20));
    world.run_until(|world| !world.members(nodes[0]).contains(&nodes[2]));
    world.finish_epochs(nodes[0], 1);
    world.kill(nodes[1]);
    world.run_until(|world| world.members(nodes[0]).contains(&nodes[2]));
    world.finish_epochs(nodes[0], 2);
}

/// How many generations and terms are begun while the only two nodes whose disks work have a lossy link.
fn cost_of_a_poor_link_beside_a_hung_disk(loss_seed: u64) -> (usize, u64) {
    let mut world = start(3, 1);
    world.loss_seed = loss_seed;
    let nodes = from_the_leader(&world, 3);
    world.hang(nodes[2], |it| matches!(it, DiskRequest::WriteLog(_)));
    world.finish_epochs(nodes[0], 2);
    world.run_for(seconds(10));
    let (before, end) =
        ((world.generations.len(), term(&world, nodes[0])), world.now + seconds(120));
    world.spoil_link(nodes[0], nodes[1], Flaw::Loses(8));
    while world.now < end {
        world.finish_epochs(nodes[0], 1);
    }
    (world.generations.len() - before.0, term(&world, nodes[0]) - before.1)
}

#[test]
fn a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link() {
    assert_eq!(cost_of_a_poor_link_beside_a_hung_disk(0), (0, 0));
}

/// See `journal/bugs/lossy-links-cost-a-needless-election-or-generation.md`. It stops at the first seed
/// to show that.
#[test]
#[should_panic(expected = "needless generations and terms")]
fn known_bug_a_poor_link_that_the_majority_needs_can_cost_an_election() {
    for seed in 1..200 {
        let cost = cost_of_a_poor_link_beside_a_hung_disk(seed);
        assert_eq!(cost, (0, 0), "needless generations and terms: {seed}");
    }
}

#[test]
fn a_link_whose_losses_hold_up_its_records_is_poor_though_every_probe_is_on_time() {
    for (lost, is_backed_up, members) in [(50, true, 2), (50, false, 3), (0, true, 3)] {
        let mut world = start(3, 1);
        let nodes = from_the_leader(&world, 3);
        for _ in 0..40 {
            world.act(nodes[1], |node, now| {
                node.count_packets(NodeId(nodes[2]), 1000, lost);
                if is_backed_up {
                    node.link_is_backed_up(NodeId(nodes[2]), now);
                }
            });
            world.run_for(seconds(1) / 4);
        }
        assert_eq!(world.members(nodes[0]).len(), members, "{lost} lost, {is_backed_up}");
    }
}

#[test]
fn while_all_nodes_find_queues_only_a_steady_loss_that_is_heavy_or_lasts_is_a_links_own() {
    // Per thousand packets, in most half-seconds and in every fourth. Then the members after 10 and 20 s.
    for (lost, lost_in_a_burst, members) in
        [(60, 60, [3, 2]), (20, 600, [3, 3]), (150, 150, [2, 2])]
    {
        let mut world = start(3, 1);
        let nodes = from_the_leader(&world, 3);
        let lose_for_20_s = |world: &mut World| {
            [(); 2].map(|()| {
                for round in 0..20 {
                    let lost = if round % 4 == 3 { lost_in_a_burst } else { lost };
                    world.act(nodes[1], |node, now| {
                        node.count_packets(NodeId(nodes[2]), 1000, lost);
                        node.link_is_backed_up(NodeId(nodes[2]), now);
                    });
                    world.run_for(seconds(1) / 2);
                }
                world.members(nodes[0]).len()
            })
        };
        world.run_for(seconds(3));
        (0..3).for_each(|node| world.slow_down(node, 1, 11));
        assert_eq!(lose_for_20_s(&mut world), members, "{lost} and {lost_in_a_burst} lost");
        (0..3).for_each(|node| world.slow_down(node, 1, 1));
        let [_, members] = lose_for_20_s(&mut world);
        assert_eq!(members, 2, "{lost} and {lost_in_a_burst} lost, and no queue");
    }
}

#[test]
fn queues_that_drop_nothing_do_not_hide_a_lossy_minority() {
    for_each_seed(0..16, |seed| {
        let mut world = start(5, 1);
        world.loss_seed = seed;
        world.run_for(seconds(3));
        let mut nodes = from_the_leader(&world, 5);
        nodes.rotate_left(seed as usize % 2);
        (0..5).for_each(|node| world.slow_down(node, 1, 11));
        spoil_all_links(&mut world, &nodes[3..], &nodes, Flaw::Loses(7 + seed / 8));
        let end = world.now + seconds(30);
        while world.now < end {
            let took = heavy_epoch(&mut world, nodes[0]);
            assert!(took < seconds(12), "an epoch took {took:?}: {seed}");
            world.run_for(seconds(4));
        }
    });
}

/// How many generations are begun in six runs of 90 s, in which four nodes of nine lose one packet in 20.
fn cost_of_a_minority_that_loses_little(epoch: fn(&mut World, u32)) -> usize {
    let generations = AtomicUsize::new(0);
    for_each_seed(0..6, |seed| {
        let mut world = start(9, 1);
        world.loss_seed = seed;
        let mut nodes = from_the_leader(&world, 9);
        nodes.rotate_left(seed as usize % 2);
        spoil_all_links(&mut world, &nodes[5..], &nodes, Flaw::Loses(5));
        let end = world.now + seconds(90);
        while world.now < end {
            epoch(&mut world, nodes[0]);
            world.run_for(seconds(4));
        }
        generations.fetch_add(world.generations.len() - 1, Ordering::Relaxed);
    });
    generations.into_inner()
}

/// One link of theirs after another is found lossy beyond chance, and the first has a sound end too.
#[test]
fn a_minority_that_loses_little_is_not_taken_for_one_sound_node_after_another() {
    let cost = cost_of_a_minority_that_loses_little(|world, node| _ = heavy_epoch(world, node));
    assert!(cost < 70, "{cost} generations in six runs");
}

/// Few links carry enough packets to prove that at any one time, and their sound ends have others.
#[test]
fn on_quiet_links_a_minority_that_loses_little_does_not_cost_one_generation_after_another() {
    let cost = cost_of_a_minority_that_loses_little(|world, node| world.finish_epochs(node, 1));
    assert!(cost < 70, "{cost} generations in six runs");
}

/// Every node has a link to the lossy one, and now and then one that has been unlucky.
#[test]
fn beside_a_lossy_node_slight_loss_on_all_links_does_not_cost_one_generation_after_another() {
    for seed in 0..8 {
        let mut world = start(9, 1);
        world.loss_seed = seed;
        let nodes = from_the_leader(&world, 9);
        spoil_all_links(&mut world, &nodes, &nodes, Flaw::Loses(1));
        spoil_all_links(&mut world, &nodes[8..], &nodes, Flaw::Loses(25));
        let end = world.now + seconds(90);
        while world.now < end {
            world.finish_epochs(nodes[0], 1);
            world.run_for(seconds(4));
        }
        let cost = world.generations.len() - 1;
        assert!(cost <= 2, "{cost} generations for one lossy node: {seed}");
    }
}

/// All links lose `shared` packets in a hundred, and those of the largest minority lose `own`. Once the
/// rest have the workers, no generation may follow.
fn bare_majority_keeps_the_workers(
    count: u32,
    (shared, own): (u64, u64),
    seeds: Range<u64>,
    epoch: fn(&mut World, u32),
) {
    for_each_seed(seeds, |seed| {
        let mut world = start(count, 1);
        world.loss_seed = seed;
        let mut nodes = from_the_leader(&world, count);
        nodes.rotate_left(seed as usize % 2);
        let (sound, lossy) = nodes.split_at(nodes.len() / 2 + 1);
        if shared > 0 {
            spoil_all_links(&mut world, &nodes, &nodes, Flaw::Loses(shared));
        }
        spoil_all_links(&mut world, lossy, &nodes, Flaw::Loses(own));
        let (end, mut settled) = (world.now + seconds(90), None);
        while world.now < end {
            epoch(&mut world, sound[0]);
            world.run_for(seconds(4));
            if world.members(sound[0]).iter().all(|node| sound.contains(node)) {
                settled.get_or_insert(world.generations.len());
            }
        }
        assert_eq!(Some(world.generations.len()), settled, "needless generations: {seed}");
    });
}

/// Some lossy nodes are dropped for their silence, and would need to seem sound for only a few seconds.
#[test]
fn a_bare_majority_whose_quiet_links_lose_a_little_keeps_the_workers_from_a_lossy_minority() {
    let epoch = |world: &mut World, node| world.finish_epochs(node, 1);
    bare_majority_keeps_the_workers(9, (1, 25), 0..12, epoch);
    bare_majority_keeps_the_workers(5, (2, 20), 1000..1012, epoch);
}

/// At times the only links that count as poor are those from one sound node to the lossy two.
#[test]
fn a_member_is_not_blamed_for_its_links_to_nodes_that_have_no_workers() {
    let epoch = |world: &mut World, node| _ = heavy_epoch(world, node);
    bare_majority_keeps_the_workers(5, (0, 5), 1000..1004, epoch);
}

/// The move of its workers waits for a checkpoint, to spare a long replay, and that waits for its links.
#[test]
fn a_lossy_node_that_is_being_removed_loses_its_workers_like_any_other() {
    let mut world = start(4, 1);
    let nodes = from_the_leader(&world, 4);
    (0..4).for_each(|node| world.slow_down(node, u64::MAX, 1));
    let epoch = world.send_epoch(nodes[0]);
    world.run_for(seconds(9));
    (0..4).for_each(|node| world.slow_down(node, 1, 1));
    world.run_until(|world| world.node(nodes[0]).ledger().state().unannounced() > epoch);

    let leaver = NodeId(nodes[3]);
    let resize = Resize { add: Vec::new(), remove: vec![leaver] };
    world.request(nodes[0], |node, now| node.resize(resize, now)).unwrap();
    world.run_until(|world| !world.node(nodes[0]).ledger().state().membership().is_voter(leaver));
    assert!(world.members(nodes[0]).contains(&nodes[3]));
    spoil_all_links(&mut world, &nodes[3..], &nodes, Flaw::Loses(25));
    let took = heavy_epoch(&mut world, nodes[0]);
    assert!(took < seconds(8), "the epoch took {took:?}");
}

/// All that is sent to a dead machine is lost, which says nothing of the queues between the others.
#[test]
fn a_dead_node_is_not_the_lossy_one_that_rules_out_queues() {
    let mut world = start(5, 1);
    let nodes = from_the_leader(&world, 5);
    world.run_for(seconds(3));
    (0..5).for_each(|node| world.slow_down(node, 1, 11));
    world.kill(nodes[4]);
    for round in 0..40 {
        for &node in &nodes[..4] {
            world.act(node, |node, _| node.count_packets(NodeId(nodes[4]), 1, 1));
        }
        world.act(nodes[1], |node, now| {
            node.count_packets(NodeId(nodes[2]), 1000, if round % 4 == 3 { 600 } else { 20 });
            node.link_is_backed_up(NodeId(nodes[2]), now);
        });
        world.run_for(seconds(1) / 2);
    }
    assert_eq!(world.members(nodes[0]).len(), 4);
}

/// See `journal/bugs/one-replica-runs-though-all-nodes-are-ready.md`.
#[test]
fn soon_after_a_lossy_node_is_mended_both_replicas_run() {
    let mut world = start(6, 2);
    let nodes = from_the_leader(&world, 6);
    spoil_all_links(&mut world, &nodes[1..2], &nodes, Flaw::Loses(15));
    world.run_for(seconds(20));
    world.mend_links();
    world.run_for(seconds(20));
    assert!(nodes.iter().all(|&node| world.node(node).ready(world.now).is_ok()));
    let (epoch, began) = (world.send_rows(nodes[0]), world.now);
    world.pause(nodes[2], true);
    world.close(nodes[0], epoch);
    world.run_until(|world| world.node(nodes[0]).announcements().get(epoch).is_some());
    assert!(world.now - began < seconds(1), "the loss of one follower stalled an epoch");
}

/// Slight loss passes for none while the node has no workers, and slow workers show only while it has some.
#[test]
fn a_standby_whose_fault_lasts_delays_no_epoch_and_no_checkpoint() {
    for is_lossy in [true, false] {
        let mut world = World::new(6, |config| {
            (config.replicas, config.checkpoints.every_epochs) = (2, 10);
        });
        let nodes = from_the_leader(&world, 6);
        match is_lossy {
            true => spoil_all_links(&mut world, &nodes[1..2], &nodes, Flaw::Loses(12)),
            false => world.slow_down(nodes[1], 300, 1),
        }
        let (mut worst, mut oldest) = (Duration::ZERO, 0);
        for epoch in 0..150 {
            let began = world.now;
            world.finish_epochs(nodes[0], 1);
            worst = worst.max(world.now - began);
            oldest = oldest.max(epoch + 1 - world.node(nodes[0]).ledger().state().first_epoch().0);
            world.run_for(seconds(1));
        }
        let generations = world.generations.len();
        assert!(
            worst < seconds(1) && oldest < 40 && generations < 24,
            "{worst:?} {oldest} {generations}"
        );
    }
}
