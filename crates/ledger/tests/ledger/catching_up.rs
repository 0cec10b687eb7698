//! What a leader sends to followers that have missed much of the log. Its host encodes each message
//! apart, so the bytes that are on their way are memory of the leader's.

use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::world::*;

const MIB: usize = 1 << 20;

/// Five nodes, of which one has been down while the log grew by 12 MiB.
fn with_one_behind(snapshot_every: u64) -> (World, usize) {
    let mut world = World::with(5, 0, |config| config.snapshot_every = snapshot_every);
    let [leader, behind, ..] = world.leader_first()[..] else { unreachable!() };
    world.kill(behind);
    // A request goes into the log even if it is then refused.
    let cut = Cut { generation: Generation(1), epoch: Epoch(0) };
    for _ in 0..192 {
        let summary = Bytes::from(vec![0; 64 << 10]);
        _ = world.call(leader, |ledger, now| ledger.summarize_checkpoint(cut, 1, summary, now));
    }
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
