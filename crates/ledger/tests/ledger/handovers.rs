//! Passing from one build to another, where that meets checkpoints and bulk loads.

use tidewater_ledger::*;
use tidewater_progress::{Epoch, Generation};

use crate::checkpoints::start_generation;
use crate::world::*;

const UPGRADE: NewBuild = NewBuild { build: Build(7), gives_equal_answers: true, give_up: None };

fn take(world: &mut World, step: BuildStep) -> Answer {
    world.call(0, |ledger, now| ledger.take_build_step(step, now))
}

/// No node would ever save it, and no other checkpoint could be planned.
#[test]
fn no_checkpoint_is_planned_for_a_generation_that_has_just_been_stopped() {
    let mut world = World::new(3);
    start_generation(&mut world, None).unwrap();
    take(&mut world, BuildStep::Request(NewBuild { gives_equal_answers: false, ..UPGRADE }))
        .unwrap();
    let late = world.call(0, |ledger, now| ledger.plan_checkpoint(Generation(1), now));
    assert_eq!(late, Err(Failure::Superseded));
}

#[test]
fn a_bulk_load_that_the_old_build_will_never_compute_does_not_bar_an_upgrade() {
    let mut world = World::with(3, 0, |config| config.bulk_bytes_per_node = 1);
    world.close(0, 0).unwrap();
    world.submit(0, batch(1, None)).unwrap();
    world.close(0, 1).unwrap();
    assert_eq!(world.ledger(0).state().unsaved_bulk_load(), Some(Epoch(1)));
    let nothing = Err(Failure::Build(BuildObjection::NothingToCompare));
    assert_eq!(take(&mut world, BuildStep::Request(UPGRADE)), nothing, "saving it trims all");

    let giving_up = NewBuild { give_up: Some(Epoch(1)), ..UPGRADE };
    assert_eq!(take(&mut world, BuildStep::Request(giving_up)), Ok(Reply::Done));
    assert_eq!(take(&mut world, BuildStep::Request(UPGRADE)), Ok(Reply::Done), "it is fenced off");
}
