//! Two histories, mostly in one term, which takes a majority failed at once. The cluster goes on with one.

use std::collections::BTreeMap;

use rand::Rng;
use tidewater_ledger::*;

use crate::world::*;

/// Starts whatever stops, as a supervisor would. Returns the nodes that gave up a log, and kept it.
fn supervise(world: &mut World) -> Vec<usize> {
    let mut kept = Vec::new();
    for _ in 0..150 {
        world.run_for(millis(200));
        for node in 0..world.machines.len() {
            let machine = &mut world.machines[node];
            let Some(why) = machine.stopped.take() else { continue };
            assert!(why.contains("last copy"), "{why}");
            match machine.is_quarantined {
                true => machine.disk.log.clear(),
                false => assert!(Ledger::has_yielded(&machine.disk.stored())),
            }
            kept.push(node);
            world.start(node);
        }
    }
    kept
}

/// What every node holds, once all of them serve.
fn agreed(world: &mut World) -> BTreeMap<u64, u64> {
    let nodes = 0..world.machines.len();
    assert!(nodes.clone().all(|node| world.ledger(node).availability() == Availability::Ready));
    assert_eq!(world.submit(0, batch(9, None)), acknowledged(0));
    let found = world.read_everything(0);
    nodes.for_each(|node| assert_eq!(world.read_everything(node), found));
    found
}

/// Nodes 0 and 1 go on for the `first` seconds. Node 0 then goes back without a trace, and goes on
/// with node 2 for the `second`. Returns whether node 2 then leads in the term that node 0 had led.
fn fork(world: &mut World, first: u64, second: u64) -> bool {
    world.run_for(seconds(2));
    (0..3).for_each(|node| world.kill(node));
    let old = world.machines[0].disk.clone();
    let go_on = |world: &mut World, nodes: [usize; 2], sequence, time| {
        nodes.into_iter().for_each(|node| world.start(node));
        world.settle();
        assert_eq!(world.submit(nodes[0], batch(sequence, None)), acknowledged(0));
        world.run_for(seconds(time));
        let leader = world.leader_first()[0];
        (leader, world.ledger(leader).statistics().term)
    };
    let (leader, term) = go_on(world, [0, 1], 1, first);
    world.kill(1);
    world.replace_disk(0, old);
    go_on(world, [0, 2], 2, second) == (2, term) && leader == 0
}

#[test]
fn a_node_that_returns_with_another_history_never_leaves_the_cluster_without_a_leader() {
    // After the longest, a history has trimmed its log.
    let times = [(2, 9), (9, 2), (3, 3), (3, 2), (2, 3), (99, 2), (2, 99)];
    let mut sound_leaders = 0;
    for (seed, (first, second)) in (0..350).zip(times.into_iter().cycle()) {
        let mut world = World::with(3, seed, |_| {});
        let (returning, has_sound_leader) = (1, fork(&mut world, first, second));
        world.start(returning);
        let pairs = [(returning, 0), (0, returning), (returning, 2), (2, returning)];
        for (hello, (from, to)) in pairs.map(|it| (world.hello(it.0, it.1), it)) {
            if world.running().contains(&to) {
                world.connect(to, from, hello, true);
            }
        }
        let kept = supervise(&mut world);
        let found = agreed(&mut world);
        let holder = if found.contains_key(&1) { 2 } else { returning };
        assert!(found.len() == 2 && kept.contains(&holder), "seed {seed}: {found:?}, {kept:?}");
        if has_sound_leader && second > first {
            assert_eq!(kept, [returning], "seed {seed}");
            sound_leaders += 1;
        }
    }
    assert!(sound_leaders > 5);
}

fn start_and_connect(world: &mut World, node: usize) {
    world.start(node);
    let peers = world.running().into_iter().filter(|&it| it != node);
    let pairs = peers.flat_map(|peer| [(node, peer), (peer, node)]);
    for (hello, (from, to)) in Vec::from_iter(pairs.map(|it| (world.hello(it.0, it.1), it))) {
        if world.running().contains(&to) {
            world.connect(to, from, hello, true);
        }
    }
}

/// The node returns while nodes restart at random, some of them in the middle of yielding.
/// Returns why any node became a lost disk.
fn return_amid_restarts(
    seed: u64,
    (first, second): (u64, u64),
    grows: bool,
) -> (World, Vec<String>) {
    let mut world = World::with(3, seed, |_| {});
    fork(&mut world, first, second);
    if grows {
        let added = [world.add_machine(), world.add_machine()];
        world.ask(2, |ledger, now| ledger.resize(resize(&added, &[]), now));
        let time = world.rng.gen_range(0..3000);
        world.run_for(millis(time));
    }
    world.slowest_sync = millis([2, 20, 200][world.rng.gen_range(0..3)]);
    start_and_connect(&mut world, 1);
    let mut reasons = Vec::new();
    for round in 0..2000 {
        world.loss = if round < 300 && seed.is_multiple_of(2) { 0.05 } else { 0.0 };
        world.run_for(millis(15));
        let has_crashed = round < 300 && world.rng.gen_bool(0.03);
        let crashed = has_crashed.then(|| world.rng.gen_range(0..world.machines.len()));
        for node in 0..world.machines.len() {
            let machine = &mut world.machines[node];
            if let Some(why) = machine.stopped.take().filter(|_| machine.is_quarantined) {
                machine.disk.log.clear();
                reasons.push(why);
            }
            if machine.ledger.is_none() || crashed == Some(node) {
                start_and_connect(&mut world, node);
            }
        }
    }
    (world, reasons)
}

#[test]
fn every_node_rejoins_though_nodes_restart_while_two_histories_meet() {
    let times = [(2, 9), (9, 2), (3, 3), (3, 2), (3, 2), (99, 2), (2, 20)];
    for (seed, (first, second)) in (0..420).zip(times.into_iter().cycle()) {
        // The next tests have the growth in the shorter history.
        let grows = seed % 3 == 1 && first <= second;
        let found = agreed(&mut return_amid_restarts(seed, (first, second), grows).0);
        assert!(found.contains_key(&1) || found.contains_key(&2), "seed {seed}");
    }
}

#[test]
fn a_leader_that_is_killed_as_it_yields_remembers_that_its_term_had_another() {
    let mut shared_terms = 0;
    for seed in 0..60 {
        let mut world = World::with(3, seed, |_| {});
        if !fork(&mut world, 9, 2) {
            continue;
        }
        world.kill(0);
        world.start(1);
        world.start(2);
        let has_stopped = |world: &World| world.running().len() < 2;
        world.run_until("node 1 to lead", |world| {
            has_stopped(world) || world.ledger(1).leader() == Some(NodeId(1))
        });
        if has_stopped(&world) {
            continue;
        }
        // The other log now ends in a later term, so nobody says again who wrote the rest of it.
        world.start(2);
        world.run_until("node 2 to give way", has_stopped);
        assert!(Ledger::has_yielded(&world.machines[2].disk.stored()), "seed {seed}");
        shared_terms += 1;
    }
    assert!(shared_terms > 0);
}

#[test]
fn a_leader_records_its_start_though_it_has_heard_of_a_later_one_in_the_other_history() {
    for seed in [2253, 12146, 21236, 28153, 31796, 35991, 37802] {
        agreed(&mut return_amid_restarts(seed, (3, 2), false).0);
    }
}

#[test]
fn an_old_disk_and_a_node_that_missed_a_growth_are_not_two_lost_disks_of_three() {
    let try_seed = |seed| {
        let (world, _) = return_amid_restarts(seed, (9, 2), true);
        let is_stuck = matches!(world.ledger(2).availability(), Availability::DisksLost { .. });
        assert!(!is_stuck, "seed {seed}: too many disks are lost");
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|it| _ = scope.spawn(move || (it..10_000).step_by(8).for_each(try_seed)));
    });
}

/// The second history of a fork begins to grow, and node 0 is killed as soon as node 2 has applied that.
fn grow_after_a_fork(seed: u64) -> World {
    let mut world = World::with(3, seed, |_| {});
    fork(&mut world, 9, 2);
    world.ask(2, |ledger, now| ledger.resize(resize(&[3], &[]), now));
    world.run_until("the growth", |it| it.ledger(2).state().membership().version() > 0);
    world.kill(0);
    world
}

/// Node 0 then meets the first history, while node 2 is away for that `time`.
fn meet_before_applying_the_growth(seed: u64, time: u64) -> World {
    let mut world = grow_after_a_fork(seed);
    world.isolate(&[2]);
    [0, 1].into_iter().for_each(|node| world.start(node));
    world.run_for(millis(100));
    world.connect(0, 1, world.hello(1, 0), true);
    world.run_for(seconds(time));
    world.cuts.clear();
    world
}

#[test]
fn a_node_that_has_yet_to_apply_a_growth_is_not_exposed_by_a_history_that_missed_it() {
    for seed in 0..20 {
        let mut world = meet_before_applying_the_growth(seed, 2);
        assert_eq!(supervise(&mut world), [1], "seed {seed}");
        assert!(agreed(&mut world).contains_key(&2));
    }
}

#[test]
fn but_it_is_exposed_if_it_hears_of_nobody_that_has_applied_the_growth() {
    let is_exposed = |&seed: &u64| {
        let mut world = meet_before_applying_the_growth(seed, 6);
        world.kill(2);
        supervise(&mut world).contains(&0)
    };
    assert!((0..20).filter(is_exposed).count() > 0);
}

/// `journal/bugs/returning-node-quarantines-the-leader-and-stalls.md` says why neither may vote.
#[test]
#[should_panic(expected = "too many disks are lost")]
fn known_bug_a_lost_disk_and_a_node_that_missed_a_growth_are_two_lost_disks_of_three() {
    let mut world = grow_after_a_fork(0);
    world.replace_disk(0, MemoryDisk::default());
    [0, 1].into_iter().for_each(|node| world.start(node));
    supervise(&mut world);
    let is_stuck = matches!(world.ledger(2).availability(), Availability::DisksLost { .. });
    assert!(!is_stuck, "too many disks are lost");
}

/// Nodes 1 and 2 end with disks like those of the known bug, but here a batch would go missing.
#[test]
fn a_node_that_missed_a_growth_does_not_vote_away_what_it_confirmed_before_it_went_back() {
    let mut world = World::new(3);
    world.run_for(seconds(2));
    (0..3).for_each(|node| world.kill(node));
    let old = [0, 1].map(|node| world.machines[node].disk.clone());
    [0, 2].into_iter().for_each(|node| world.start(node));
    world.settle();
    let added = world.add_machine();
    world.kill(added);
    world.call(2, |ledger, now| ledger.resize(resize(&[added], &[]), now)).unwrap();
    world.run_for(seconds(2));
    world.kill(2);
    // The first batch lies behind the growth, and the second in a history that has missed it.
    for sequence in [1, 2] {
        [0, 1].into_iter().for_each(|node| world.start(node));
        world.settle();
        assert_eq!(world.submit(0, batch(sequence, None)), acknowledged(0));
        world.run_for(seconds(20));
        if sequence == 1 {
            (0..).zip(old.clone()).for_each(|(node, disk)| world.replace_disk(node, disk));
        }
    }
    world.replace_disk(0, MemoryDisk::default());
    (0..=added).for_each(|node| world.start(node));
    assert_eq!(supervise(&mut world), [1]);
    assert!(matches!(world.ledger(2).availability(), Availability::DisksLost { .. }));
}

#[test]
fn a_commit_of_a_history_that_missed_a_growth_does_not_leave_the_cluster_without_a_leader() {
    for seed in 0..1000 {
        let (world, _) = return_amid_restarts(seed, (20, 2), true);
        let has_leader = world.running().into_iter().any(|it| world.ledger(it).leader().is_some());
        assert!(has_leader, "seed {seed}: there is no leader");
    }
}

/// The leader commits batch 1 with the holders, and is then put back with its memory. The others were
/// frozen for all of the forgotten time, so their connections still work, and they take batch 2 before
/// a holder's connection has been made again. Returns the batches that were acknowledged.
fn resume_beside_thawed_followers(nodes: usize, seed: u64, millis_alone: u64) -> (World, Vec<u64>) {
    let [mut world, mut snapshot] = [(); 2].map(|()| World::with(nodes, seed, |_| {}));
    let roles = world.leader_first();
    let (victim, (holders, frozen)) = (roles[0], roles[1..].split_at(nodes / 2));
    world.isolate(frozen);
    assert_eq!(world.submit(holders[0], batch(1, None)), acknowledged(0));

    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.cuts.clear();
    world.isolate(holders);
    let second = world.ask(victim, |ledger, now| ledger.submit(batch(2, None), now));
    world.run_for(millis(millis_alone));
    let is_acknowledged = world.answers.get(&second) == Some(&acknowledged(0));

    world.cuts.clear();
    world.connect(victim, holders[0], world.hello(holders[0], victim), true);
    (world, [1].into_iter().chain(is_acknowledged.then_some(2)).collect())
}

#[test]
fn followers_that_a_resumed_leader_has_left_with_two_histories_elect_a_leader() {
    for (nodes, seed) in [3, 5].into_iter().cycle().zip(0..8) {
        for millis_alone in (0..16).chain([50, 900]) {
            let (mut world, acknowledged) =
                resume_beside_thawed_followers(nodes, seed, millis_alone);
            supervise(&mut world);
            let found = agreed(&mut world);
            assert!(acknowledged.iter().any(|it| found.contains_key(it)), "{found:?}");
        }
    }
}

/// Each follower takes an entry for the same place, and hears of no commit.
#[test]
fn followers_that_cannot_tell_which_history_is_true_keep_both_and_say_so() {
    let (mut world, mut snapshot) = (World::new(3), World::new(3));
    let [victim, holder, frozen] = world.leader_first().try_into().unwrap();
    let take_an_entry = |world: &mut World, follower: usize, other, sequence| {
        world.cuts.clear();
        world.isolate(&[other]);
        let before = world.machines[follower].disk.log.len();
        world.ask(victim, |ledger, now| ledger.submit(batch(sequence, None), now));
        world.run_until("the entry", |world| world.machines[follower].disk.log.len() > before);
        world.isolate(&[victim]);
    };
    take_an_entry(&mut world, holder, frozen, 1);
    world.run_for(millis(10));
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    take_an_entry(&mut world, frozen, holder, 2);
    world.replace_disk(victim, MemoryDisk::default());
    world.cuts.clear();
    world.start(victim);
    assert_eq!(supervise(&mut world), []);
    for node in [holder, frozen] {
        assert_eq!(world.ledger(node).availability(), Availability::TwoHistories);
    }
}

/// `journal/bugs/resumed-leader-acknowledges-two-histories.md` shows that no node can prevent this.
#[test]
#[should_panic(expected = "a batch is lost")]
fn known_bug_a_resumed_leader_and_a_thawed_follower_acknowledge_a_second_history() {
    let (mut world, acknowledged) = resume_beside_thawed_followers(3, 0, 50);
    supervise(&mut world);
    let found = agreed(&mut world);
    assert!(acknowledged.iter().all(|it| found.contains_key(it)), "a batch is lost");
}
