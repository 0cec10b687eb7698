//! Passing from one build to another, where that meets checkpoints and bulk loads.

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::checkpoints::{almost_checkpoint, announce, finish, save, start_generation};
use crate::world::*;

const UPGRADE: NewBuild = NewBuild { build: Build(7), gives_equal_answers: true, give_up: None };

fn take(world: &mut World, step: BuildStep) -> Answer {
    world.call(0, |ledger, now| ledger.take_build_step(step, now))
}

fn ask(world: &mut World, new: NewBuild) -> Answer {
    let resumes = world.ledger(0).state().builds().resumes;
    take(world, BuildStep::Request { new, resumes })
}

/// No node would ever save it, and no other checkpoint could be planned.
#[test]
fn no_checkpoint_is_planned_for_a_generation_that_has_just_been_stopped() {
    let mut world = World::new(3);
    start_generation(&mut world, None).unwrap();
    ask(&mut world, NewBuild { gives_equal_answers: false, ..UPGRADE }).unwrap();
    let late = world.call(0, |ledger, now| ledger.plan_checkpoint(Generation(1), now));
    assert_eq!(late, Err(Failure::Superseded));
}

#[test]
fn a_build_that_takes_over_with_no_trial_leaves_the_way_back_until_it_has_announced_an_epoch() {
    let mut world = World::with(3, 0, |config| config.format = FORMAT - 1);
    start_generation(&mut world, None).unwrap();
    let cut = almost_checkpoint(&mut world, 0);
    save(&mut world, cut, 1, 0, false).unwrap();
    ask(&mut world, NewBuild { gives_equal_answers: false, ..UPGRADE }).unwrap();
    (world.config.build, world.config.format) = (UPGRADE.build, FORMAT);
    (0..3).for_each(|node| world.start(node));
    world.run_for(seconds(10));
    let state = world.ledger(0).state();
    assert_eq!((state.builds().current, state.format()), (UPGRADE.build, FORMAT - 1));
    finish(&mut world, 1);
    world.run_for(seconds(1));
    assert_eq!(world.ledger(0).state().format(), FORMAT);
}

#[test]
fn a_bulk_load_need_be_no_larger_on_many_nodes_than_on_sixteen() {
    let per_node = batch(1, None).payload.len() as u64 / 16;
    let mut world = World::with(32, 0, move |config| config.bulk_bytes_per_node = per_node);
    world.submit(0, batch(1, None)).unwrap();
    world.close(0, 0).unwrap();
    assert_eq!(world.ledger(0).state().unsaved_bulk_load(), Some(Epoch(0)));
}

#[test]
fn a_bulk_load_that_the_old_build_will_never_compute_does_not_bar_an_upgrade() {
    let mut world = World::with(3, 0, |config| config.bulk_bytes_per_node = 1);
    world.close(0, 0).unwrap();
    world.submit(0, batch(1, None)).unwrap();
    world.close(0, 1).unwrap();
    assert_eq!(world.ledger(0).state().unsaved_bulk_load(), Some(Epoch(1)));
    let nothing = Err(Failure::Build(BuildObjection::NothingToCompare));
    assert_eq!(ask(&mut world, UPGRADE), nothing, "saving it trims all");

    let giving_up = NewBuild { give_up: Some(Epoch(1)), ..UPGRADE };
    assert_eq!(ask(&mut world, giving_up), Ok(Reply::Done));
    assert_eq!(ask(&mut world, UPGRADE), Ok(Reply::Done), "it is fenced off");
}

#[test]
fn an_epoch_is_announced_once_when_closed_and_only_by_a_run_that_goes_on_and_has_agreed_so_far() {
    let mut world = World::new(3);
    finish(&mut world, 0);
    let next = Computed { epoch: Epoch(1), digest: 9, ..Computed::default() };
    let record = |world: &mut World, computed| {
        world.call(0, |ledger, now| ledger.record(Generation(1), vec![computed], now)).ok();
        world.ledger(0).state().announcements().latest().map(|it| (it.epoch.0, it.digest))
    };
    assert_eq!(record(&mut world, next), Some((0, 0)), "it has not closed");
    world.close(0, 1).unwrap();
    assert_eq!(record(&mut world, Computed { epoch: Epoch(0), ..next }), Some((0, 0)));
    let follows = Chain::default().extended(1, 1);
    assert_eq!(record(&mut world, Computed { follows, ..next }), Some((0, 0)));
    ask(&mut world, NewBuild { give_up: Some(Epoch(1)), ..UPGRADE }).unwrap();
    assert_eq!(record(&mut world, next), Some((0, 0)), "it has been given up");
}

/// The new build would replay that epoch in its own way, and every earlier feed would be lost.
#[test]
fn an_announced_epoch_is_given_up_only_if_a_handover_may_be_stuck_in_its_replay() {
    let change = NewBuild { gives_equal_answers: false, ..UPGRADE };
    let give_up =
        |world: &mut World, epoch| ask(world, NewBuild { give_up: Some(Epoch(epoch)), ..change });
    let too_late = |epoch| Err(Failure::Build(BuildObjection::Announced(Epoch(epoch))));
    let mut world = World::new(3);
    (0..2).for_each(|epoch| finish(&mut world, epoch));
    world.close(0, 2).unwrap();
    let failure = JobFailure {
        operator: None,
        epoch: Epoch(2),
        message: String::new(),
        is_repeated: true,
        kind: FailureKind::Computing,
    };
    take(&mut world, BuildStep::Failed(Generation(1), failure)).unwrap();
    assert_eq!(give_up(&mut world, 1), too_late(1), "the job has halted at a later one");

    take(&mut world, BuildStep::Resume).unwrap();
    ask(&mut world, change).unwrap();
    announce(&mut world).unwrap();
    assert_eq!(give_up(&mut world, 2), too_late(2), "it was only slow");
    assert_eq!(give_up(&mut world, 1), Ok(Reply::Done));
    assert_eq!(world.ledger(0).state().builds().current, change.build);
}
