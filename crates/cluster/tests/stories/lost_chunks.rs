//! A checkpoint whose own chunks are known to be lost does not take the place of what can be read.

use tidewater_cluster::Config;
use tidewater_cluster::ledger::{Build, NewBuild};

use crate::world::World;
use crate::{job, seconds};

/// The chunks that two nodes have saved are lost while the third has yet to give its own.
fn lose_chunks(tune: fn(&mut Config), begin: fn(&mut World), is_input_lost: bool) -> World {
    let mut world = World::new(3, tune);
    world.run_for(seconds(5));
    world.slow_saves(2, seconds(3));
    world.request(0, |node, now| node.submit(job::ballast(0), now)).unwrap();
    let input = world.node(0).ledger().state().copies_in_use().map(|(blob, _)| blob);
    let kept = Vec::from_iter(input.filter(|_| !is_input_lost));
    world.close_empty_epochs(0, 1);
    begin(&mut world);
    let pending = |world: &World| world.node(0).ledger().state().pending_checkpoint().cloned();
    world.run_until(|world| pending(world).is_some_and(|it| it.bytes() > 0));
    world.run_for(seconds(1));
    world.lose_for_good();
    world.delete_all_fragments_but(&kept);
    world.run_until(|world| world.node(0).status().unreadable_blobs > u64::from(is_input_lost));
    let cut = pending(&world).unwrap().cut();
    world.slow_saves(2, seconds(0));
    world.run_until(|world| pending(world).is_none_or(|it| it.cut() != cut));
    assert!(world.node(0).status().checkpoint.is_none(), "it was sealed");
    world
}

fn expect_a_sound_checkpoint(mut world: World) {
    world.run_for(seconds(2));
    assert!(!world.node(0).status().cannot_checkpoint);
    world.close_empty_epochs(0, 2);
    world.run_until(|world| world.node(0).status().checkpoint.is_some());
    (0..3).for_each(|node| world.kill(node));
    (0..3).for_each(|node| world.start(node));
    world.run_for(seconds(10));
    world.close_empty_epochs(0, 3);
    world.run_until(|world| world.node(0).ledger().state().unannounced().0 == 3);
    assert_eq!(world.node(0).status().unreadable_blobs, 0);
}

#[test]
fn a_checkpoint_whose_chunks_are_unreadable_is_given_up_and_the_next_saves_even_lost_input() {
    for is_input_lost in [false, true] {
        let tune = |config: &mut Config| config.checkpoints.every_epochs = 1;
        expect_a_sound_checkpoint(lose_chunks(tune, |_| (), is_input_lost));
    }
}

#[test]
fn a_bulk_load_does_not_wait_for_such_a_checkpoint() {
    let is_bulk = |world: &mut World| {
        assert!(world.node(0).ledger().state().unsaved_bulk_load().is_some());
    };
    let mut world =
        lose_chunks(|config| config.checkpoints.every_bytes_per_node = 50, is_bulk, false);
    world.run_until(|world| world.node(0).ledger().state().unannounced().0 == 1);
    expect_a_sound_checkpoint(world);
}

#[test]
fn a_job_change_saves_such_a_checkpoint_again() {
    let change_job = |world: &mut World| {
        let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
        world.request(0, |node, now| node.change_build(Some(new), now)).unwrap();
    };
    let mut world = lose_chunks(|_| (), change_job, false);
    world.run_until(|world| world.node(0).status().builds.build == Build(7));
    assert_eq!(world.node(0).status().unreadable_blobs, 0);
}

fn lose_all_during_a_job_change(does_input_return: bool, meanwhile: fn(&mut World)) {
    expect_the_new_build(back_after_losing_all(does_input_return, meanwhile));
}

fn back_after_losing_all(does_input_return: bool, meanwhile: fn(&mut World)) -> World {
    // The batches are more than a node's cache holds.
    let mut world = World::new(3, |config| config.ledger.max_pending_bytes = 2 << 20);
    world.run_for(seconds(5));
    world.slow_saves(2, seconds(3));
    for batch in (0..8).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(0, 1);
    let blobs = |world: &World| {
        Vec::from_iter(world.node(0).ledger().state().copies_in_use().map(|(blob, _)| blob))
    };
    let input = blobs(&world);
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    world.request(0, |node, now| node.change_build(Some(new), now)).unwrap();
    world.run_until(|world| blobs(world).len() > input.len());
    world.run_for(seconds(1));
    let chunks = Vec::from_iter(blobs(&world).into_iter().filter(|it| !input.contains(it)));
    let put_back = world.back_up_fragments();
    world.delete_all_fragments_but(&[]);
    world.run_until(|world| {
        world.node(0).ledger().state().checkpoints().unreadable_pending().is_some()
    });
    world.slow_saves(2, seconds(0));
    world.run_for(seconds(20));
    meanwhile(&mut world);

    put_back(&mut world, if does_input_return { &input } else { &chunks });
    world
}

fn expect_the_new_build(mut world: World) {
    world.run_until(|world| world.node(0).status().builds.build == Build(7));
    assert_eq!(world.node(0).status().unreadable_blobs, 0);
}

#[test]
fn a_job_change_whose_input_is_unreadable_too_goes_on_with_whichever_comes_back() {
    for does_input_return in [true, false] {
        lose_all_during_a_job_change(does_input_return, |_| ());
    }
}

#[test]
fn a_restart_does_not_drop_a_job_changes_unreadable_checkpoint_while_its_input_is_lost() {
    lose_all_during_a_job_change(false, |world| {
        world.kill(1);
        world.start(1);
        world.run_for(seconds(20));
    });
}

#[test]
fn whichever_comes_back_will_do_after_every_node_has_restarted() {
    fn restart(world: &mut World) {
        (0..3).for_each(|node| world.kill(node));
        (0..3).for_each(|node| world.start(node));
    }
    for does_input_return in [true, false] {
        let mut world = back_after_losing_all(does_input_return, |world| {
            restart(world);
            world.run_for(seconds(20));
        });
        // A node that has started without a fragment finds it only when it starts again.
        restart(&mut world);
        expect_the_new_build(world);
    }
}

/// The lost input is more than the nodes try to rebuild at once, and the save ends seconds after the loss.
#[test]
fn a_job_change_does_not_seal_lost_chunks_because_much_input_is_lost_too() {
    let mut world = World::new(3, |config| {
        config.ledger.max_pending_bytes = 2 << 20;
        config.checkpoints.every_bytes_per_node = 1 << 30;
    });
    world.run_for(seconds(5));
    world.slow_saves(2, seconds(3));
    for batch in (0..64).map(job::ballast) {
        world.request(0, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(0, 1);
    let state = |world: &World| world.node(0).ledger().state().clone();
    let input = Vec::from_iter(state(&world).copies_in_use().map(|(blob, _)| blob));
    let new = NewBuild { build: Build(7), gives_equal_answers: false, give_up: None };
    world.request(0, |node, now| node.change_build(Some(new), now)).unwrap();
    world.run_until(|world| state(world).pending_checkpoint().is_some_and(|it| it.bytes() > 0));
    world.run_for(seconds(1));
    let put_back = world.back_up_fragments();
    world.delete_all_fragments_but(&[]);
    world.run_for(seconds(3));
    world.slow_saves(2, seconds(0));
    world.run_for(seconds(20));
    assert!(world.node(0).status().checkpoint.is_none(), "it was sealed");
    put_back(&mut world, &input);
    expect_the_new_build(world);
}
