//! An entry commits just before a power cut, so that no disk says that it did. Then one of the nodes
//! that had it goes back in time, and the others that have it are its only peers ahead.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::world::*;

/// The leader comes first. Two worlds with one seed are alike, so the second is a snapshot.
fn twins<const N: usize>(seed: u64) -> (World, World, [usize; N]) {
    let [world, snapshot] = [(); 2].map(|()| {
        let mut world = World::with(N, seed, |_| {});
        world.run_for(millis(300));
        world
    });
    let nodes = world.leader_first().try_into().unwrap();
    (world, snapshot, nodes)
}

/// How far a request gets before the faults begin.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Only the leader knows of that.
    Committed,
    Acknowledged,
}

impl Stage {
    const ALL: [Stage; 2] = [Stage::Committed, Stage::Acknowledged];

    fn reach(self, world: &mut World, leader: usize, ask: fn(&mut Ledger, Duration) -> Ticket) {
        match self {
            Stage::Committed => world.commit_unheard(leader, ask),
            Stage::Acknowledged => _ = world.call(leader, ask).unwrap(),
        }
    }
}

fn at_each_stage<T: Copy>(cases: impl Iterator<Item = T>) -> impl Iterator<Item = (T, Stage)> {
    cases.flat_map(|case| Stage::ALL.map(|stage| (case, stage)))
}

/// Commits a batch without the stale nodes, and cuts everyone's power at that `stage`.
fn commit_and_cut_the_power(world: &mut World, leader: usize, stale_nodes: &[usize], stage: Stage) {
    world.isolate(stale_nodes);
    stage.reach(world, leader, |ledger, now| ledger.submit(batch(1, None), now));
    cut_the_power(world);
}

fn close(ledger: &mut Ledger, now: Duration) -> Ticket {
    ledger.close(Epoch(0), None, now)
}

fn cut_the_power(world: &mut World) {
    world.running().into_iter().for_each(|node| world.kill(node));
    world.run_for(millis(10));
    world.cuts.clear();
}

fn cut(world: &mut World, one: usize, others: &[usize]) {
    world.cuts.extend(others.iter().flat_map(|&other| [(one, other), (other, one)]));
}

/// Does what a server does when `informed` connects to `node`.
fn send_summary(world: &mut World, informed: usize, node: usize) {
    world.connect(node, informed, world.hello(informed, node), false);
    if world.machines[node].stopped.take().is_some() {
        world.replace_disk(node, MemoryDisk::default());
    }
}

/// Brings the victim back as it was, either running or with just its disk.
fn go_back(
    world: &mut World,
    mut snapshot: World,
    victim: usize,
    informed_nodes: &[usize],
    runs: bool,
) {
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    match runs {
        true => informed_nodes.iter().for_each(|&informed| send_summary(world, informed, victim)),
        false => world.start(victim),
    }
    // That has it polled.
    world.ask(victim, Ledger::catch_up);
}

/// Heals the network, and gives the number of batches and the open epoch that `informed` ends with.
fn what_is_kept(mut world: World, informed: usize) -> (usize, Epoch) {
    world.cuts.clear();
    world.run_for(seconds(10));
    assert_eq!(world.machines[informed].stopped, None);
    (world.read_everything(informed).len(), world.ledger(informed).state().open_epoch())
}

#[test]
fn a_resumed_follower_does_not_vote_away_an_entry_that_nobody_knows_to_have_committed() {
    for (seed, stage) in at_each_stage(0..20) {
        let (mut world, snapshot, [holder, victim, stale]) = twins(seed);
        commit_and_cut_the_power(&mut world, holder, &[stale], stage);
        cut(&mut world, holder, &[stale]);
        [holder, stale].into_iter().for_each(|node| world.start(node));
        go_back(&mut world, snapshot, victim, &[holder], true);
        world.run_for(seconds(20));
        assert_eq!(what_is_kept(world, holder), (1, Epoch(0)));
    }
}

/// It fills the forgotten places again, so its log soon looks better than the peer ahead's.
#[test]
fn a_resumed_leader_does_not_pass_off_its_new_entries_for_those_that_it_forgot() {
    for ((seed, informed_comes_at), stage) in
        at_each_stage((0..21).zip([0, 1, 14].into_iter().cycle()))
    {
        let (mut world, mut snapshot, [victim, holder, stale]) = twins(seed);
        commit_and_cut_the_power(&mut world, victim, &[stale], stage);
        [holder, stale].into_iter().for_each(|node| world.start(node));
        // The transport lets nothing out until it has left office.
        world.isolate(&[victim]);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        for moment in 0..15 {
            if moment == informed_comes_at {
                send_summary(&mut world, holder, victim);
            }
            if world.machines[victim].ledger.is_some() {
                world.ask(victim, |ledger, now| match moment {
                    0 => ledger.catch_up(now),
                    _ => ledger.close(Epoch(0), None, now),
                });
            }
            world.run_for(millis(100));
        }
        assert_eq!(what_is_kept(world, holder), (1, Epoch(0)));
    }
}

/// Only the leader has failed. After its restart nothing in its memory says that it ever led, and its
/// log is no worse than any, so the stale node would elect it. A large cluster's probing goes through relays,
/// so the holder may answer it without connecting.
#[test]
fn a_resumed_leader_that_is_restarted_is_not_elected_for_its_false_entries() {
    for ((seed, connects), stage) in at_each_stage((0..20).zip([true, false].into_iter().cycle())) {
        let (mut world, mut snapshot, nodes @ [victim, holder, stale]) = twins(seed);
        commit_and_cut_the_power(&mut world, victim, &[stale], stage);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        write_false_entries(&mut world, victim, 1 + seed / 2 % 2);
        cut_the_power(&mut world);
        nodes.into_iter().for_each(|node| world.start(node));
        send_summary(&mut world, victim, stale);
        send_summary(&mut world, victim, holder);
        send_summary(&mut world, holder, stale);
        if connects {
            send_summary(&mut world, holder, victim);
        }
        world.run_for(seconds(10));
        assert_eq!(what_is_kept(world, holder), (1, Epoch(0)));
    }
}

/// The holder and the stale node are a sound majority, and only the stale node can tell the leader.
#[test]
fn a_restarted_leaders_false_entries_are_refused_by_a_voter_that_has_heard_the_keeper() {
    for ((seed, false_entries), stage) in at_each_stage((0..40).zip([1, 2].into_iter().cycle())) {
        let (mut world, mut snapshot, nodes @ [victim, holder, stale]) = twins(seed);
        commit_and_cut_the_power(&mut world, victim, &[stale], stage);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        write_false_entries(&mut world, victim, false_entries);
        cut_the_power(&mut world);
        cut(&mut world, victim, &[holder]);
        nodes.into_iter().for_each(|node| world.start(node));
        world.run_until("a leader", |world| {
            world.ledger(stale).availability() == Availability::Ready
        });
        assert_eq!(what_is_kept(world, holder), (1, Epoch(0)));
    }
}

/// It reaches too few nodes to stand, and the keepers need the vote of the one that it does reach.
#[test]
fn a_restarted_leaders_false_entries_are_not_borrowed_by_a_node_that_has_heard_a_keeper() {
    for (seed, stage) in at_each_stage(0..10) {
        let (mut world, mut snapshot, [victim, stale, dead, keepers @ ..]) = twins::<5>(seed);
        world.isolate(&[stale, dead]);
        stage.reach(&mut world, victim, close);
        cut_the_power(&mut world);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        write_false_entries(&mut world, victim, 2);
        cut_the_power(&mut world);
        cut(&mut world, victim, &keepers);
        keepers.into_iter().chain([victim, stale]).for_each(|node| world.start(node));
        world.run_until("a leader", |world| {
            world.ledger(stale).availability() == Availability::Ready
        });
        assert_eq!(what_is_kept(world, keepers[0]).1, Epoch(1));
    }
}

/// The frozen node kept its connection to the leader, so the transport holds nothing back from it.
#[test]
fn a_node_that_took_false_entries_from_a_resumed_leader_is_not_elected_for_them() {
    for (seed, reconnects) in (0..20).zip([false, true].into_iter().cycle()) {
        let (mut world, mut snapshot, [victim, frozen, stale, keepers @ ..]) = twins::<5>(seed);
        world.isolate(&[frozen, stale]);
        assert_eq!(world.close(victim, 0), Ok(Reply::Done));
        world.run_for(millis(10));
        world.cuts.clear();
        world.isolate(&[victim, frozen]);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        world.ask(victim, Ledger::catch_up);
        world.run_for(millis(10));
        world.ask(victim, |ledger, now| ledger.close(Epoch(0), None, now));
        world.run_for(millis(10));
        world.kill(victim);
        for node in keepers.into_iter().chain([stale]).filter(|_| reconnects) {
            send_summary(&mut world, frozen, node);
        }
        assert_eq!(what_is_kept(world, keepers[0]).1, Epoch(1));
    }
}

/// Only two nodes of five have failed, and a third has the time to fetch the false entries from one.
/// The other two lose power at some stage of the true entry, or else learn that it is final.
fn fetch_false_entries(seed: u64, power_cut: Option<Stage>, fetcher_restarts: bool) {
    fetch_from_twins(twins(seed), Ledger::catch_up, power_cut, fetcher_restarts);
}

fn fetch_from_twins(
    (mut world, mut snapshot, [victim, frozen, stale, keepers @ ..]): (World, World, [usize; 5]),
    write_false_entry: fn(&mut Ledger, Duration) -> Ticket,
    power_cut: Option<Stage>,
    fetcher_restarts: bool,
) {
    world.isolate(&[frozen, stale]);
    if let Some(stage) = power_cut {
        stage.reach(&mut world, victim, close);
        if stage == Stage::Committed {
            // That commit may have been of an earlier entry.
            world.run_for(millis(20));
        }
        keepers.into_iter().for_each(|node| world.start(node));
    } else {
        assert_eq!(world.close(victim, 0), Ok(Reply::Done));
        world.run_for(millis(10));
    }
    world.cuts.clear();
    world.isolate(&[victim, frozen]);
    world.restore_machine(victim, snapshot.machines.swap_remove(victim));
    world.ask(victim, write_false_entry);
    world.run_for(millis(10));
    world.kill(victim);

    world.cuts.clear();
    world.isolate(&[frozen, stale]);
    let entries = world.ledger(stale).statistics().log_entries;
    send_summary(&mut world, frozen, stale);
    world.run_for(seconds(20));
    assert!(world.ledger(stale).statistics().log_entries > entries, "nothing was fetched");
    if fetcher_restarts {
        world.start(stale);
    }

    world.cuts.clear();
    supervise(&mut world, &[frozen, stale]);
    assert!(world.ledger(keepers[0]).leader().is_some(), "no leader");
    assert_eq!(what_is_kept(world, keepers[0]).1, Epoch(1));
}

/// Runs for 30 s, and starts these nodes again whenever they stop.
pub fn supervise(world: &mut World, nodes: &[usize]) {
    for _ in 0..150 {
        world.run_for(millis(200));
        for &node in nodes {
            let machine = &mut world.machines[node];
            if machine.stopped.take().is_some() {
                if machine.is_quarantined {
                    machine.disk.log.clear();
                }
                world.start(node);
            }
        }
    }
}

/// The keepers are cut off, so only the node that fetched from one stands in the false entries' way.
#[test]
fn true_entries_that_were_fetched_are_not_given_up_for_a_tie() {
    for (seed, stage) in at_each_stage(0..10) {
        let (mut world, mut snapshot, [victim, frozen, stale, keepers @ ..]) = twins::<5>(seed);
        world.isolate(&[frozen, stale]);
        stage.reach(&mut world, victim, close);
        keepers.into_iter().for_each(|node| world.start(node));
        world.cuts.clear();
        world.isolate(&[victim, frozen]);
        world.restore_machine(victim, snapshot.machines.swap_remove(victim));
        world.ask(victim, Ledger::catch_up);
        world.run_for(millis(10));
        world.kill(victim);

        world.cuts.clear();
        world.isolate(&[keepers[0], stale]);
        let entries = world.ledger(stale).statistics().log_entries;
        send_summary(&mut world, keepers[0], stale);
        world.run_for(seconds(20));
        assert!(world.ledger(stale).statistics().log_entries > entries, "nothing was fetched");

        world.cuts.clear();
        world.isolate(&keepers);
        supervise(&mut world, &[frozen, stale]);
        world.start(victim);
        supervise(&mut world, &[victim, frozen, stale]);
        world.cuts.clear();
        supervise(&mut world, &[victim, frozen, stale, keepers[0], keepers[1]]);
        assert_eq!(what_is_kept(world, keepers[0]).1, Epoch(1), "seed {seed}");
    }
}

/// The leader and a follower go back together, so a node that confirmed the true entry takes a false one.
/// The leader then dies. Returns that follower, the keeper, and the two nodes that have neither entry.
fn resume_two_of_five(seed: u64) -> (World, [usize; 4]) {
    let (mut world, mut snapshot, [victim, twin, keeper, misled, stale]) = twins::<5>(seed);
    world.isolate(&[misled, stale]);
    assert_eq!(world.close(victim, 0), Ok(Reply::Done));
    [victim, twin, keeper].into_iter().for_each(|node| world.kill(node));
    world.run_for(millis(10));
    world.isolate(&[victim, twin]);
    world.start(keeper);
    for node in [victim, twin] {
        world.restore_machine(node, std::mem::take(&mut snapshot.machines[node]));
    }
    world.ask(victim, Ledger::catch_up);
    world.run_for(millis(10));
    world.kill(victim);
    world.cuts.clear();
    (world, [twin, keeper, misled, stale])
}

#[test]
fn nor_for_a_second_resumed_node_and_one_that_fetched_from_it() {
    for seed in 0..20 {
        let (mut world, nodes @ [twin, keeper, misled, stale]) = resume_two_of_five(seed);
        let before = world.ledger(misled).statistics().log_entries;
        world.isolate(&[twin, misled]);
        send_summary(&mut world, twin, misled);
        send_summary(&mut world, keeper, stale);
        world.run_for(seconds(20));
        let entries = |node| world.ledger(node).statistics().log_entries;
        assert_eq!([misled, stale].map(entries), [twin, keeper].map(entries), "no fetch");
        assert!(entries(misled) > before, "no false entry was taken");

        world.cuts.clear();
        supervise(&mut world, &nodes);
        assert_eq!(world.ledger(stale).state().open_epoch(), Epoch(1), "seed {seed}");
    }
}

#[test]
fn two_resumed_nodes_get_no_false_entry_elected_while_its_keeper_restarts() {
    for seed in 0..20 {
        let (world, nodes) = resume_two_of_five(seed);
        the_close_is_kept(world, nodes);
    }
}

/// `journal/bugs/two-resumed-nodes-elect-a-false-entry.md` shows that no node can prevent this.
#[test]
#[should_panic(expected = "the close was lost")]
fn known_bug_two_resumed_nodes_get_a_false_entry_elected_while_its_keeper_is_cut_off() {
    let (mut world, nodes @ [twin, keeper, misled, stale]) = resume_two_of_five(0);
    world.isolate(&[keeper]);
    connect_all(&mut world, &[twin, misled, stale]);
    supervise(&mut world, &nodes);
    world.cuts.clear();
    connect_all(&mut world, &nodes);
    supervise(&mut world, &nodes);
    assert!(world.ledger(stale).leader().is_some(), "no leader");
    assert_eq!(world.ledger(stale).state().open_epoch(), Epoch(1), "the close was lost");
}

/// It hears nothing from the acknowledgement on. It has no stamp to show, as the follower sent it nothing.
#[test]
fn two_resumed_nodes_get_no_false_entry_elected_though_its_keeper_misses_the_news() {
    for seed in 0..20 {
        let (mut world, mut snapshot, all @ [victim, twin, keeper, misled, stale]) = twins(seed);
        for world in [&mut world, &mut snapshot] {
            connect_all(world, &all);
            world.run_for(millis(500));
        }
        world.isolate(&[misled, stale]);
        assert_eq!(world.close(victim, 0), Ok(Reply::Done));
        // What is on its way to the keeper takes a hop to arrive, and it is deaf for that long.
        let deaf = world.machines[keeper].ledger.take();
        world.kill(victim);
        world.run_for(world.hop);
        world.machines[keeper].ledger = deaf;
        world.ask(keeper, Ledger::refresh);
        assert_eq!(world.ledger(keeper).state().open_epoch(), Epoch(0), "it has heard");
        write_false_entry_with(&mut world, &mut snapshot, [victim, twin], &[victim, twin]);
        the_close_is_kept(world, [twin, keeper, misled, stale]);
    }
}

/// The follower goes back to when it had the close, and not the record of its commit.
#[test]
fn a_new_leader_that_has_forgotten_a_record_answers_no_stale_read() {
    for seed in 0..5 {
        let (mut world, mut snapshot, [victim, twin, keeper, misled, stale]) = twins(seed);
        let [asked, _] = [&mut world, &mut snapshot].map(|world| {
            world.isolate(&[misled, stale]);
            let commit = |world: &World| world.ledger(victim).known_commit().unwrap().index;
            let (before, asked) = (commit(world), world.ask(victim, close));
            world.run_until("its commit", |world| commit(world) > before);
            asked
        });
        assert_eq!(world.await_answer(asked), Ok(Reply::Done));
        [victim, twin, keeper].into_iter().for_each(|node| world.kill(node));
        world.run_for(millis(10));
        world.cuts.clear();
        world.restore_machine(twin, std::mem::take(&mut snapshot.machines[twin]));
        // That has it polled.
        world.ask(twin, Ledger::refresh);
        world.run_until("its election", |it| it.ledger(twin).leader() == Some(NodeId(twin as u32)));
        assert_eq!(world.call(twin, Ledger::refresh), Ok(Reply::Done));
        assert_eq!(world.ledger(twin).state().open_epoch(), Epoch(1), "seed {seed}");
    }
}

/// Connects the follower that has the false entry to the keeper and the rest, which must carry on.
fn the_close_is_kept(mut world: World, nodes @ [twin, .., stale]: [usize; 4]) {
    let entries = |node| world.ledger(node).statistics().log_entries;
    assert!(entries(twin) > entries(stale), "no false entry was taken");
    connect_all(&mut world, &nodes);
    supervise(&mut world, &nodes);
    assert!(world.ledger(stale).leader().is_some(), "no leader");
    assert_eq!(world.ledger(stale).state().open_epoch(), Epoch(1), "the close was lost");
}

pub fn connect_all(world: &mut World, nodes: &[usize]) {
    for &from in nodes {
        for &to in nodes.iter().filter(|&&to| to != from) {
            if [from, to].iter().all(|&node| world.machines[node].ledger.is_some()) {
                world.connect(to, from, world.hello(from, to), false);
            }
        }
    }
}

/// Puts back the `resumed` nodes. The leader gives the follower a false entry, and dies.
pub fn write_false_entry_with(
    world: &mut World,
    snapshot: &mut World,
    [leader, follower]: [usize; 2],
    resumed: &[usize],
) {
    resumed.iter().for_each(|&node| world.kill(node));
    world.run_for(millis(10));
    world.cuts.clear();
    world.isolate(&[leader, follower]);
    for &node in resumed {
        world.restore_machine(node, std::mem::take(&mut snapshot.machines[node]));
    }
    world.ask(leader, Ledger::catch_up);
    world.run_for(millis(10));
    world.kill(leader);
    world.cuts.clear();
}

/// Splits four nodes into two pairs, in each of which the second fetches from the first, and heals that.
fn fetch_in_pairs(world: &mut World, nodes @ [one, its_peer, other, others_peer]: [usize; 4]) {
    world.isolate(&[one, its_peer]);
    send_summary(world, one, its_peer);
    send_summary(world, other, others_peer);
    world.run_for(seconds(20));
    let entries = |node| world.ledger(node).statistics().log_entries;
    assert_eq!([its_peer, others_peer].map(entries), [one, other].map(entries), "no fetch");
    world.cuts.clear();
    supervise(world, &nodes);
}

/// Only the leader is resumed. Both keepers had the true entry from it, and one fetches the next.
#[test]
fn a_keeper_still_counts_against_a_false_entry_once_it_has_fetched_a_later_one() {
    for seed in 0..20 {
        let (mut world, mut snapshot, [victim, frozen, stale, ahead, behind]) = twins(seed);
        world.isolate(&[frozen, stale]);
        let before = world.ledger(victim).known_commit();
        world.ask(victim, close);
        world.cuts.insert((victim, behind));
        world.ask(victim, close);
        world.cuts.insert((victim, ahead));
        world.run_until("the commit", |world| world.ledger(victim).known_commit() != before);
        world.start(ahead);
        write_false_entry_with(&mut world, &mut snapshot, [victim, frozen], &[victim]);

        fetch_in_pairs(&mut world, [frozen, stale, ahead, behind]);
        assert!(world.ledger(ahead).leader().is_some(), "no leader with seed {seed}");
        assert_eq!(what_is_kept(world, ahead).1, Epoch(1));
    }
}

/// Only the leader is resumed, and neither entry has committed.
#[test]
fn a_true_and_a_false_entry_that_were_both_fetched_still_leave_a_leader() {
    for seed in 0..20 {
        let (mut world, mut snapshot, [victim, frozen, misled, keeper, stale]) = twins(seed);
        world.isolate(&[victim, keeper]);
        world.ask(victim, |ledger, now| ledger.close(Epoch(0), None, now));
        write_false_entry_with(&mut world, &mut snapshot, [victim, frozen], &[victim]);

        fetch_in_pairs(&mut world, [frozen, misled, keeper, stale]);
        assert!(world.ledger(stale).leader().is_some(), "no leader with seed {seed}");
    }
}

#[test]
fn false_entries_that_were_fetched_cost_neither_a_commit_nor_the_leader() {
    for seed in 0..20 {
        Stage::ALL.into_iter().for_each(|stage| fetch_false_entries(seed, Some(stage), false));
        fetch_false_entries(seed, None, false);
        fetch_false_entries(seed, None, true);
    }
}

#[test]
fn nor_do_they_if_the_node_that_fetched_them_has_restarted() {
    at_each_stage(0..20).for_each(|(seed, stage)| fetch_false_entries(seed, Some(stage), true));
}

/// At the snapshot, every node has an entry that none knows to have committed. The keepers then get
/// one more, or two.
#[test]
fn nor_if_it_had_confirmed_an_entry_before_them() {
    for (seed, stage) in at_each_stage(0..40) {
        let (mut world, mut snapshot, nodes @ [victim, frozen, stale, ..]) = twins::<5>(seed);
        for world in [&mut world, &mut snapshot] {
            world.extra_sync = millis(3);
            world.ask(victim, Ledger::catch_up);
            world.run_for(millis(3));
        }
        // Only a close is sent while another entry is in flight.
        let close_in_vain = |ledger: &mut Ledger, now| ledger.close(Epoch(9), None, now);
        if seed % 2 == 1 {
            world.isolate(&[frozen, stale]);
            world.ask(victim, |ledger, now| ledger.close(Epoch(8), None, now));
        }
        fetch_from_twins((world, snapshot, nodes), close_in_vain, Some(stage), seed % 4 >= 2);
    }
}

#[test]
fn a_peer_ahead_that_cannot_win_is_waited_for_as_long_as_it_answers() {
    for ((seed, runs), stage) in at_each_stage((0..10).zip([false, true].into_iter().cycle())) {
        let (mut world, snapshot, [leader, holder, victim, stale_nodes @ ..]) = twins::<5>(seed);
        world.isolate(&stale_nodes);
        stage.reach(&mut world, leader, close);
        cut_the_power(&mut world);
        cut(&mut world, holder, &stale_nodes);
        stale_nodes.into_iter().chain([holder]).for_each(|node| world.start(node));
        go_back(&mut world, snapshot, victim, &[holder], runs);
        world.run_for(seconds(60));
        assert_eq!(what_is_kept(world, holder).1, Epoch(1));
    }
}

/// It reaches just one node, whose vote the rest need. If its log is trimmed, it lends a snapshot first.
#[test]
fn a_peer_ahead_that_cannot_win_has_its_log_fetched_and_a_sound_majority_carries_on() {
    for (seed, snapshot_every) in (0..20).zip([4096, 4].into_iter().cycle()) {
        let mut world = World::with(5, seed, |config| config.snapshot_every = snapshot_every);
        let [informed, _dead, holder, bridge, stale] = world.leader_first().try_into().unwrap();
        world.isolate(&[bridge, stale]);
        (0..40).for_each(|epoch| assert_eq!(world.close(informed, epoch), Ok(Reply::Done)));
        write_alone(&mut world, informed);
        cut_the_power(&mut world);
        cut(&mut world, informed, &[holder, stale]);
        [informed, holder, bridge, stale].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(15));
        assert_eq!(world.ledger(stale).state().open_epoch(), Epoch(40));
        assert_eq!(world.close(stale, 40), Ok(Reply::Done));
    }
}

/// Its host encodes each answer apart, so one of any size would take that much memory for each asker.
#[test]
fn a_long_log_is_fetched_a_little_at_a_time_and_as_soon() {
    for snapshot_every in [u64::MAX / 4, 4] {
        let mut world = World::with(5, 0, |config| config.snapshot_every = snapshot_every);
        let [informed, _dead, holder, bridge, stale] = world.leader_first().try_into().unwrap();
        world.isolate(&[bridge, stale]);
        // A request goes into the log even if it is then refused.
        let cut_at = Cut { generation: Generation(1), epoch: Epoch(0) };
        for _ in 0..512 {
            let summary = vec![0; 64 << 10].into();
            _ = world.call(informed, |it, now| it.summarize_checkpoint(cut_at, 1, summary, now));
        }
        assert_eq!(world.close(informed, 0), Ok(Reply::Done));
        write_alone(&mut world, informed);
        cut_the_power(&mut world);
        cut(&mut world, informed, &[holder, stale]);
        world.overheard = Some(Vec::new());
        [informed, holder, bridge, stale].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(15));
        let sent = world.overheard.take().unwrap().into_iter().filter(|it| it.0 == informed);
        for (.., message) in sent {
            let shared = message.snapshot().map_or(&[][..], |it| it);
            assert!(message.size() - shared.len() < 2 << 20, "{} bytes", message.size());
            assert!(borsh::to_vec(&message).unwrap().ends_with(shared));
        }
        assert_eq!(world.close(stale, 1), Ok(Reply::Done));
    }
}

/// A log is refused if its sender wrote both it and a rival. The first part here is of an earlier term.
#[test]
fn a_part_of_a_log_is_not_refused_for_false_entries_of_an_earlier_leader() {
    let (mut world, mut rival, [leader, second, third, bridge, stale]) = twins(0);
    for (world, epoch) in [(&mut world, 0), (&mut rival, 1)] {
        world.isolate(&[bridge, stale]);
        _ = world.close(leader, epoch);
    }
    let cut_at = Cut { generation: Generation(1), epoch: Epoch(0) };
    for _ in 0..4 {
        let summary = vec![0; 512 << 10].into();
        _ = world.call(leader, |it, now| it.summarize_checkpoint(cut_at, 1, summary, now));
    }
    let mut ahead = [leader, second, third];
    ahead.into_iter().for_each(|node| world.start(node));
    world.run_for(seconds(10));
    ahead.sort_by_key(|&node| world.ledger(node).leader() != Some(NodeId(node as u32)));
    let [informed, dead, holder] = ahead;
    write_alone(&mut world, informed);
    cut_the_power(&mut world);
    cut(&mut world, informed, &[holder, stale]);
    [informed, holder, bridge, stale].into_iter().for_each(|node| world.start(node));
    world.connect(bridge, dead, rival.hello(dead, bridge), false);
    world.run_for(seconds(15));
    assert_eq!(world.close(stale, 1), Ok(Reply::Done));
}

/// Two of five have failed: the leader, and the victim.
#[test]
fn when_the_best_log_dies_the_next_best_is_still_insisted_on() {
    for (seed, runs) in (0..20).zip([false, true].into_iter().cycle()) {
        let (mut world, snapshot, [leader, holder, victim, stale_nodes @ ..]) = twins::<5>(seed);
        world.isolate(&stale_nodes);
        let before = world.ledger(leader).known_commit();
        world.ask(leader, close);
        // Another entry follows that one into the leader's log, and gets no further.
        world.cuts.extend([(leader, holder), (leader, victim)]);
        world.ask(leader, close);
        world.run_until("the commit", |world| world.ledger(leader).known_commit() != before);
        cut_the_power(&mut world);
        stale_nodes.into_iter().chain([leader, holder]).for_each(|node| world.start(node));
        go_back(&mut world, snapshot, victim, &[leader, holder], runs);
        world.run_for(millis(30));
        world.kill(leader);
        world.run_for(seconds(20));
        assert_eq!(what_is_kept(world, holder).1, Epoch(1));
    }
}

/// Leaves the leader cut off, with an entry that nobody else has.
fn write_alone(world: &mut World, leader: usize) {
    world.isolate(&[leader]);
    world.ask(leader, Ledger::catch_up);
    world.run_for(millis(50));
}

/// Leaves a resumed leader with one or two such entries. Only a close does not wait for the first.
fn write_false_entries(world: &mut World, leader: usize, count: u64) {
    write_alone(world, leader);
    if count == 2 {
        world.ask(leader, |ledger, now| ledger.close(Epoch(0), None, now));
        world.run_for(millis(50));
    }
}

/// Kills or disables the leader, and says how long the others take to elect another.
fn failover(mut world: World, fail: impl FnOnce(&mut World, usize)) -> std::time::Duration {
    let (nodes, since) = (world.leader_first(), world.now);
    fail(&mut world, nodes[0]);
    let is_new = |leader: NodeId| leader.index() != nodes[0];
    world.run_until("a leader", |world| world.ledger(nodes[1]).leader().is_some_and(is_new));
    world.now - since
}

#[test]
fn a_peer_ahead_that_dies_or_whose_disk_hangs_holds_up_a_sound_majority_only_briefly() {
    for (seed, dies) in (0..10).zip([false, true].into_iter().cycle()) {
        let (world, _, [_, followers @ ..]) = twins::<3>(seed);
        let took = failover(world, |world, leader| {
            world.machines[leader].log_fails = Some(DiskError::Full);
            write_alone(world, leader);
            world.run_for(millis(500));
            followers.into_iter().for_each(|node| send_summary(world, leader, node));
            match dies {
                true => world.kill(leader),
                // It hears and answers, but only once it has left office.
                false => {
                    world.run_for(seconds(2));
                    world.cuts.clear();
                }
            }
        });
        assert!(seconds(8) < took && took < seconds(13), "{took:?}");
    }
}

#[test]
fn what_was_said_at_earlier_connections_does_not_slow_a_failover() {
    for seed in 0..10 {
        let (mut told, mut untold, [leader, followers @ ..]) = twins::<3>(seed);
        for world in [&mut told, &mut untold] {
            world.ask(leader, Ledger::catch_up);
        }
        followers.into_iter().for_each(|node| send_summary(&mut told, leader, node));
        let [told, untold] = [told, untold].map(|world| {
            failover(world, |world, leader| {
                world.run_for(millis(5));
                write_alone(world, leader);
                world.kill(leader);
            })
        });
        assert_eq!(told, untold);
    }
}

/// Its one link is up for a second, or half, in every four: enough to answer, but not to lend.
#[test]
fn a_peer_ahead_that_answers_now_and_then_does_not_stall_a_sound_majority() {
    let mut stalled = Vec::new();
    for (seed, up) in [4, 2].into_iter().flat_map(|up| (0..16).map(move |seed| (seed, up))) {
        let mut world = World::with(5, seed, |_| {});
        let [informed, _dead, holder, bridge, stale] = world.leader_first().try_into().unwrap();
        write_alone(&mut world, informed);
        cut_the_power(&mut world);
        cut(&mut world, informed, &[holder, stale]);
        [informed, holder, bridge, stale].into_iter().for_each(|node| world.start(node));
        world.run_for(millis(500));
        for tick in 0..240 {
            world.cuts.clear();
            cut(&mut world, informed, &[holder, stale]);
            if (tick + seed) % 16 >= up {
                cut(&mut world, informed, &[bridge]);
            }
            world.run_for(millis(250));
        }
        if world.ledger(stale).leader().is_none() {
            stalled.push((seed, up));
        }
    }
    assert!(stalled.is_empty(), "no leader after 60 s: {stalled:?}");
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    Sound,
    /// Two were resumed, and the only other node with the entry was cut off from the rest.
    LostByAMajority,
    Stalled,
    Lost,
}

/// A close is acknowledged, or else only reaches one follower. The leader, and perhaps a follower, go
/// back, and the leader writes false entries and dies. Random partitions and restarts follow, in which
/// no side has more than `largest_side` nodes.
fn random_story(seed: u64, resumed: usize, is_acknowledged: bool, largest_side: usize) -> Ending {
    let mut rng = StdRng::seed_from_u64(seed);
    let (mut world, mut snapshot, all @ [victim, twin, keeper, frozen, stale]) = twins(seed);
    if rng.r#gen() {
        for world in [&mut world, &mut snapshot] {
            connect_all(world, &all);
            world.run_for(millis(400));
        }
    }
    if is_acknowledged {
        world.isolate(&[frozen, stale]);
        assert_eq!(world.close(victim, 0), Ok(Reply::Done));
    } else {
        world.isolate(&[victim, keeper]);
        world.ask(victim, close);
    }
    let (back, misled) = if resumed == 1 { (&all[..1], frozen) } else { (&all[..2], twin) };
    back.iter().for_each(|&node| world.kill(node));
    let restarted =
        Vec::from_iter(all[resumed..3].iter().filter(|_| is_acknowledged && rng.r#gen()));
    restarted.iter().for_each(|&&node| world.kill(node));
    world.run_for(millis(10));
    world.cuts.clear();
    world.isolate(&[victim, misled]);
    restarted.iter().for_each(|&&node| world.start(node));
    for &node in back {
        world.restore_machine(node, std::mem::take(&mut snapshot.machines[node]));
    }
    world.ask(victim, Ledger::catch_up);
    if rng.r#gen() {
        world.ask(victim, |ledger, now| ledger.close(Epoch(9), None, now));
    }
    world.run_for(millis(10));
    world.kill(victim);

    let mut nodes = [twin, keeper, frozen, stale];
    let mut has_majority_failed = false;
    for _ in 0..rng.gen_range(0..4) {
        nodes.shuffle(&mut rng);
        world.cuts.clear();
        let sides = Vec::from_iter(nodes.chunks(rng.gen_range(2..=largest_side)));
        sides.iter().for_each(|side| world.isolate(side));
        has_majority_failed |= resumed == 2 && sides[1] == [keeper];
        if rng.gen_bool(0.3) && world.machines[nodes[0]].stopped.is_none() {
            world.start(nodes[0]);
        }
        sides.iter().for_each(|side| connect_all(&mut world, side));
        world.run_for(millis(rng.gen_range(500..15_000)));
    }
    world.cuts.clear();
    connect_all(&mut world, &nodes);
    supervise(&mut world, &nodes);
    let mut ledgers = nodes.iter().flat_map(|&node| &world.machines[node].ledger);
    match ledgers.find(|it| it.availability() == Availability::Ready) {
        None => Ending::Stalled,
        Some(it) if is_acknowledged && it.state().open_epoch() == Epoch(0) => {
            if has_majority_failed { Ending::LostByAMajority } else { Ending::Lost }
        }
        Some(_) => Ending::Sound,
    }
}

/// The journal's figures are of 600 seeds.
const STORIES: std::ops::Range<u64> = 0..40;

#[test]
fn under_random_partitions_resumed_nodes_lose_nothing_unless_a_majority_fails() {
    for seed in STORIES {
        for (resumed, largest_side) in [(1, 2), (1, 3), (2, 2), (2, 3)] {
            let ending = random_story(seed, resumed, true, largest_side);
            assert!(ending <= Ending::LostByAMajority, "{ending:?}: {seed}, {resumed} resumed");
        }
    }
}

#[test]
fn nor_do_rival_entries_of_which_neither_has_committed_leave_them_without_a_leader() {
    for seed in STORIES {
        for largest_side in [2, 3] {
            assert_eq!(random_story(seed, 1, false, largest_side), Ending::Sound, "seed {seed}");
        }
    }
}
