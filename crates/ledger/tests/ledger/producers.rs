//! No client can use up producers' names, and no id is ever applied twice.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::checkpoints::finish;
use crate::world::*;

/// One node that remembers `ids` ids, for two epochs.
fn world_remembering(ids: usize) -> World {
    World::with(1, 0, |config| (config.max_remembered_batches, config.retained_epochs) = (ids, 2))
}

fn send(world: &mut World, producer: &str, sequence: u64) -> Answer {
    world.submit(0, NewBatch { producer: producer.into(), sequence, ..batch(0, None) })
}

fn open_epoch(world: &World) -> u64 {
    world.ledger(0).state().open_epoch().0
}

fn close(world: &mut World) {
    finish(world, open_epoch(world));
}

/// Takes new names, one in each epoch, until one is refused. Returns those that were taken.
fn take_every_name(world: &mut World) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let name = format!("greedy-{}", open_epoch(world));
        // The highest sequence would shut out any other name that came to share its record.
        let answer = send(world, &name, u64::MAX);
        close(world);
        if let Err(failure) = answer {
            assert!(failure.is_refusal() && failure.to_string().contains("reuse"), "{failure}");
            return names;
        }
        names.push(name);
        assert!(names.len() < 100, "nothing slows the taking of names");
    }
}

#[test]
fn a_client_that_takes_every_name_delays_a_new_one_and_does_no_lasting_harm() {
    let mut world = world_remembering(8);
    send(&mut world, "old", 0).unwrap();
    let taken = take_every_name(&mut world);
    assert!(taken.len() >= 7);
    let session = format!("session~{}~x", open_epoch(&world));
    assert!(send(&mut world, "old", 1).is_ok() && send(&mut world, &session, 0).is_ok());

    world.run_for(seconds(10));
    assert_eq!(send(&mut world, "new", 0), acknowledged(open_epoch(&world)));
    (0..3).for_each(|_| close(&mut world));
    world.kill(0);
    world.start(0);
    world.settle();
    for name in taken {
        assert_eq!(send(&mut world, &name, u64::MAX), Err(Failure::Forgotten));
    }
}

#[test]
fn sessions_are_without_number_and_one_that_has_ended_never_applies_anything() {
    let mut world = world_remembering(8);
    for epoch in 0..50 {
        assert_eq!(send(&mut world, &format!("session~{epoch}~x"), 5), acknowledged(epoch));
        // One that goes on sending outlives any number of younger ones.
        assert_eq!(send(&mut world, "session~0~busy", epoch), acknowledged(epoch));
        close(&mut world);
    }
    assert_eq!(send(&mut world, "session~49~x", 5), acknowledged(49));
    for (name, sequence) in [("session~0~x", 5), ("session~47~x", 5), ("session~0~busy", 0)] {
        assert_eq!(send(&mut world, name, sequence), Err(Failure::Forgotten));
    }
    assert_eq!(send(&mut world, "session~0~x", 6), Err(Failure::Forgotten));
    assert!(send(&mut world, "session~51~x", 0).unwrap_err().is_refusal());
    assert!(take_every_name(&mut world).len() >= 8, "the sessions took no names");
}

#[test]
fn a_session_is_not_ended_to_make_room_for_its_own_batch() {
    let mut world = world_remembering(1);
    assert_eq!(send(&mut world, "session~0~x", 0), acknowledged(0));
    close(&mut world);
    assert_eq!(send(&mut world, "session~0~x", 1), acknowledged(1));
    close(&mut world);
    assert_eq!(send(&mut world, "session~0~x", 0), Err(Failure::Forgotten));
}

#[test]
fn whatever_is_sent_in_whatever_order_no_id_is_applied_twice() {
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut world, mut applied) = (world_remembering(rng.gen_range(1..8)), BTreeSet::new());
        let batches = |world: &World| {
            world.ledger(0).state().epoch(Epoch(open_epoch(world))).unwrap().batches.len()
        };
        for _ in 0..300 {
            let began = (open_epoch(&world) + 1).saturating_sub(rng.gen_range(0..8));
            let name = match rng.gen_range(0..4) {
                0 => format!("named-{}", rng.gen_range(0..10)),
                _ => format!("session~{began}~{}", rng.gen_range(0..2)),
            };
            let (sequence, before) = (rng.gen_range(0..3), batches(&world));
            let answer = send(&mut world, &name, sequence);
            if batches(&world) > before {
                assert!(answer.is_ok() && applied.insert((name, sequence)), "seed {seed}");
            }
            if rng.gen_bool(0.15) {
                close(&mut world);
            }
        }
        assert!(applied.len() > 20, "seed {seed}");
    }
}

#[test]
fn the_small_batches_of_many_producers_share_a_few_blobs() {
    let mut world = World::new(12);
    let mut blobs_for_one_batch_each = |epoch: u64| {
        let before = world.ledger(0).statistics().blobs;
        let send = |producer: usize| {
            let batch = NewBatch { producer: format!("p{producer}"), ..batch(epoch, None) };
            world.ask(producer % 12, |ledger, now| ledger.submit(batch, now))
        };
        for asked in Vec::from_iter((0..96).map(send)) {
            assert_eq!(world.await_answer(asked), acknowledged(epoch));
        }
        world.close(0, epoch).unwrap();
        world.run_for(seconds(1));
        world.ledger(0).statistics().blobs - before
    };
    assert!(blobs_for_one_batch_each(0) >= 12, "no node knew yet that there would be many");
    assert!(blobs_for_one_batch_each(1) <= 3);
}

#[test]
fn a_late_copy_neither_brings_a_deleted_bookmark_back_nor_deletes_its_successor() {
    let mut world = World::new(3);
    let mark =
        |version, value: &str| Bookmark { name: "mark".into(), version, value: value.into() };
    let [leader, _, cut_off] = world.leader_first()[..] else { unreachable!() };
    let set = |world: &mut World, bookmark, deletions| {
        world.call(leader, |ledger, now| ledger.set_bookmark_since(bookmark, deletions, now))
    };
    world.isolate(&[cut_off]);
    let late = world.ask(cut_off, |ledger, now| ledger.set_bookmark(mark(1, "first"), now));
    for bookmark in [mark(1, "first"), mark(2, ""), mark(2, "")] {
        set(&mut world, bookmark, Some(0)).unwrap();
    }
    world.cuts.clear();
    assert_eq!(world.await_answer(late), Err(Failure::BookmarkDeleted));

    set(&mut world, mark(1, "second"), None).unwrap();
    assert_eq!(set(&mut world, mark(2, ""), Some(0)), Err(Failure::BookmarkDeleted));
    assert_eq!(set(&mut world, mark(2, ""), Some(1)), Ok(Reply::Done));
}

#[test]
fn a_session_lives_for_every_input_while_it_sends_to_any() {
    let mut world = world_remembering(100);
    let flag = |world: &mut World, sequence| {
        let (input, producer) = ("flags".into(), "session~0~id~steady".into());
        world.submit(0, NewBatch { input, producer, sequence, ..batch(0, None) })
    };
    send(&mut world, "session~0~id~brief", 0).unwrap();
    for epoch in 0..12 {
        send(&mut world, "session~0~id~steady", epoch).unwrap();
        if epoch % 6 == 5 {
            assert_eq!(flag(&mut world, epoch), acknowledged(epoch));
        }
        close(&mut world);
    }
    assert_eq!(flag(&mut world, 5), Err(Failure::Forgotten));
    assert_eq!(send(&mut world, "session~0~id~brief", 0), Err(Failure::Forgotten));
    (0..5).for_each(|_| close(&mut world));
    assert_eq!(flag(&mut world, 20), Err(Failure::Forgotten));
    assert_eq!(send(&mut world, "session~0~id~brief", 1), Err(Failure::Forgotten));
}
