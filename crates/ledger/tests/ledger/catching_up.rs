//! What a leader sends to followers that have missed much of the log. Its host encodes each message
//! apart, so the bytes that are on their way are memory of the leader's.

use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::world::*;

const MIB: usize = 1 << 20;

/// A request goes into the log even if it is then refused.
fn log_bytes(bytes: usize) -> impl FnOnce(&mut Ledger, Duration) -> Ticket {
    let cut = Cut { generation: Generation(1), epoch: Epoch(0) };
    move |ledger, now| ledger.summarize_checkpoint(cut, 1, Bytes::from(vec![0; bytes]), now)
}

pub fn grow_the_log(world: &mut World, leader: usize, entries: usize, bytes: usize) {
    (0..entries).for_each(|_| _ = world.call(leader, log_bytes(bytes)));
}

/// Five nodes, of which one has been down while the log grew by 12 MiB.
fn with_one_behind(snapshot_every: u64) -> (World, usize) {
    let mut world = World::with(5, 0, |config| config.snapshot_every = snapshot_every);
    let [leader, behind, ..] = world.leader_first()[..] else { unreachable!() };
    world.kill(behind);
    grow_the_log(&mut world, leader, 192, 64 << 10);
    world.run_for(seconds(5));
    world.overheard = Some(Vec::new());
    world.start(behind);
    (world, behind)
}

/// The bytes that a host has had to copy for messages to `node`.
fn copied_for(world: &World, node: usize) -> usize {
    let messages = world.overheard.iter().flatten().filter(|&&(_, to, _)| to == node);
    messages.map(|(.., it)| it.size() - it.snapshot().map_or(0, Bytes::len)).sum()
}

#[test]
fn a_follower_that_is_far_behind_is_sent_entries_only_as_fast_as_it_syncs_them() {
    for sync in [Duration::ZERO, millis(500)] {
        let (mut world, behind) = with_one_behind(u64::MAX / 4);
        world.extra_sync = sync;
        let mut sent = 0;
        while world.ledger(behind).incarnation().is_none() {
            assert!(world.now < seconds(60), "it never caught up");
            world.run_for(sync.max(millis(2)));
            let before = std::mem::replace(&mut sent, copied_for(&world, behind));
            assert!(sent - before < 3 * MIB, "{} bytes during one sync", sent - before);
        }
        assert!((12 * MIB..15 * MIB).contains(&sent), "{sent} bytes in all");
    }
}

/// The leader only asks after a message that is on its way, so it must notice when that one is lost.
#[test]
fn it_catches_up_though_whole_messages_are_lost_or_it_restarts_meanwhile() {
    for (after, restarts) in (1..=8).flat_map(|after| [(after, false), (after, true)]) {
        let (mut world, behind) = with_one_behind(u64::MAX / 4);
        world.extra_sync = millis(300);
        let leader = world.leader_first()[0];
        world.run_until("some entries", |world| copied_for(world, behind) > after * MIB);
        if restarts {
            world.start(behind);
        } else {
            world.cuts.insert((leader, behind));
            let sent = copied_for(&world, behind);
            world.run_until("a lost message", |world| copied_for(world, behind) > sent + MIB / 2);
            world.cuts.clear();
        }
        world.run_until("catching up", |world| world.ledger(behind).incarnation().is_some());
    }
}

#[test]
fn a_snapshot_need_not_be_copied_for_each_follower() {
    let (mut world, behind) = with_one_behind(4);
    world.settle();
    let mut messages = world.overheard.iter().flatten().map(|(.., message)| message);
    let message = messages.find(|it| it.snapshot().is_some()).expect("the log has been trimmed");
    assert!(borsh::to_vec(message).unwrap().ends_with(message.snapshot().unwrap()));
    assert!(copied_for(&world, behind) < MIB);
}

/// The largest minority has been cut off while the log grew by 3 MiB of small entries, and is just back. Whatever is
/// large now takes so long. Returns the leader, and that minority.
fn with_a_minority_back(nodes: usize, log_delay: Duration) -> (World, usize, Vec<usize>) {
    let mut world = World::with(nodes, 0, |config| config.snapshot_every = u64::MAX / 4);
    let order = world.leader_first();
    let (leader, away) = (order[0], order[nodes / 2 + 1..].to_vec());
    world.isolate(&away);
    world.run_for(seconds(2));
    grow_the_log(&mut world, leader, 192, 16 << 10);
    (world.overheard, world.log_delay) = (Some(Vec::new()), log_delay);
    world.cuts.clear();
    (world, leader, away)
}

fn has_caught_up(world: &World, node: usize, leader: usize) -> bool {
    world.ledger(node).state().applied() == world.ledger(leader).state().applied()
}

#[test]
fn nodes_that_return_are_sent_what_they_missed_once_though_small_messages_overtake_it() {
    let (mut world, leader, away) = with_a_minority_back(5, seconds(3));
    world.run_until("catching up", |it| away.iter().all(|&node| has_caught_up(it, node, leader)));
    for node in away {
        let sent = copied_for(&world, node);
        assert!((3 * MIB..3 * MIB + MIB / 4).contains(&sent), "{sent} bytes");
    }
}

#[test]
fn what_is_queued_for_all_that_return_is_bounded() {
    let (mut world, _, away) = with_a_minority_back(101, seconds(20));
    world.run_for(seconds(10));
    let queued: usize = away.iter().map(|&node| copied_for(&world, node)).sum();
    assert!((16 * MIB..34 * MIB).contains(&queued), "{queued} bytes");
}

#[test]
fn a_large_entry_that_the_next_would_overtake_is_sent_once() {
    let mut world = World::with(3, 0, |config| config.snapshot_every = u64::MAX / 4);
    let [leader, follower, _] = world.leader_first()[..] else { unreachable!() };
    (world.overheard, world.log_delay) = (Some(Vec::new()), millis(700));
    world.ask(leader, log_bytes(MIB / 2));
    for _ in 0..40 {
        world.run_for(millis(50));
        world.ask(leader, Ledger::catch_up);
    }
    world.run_for(seconds(3));
    world.run_until("catching up", |it| has_caught_up(it, follower, leader));
    let sent = copied_for(&world, follower);
    assert!((MIB / 2..MIB * 5 / 8).contains(&sent), "{sent} bytes");
}

#[test]
fn a_snapshot_that_is_queued_is_sent_once_and_one_that_is_lost_is_sent_again() {
    let snapshots = |world: &World| {
        world.overheard.iter().flatten().filter(|(.., it)| it.snapshot().is_some()).count()
    };
    for is_lost in [false, true] {
        let mut world = World::with(3, 0, |config| config.snapshot_every = 64);
        let [leader, _, behind] = world.leader_first()[..] else { unreachable!() };
        world.isolate(&[behind]);
        grow_the_log(&mut world, leader, 64, 100);
        world.run_for(seconds(2));
        (world.overheard, world.log_delay) = (Some(Vec::new()), seconds(5));
        world.cuts.clear();
        world.run_until("a snapshot", |it| snapshots(it) == 1);
        if is_lost {
            world.kill(behind);
            world.run_for(seconds(11));
            world.log_delay = Duration::ZERO;
            world.start(behind);
        }
        let applied = world.ledger(behind).state().applied();
        world.run_until("the snapshot", |it| it.ledger(behind).state().applied() > applied);
        assert_eq!(snapshots(&world), 1 + usize::from(is_lost));
    }
}

#[test]
fn a_node_that_returns_is_not_counted_on_until_it_has_caught_up_unless_it_is_needed() {
    let (mut world, leader, away) = with_a_minority_back(5, seconds(3));
    let is_counted = |world: &World, node: usize| world.ledger(leader).reaches(NodeId(node as u32));
    world.run_for(seconds(2));
    assert!(away.iter().all(|&node| world.ledger(node).leader().is_some()));
    assert!(!away.iter().any(|&node| is_counted(&world, node)));
    let term = world.ledger(leader).term();
    let other = (0..5).find(|node| *node != leader && !away.contains(node)).unwrap();
    world.kill(other);
    world.run_for(seconds(2));
    assert!(away.iter().all(|&node| is_counted(&world, node)));
    world.start(other);
    world.settle();
    world.run_until("catching up", |it| away.iter().all(|&node| has_caught_up(it, node, leader)));
    assert_eq!(world.ledger(leader).term(), term);
}
