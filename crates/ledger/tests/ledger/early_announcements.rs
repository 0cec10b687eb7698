//! An epoch is announced as soon as its digest commits, a round before that entry is final.

use std::time::Duration;

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::checkpoints::start_generation;
use crate::peers_ahead::{connect_all, supervise, write_false_entry_with};
use crate::world::*;

const DIGEST: u64 = 9;

/// A cluster whose epoch 0 has closed, and its nodes with the leader first.
fn awaiting_a_digest<const N: usize>(seed: u64) -> (World, [usize; N]) {
    let mut world = World::with(N, seed, |_| {});
    start_generation(&mut world, None).unwrap();
    world.close(0, 0).unwrap();
    world.run_for(millis(300));
    let nodes = world.leader_first().try_into().unwrap();
    (world, nodes)
}

fn record(ledger: &mut Ledger, now: Duration) -> Ticket {
    ledger.record(Generation(1), vec![Computed { digest: DIGEST, ..Computed::default() }], now)
}

fn early_digests(world: &World, node: usize) -> Vec<u64> {
    world.ledger(node).early_announcements().iter().map(|it| it.digest).collect()
}

fn final_digest(world: &World, node: usize) -> Option<u64> {
    world.ledger(node).state().announcements().latest().map(|it| it.digest)
}

#[test]
fn a_digest_is_announced_at_its_commit_and_outlasts_a_power_cut_before_it_is_final() {
    let (mut world, nodes @ [leader, ..]) = awaiting_a_digest::<5>(0);
    world.commit_unheard(leader, record);
    assert_eq!((early_digests(&world, leader), final_digest(&world, leader)), (vec![DIGEST], None));

    nodes.into_iter().for_each(|node| world.kill(node));
    world.cuts.clear();
    nodes[2..].iter().for_each(|&node| world.start(node));
    world.settle();
    assert_eq!(final_digest(&world, nodes[2]), Some(DIGEST));
    assert_eq!(early_digests(&world, nodes[2]), []);
}

#[test]
fn a_digest_that_has_not_committed_is_not_announced() {
    let (mut world, [leader, follower, ..]) = awaiting_a_digest::<5>(0);
    world.isolate(&[leader, follower]);
    world.ask(leader, record);
    world.run_for(millis(500));
    assert_eq!([leader, follower].map(|node| early_digests(&world, node)), [[], []]);
}

#[test]
fn a_read_that_begins_after_an_early_announcement_waits_for_its_entry() {
    let (mut world, [leader, follower, _]) = awaiting_a_digest::<3>(0);
    world.extra_sync = millis(50);
    world.ask(leader, record);
    world.run_until("the commit", |world| early_digests(world, leader) == [DIGEST]);
    world.call(follower, Ledger::refresh).unwrap();
    assert_eq!(final_digest(&world, follower), Some(DIGEST));
}

#[test]
fn a_digest_that_is_logged_just_after_its_epoch_is_given_up_is_never_announced() {
    let (mut world, [leader, ..]) = awaiting_a_digest::<3>(0);
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: Some(Epoch(0)) };
    world.ask(leader, |it, now| it.take_build_step(BuildStep::Request { new, resumes: 0 }, now));
    let asked = world.ask(leader, record);
    world.run_until("an answer", |world| {
        !world.owes(&asked) || !early_digests(world, leader).is_empty()
    });
    assert_eq!(world.answers.get(&asked), Some(&Err(Failure::Superseded)));
}

/// The one way to lose such an entry, short of a failed majority. All that the digest follows from is kept.
#[test]
fn two_resumed_nodes_can_lose_a_digest_but_not_the_close_from_which_it_is_computed_again() {
    let mut losses = 0;
    for seed in 0..10 {
        let (mut world, [victim, twin, keeper, misled, stale]) = awaiting_a_digest::<5>(seed);
        let (mut snapshot, _) = awaiting_a_digest::<5>(seed);
        let contents = world.ledger(victim).state().epoch(Epoch(0)).cloned();
        world.isolate(&[misled, stale]);
        world.commit_unheard(victim, record);
        assert_eq!(early_digests(&world, victim), [DIGEST]);

        write_false_entry_with(&mut world, &mut snapshot, [victim, twin], &[victim, twin]);
        connect_all(&mut world, &[twin, keeper, misled, stale]);
        supervise(&mut world, &[twin, keeper, misled, stale]);
        losses += u32::from(final_digest(&world, stale).is_none());
        let state = world.ledger(stale).state();
        assert_eq!((state.open_epoch(), state.epoch(Epoch(0))), (Epoch(1), contents.as_ref()));
        world.call(stale, record).unwrap();
        assert_eq!(final_digest(&world, stale), Some(DIGEST));
    }
    assert!(losses > 0, "no digest was lost");
}
