//! A state that has filled the disks, and then shrinks with no input.

use tidewater_cluster::{Backpressure, NewBatch};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

const RETAINED_EPOCHS: u64 = 20;
const EXPIRY: Epoch = Epoch(80);

fn takes(world: &mut World, batch: &NewBatch) -> bool {
    world.request(0, |node, now| node.submit(batch.clone(), now)).is_ok()
}

fn pass_an_epoch(world: &mut World) {
    world.close_empty_epoch(0);
    world.run_for(seconds(1));
}

/// History fills the disks, and then all but one row in `kept_one_in` expire.
fn fill_and_expire(nodes: u32, mebibytes: usize, kept_one_in: u64) {
    let mut world = World::running(job::keeping_history(EXPIRY, kept_one_in), nodes, |config| {
        (config.checkpoints.every_epochs, config.ledger.retained_epochs) = (3, RETAINED_EPOCHS);
    });
    world.limit_disks(mebibytes << 20);
    let mut cargo = (0..).map(|it| job::cargo_of(64, it)).peekable();
    while world.node(0).status().open_epoch < EXPIRY {
        (0..2).for_each(|_| _ = cargo.next_if(|it| takes(&mut world, it)));
        pass_an_epoch(&mut world);
    }
    let refusal = world.node(0).admission();
    assert!(matches!(refusal, Err(Backpressure::Outgrown { .. })), "the disks are not full");
    assert!(world.disk_room(0) < (mebibytes << 20) / 5, "input stopped too soon");

    let generations = world.generations.len();
    (0..RETAINED_EPOCHS).for_each(|_| pass_an_epoch(&mut world));
    assert!(cargo.take(16).all(|it| takes(&mut world, &it)), "input stays refused");
    assert_eq!(world.generations.len(), generations);
}

#[test]
fn input_is_taken_again_once_the_history_that_filled_the_disks_has_expired() {
    for (nodes, mebibytes, kept_one_in) in [(3, 9, 1000), (3, 12, 12), (5, 9, 12)] {
        fill_and_expire(nodes, mebibytes, kept_one_in);
    }
}

#[test]
#[should_panic(expected = "input stays refused")]
fn known_bug_a_state_that_has_filled_the_disks_and_shrinks_to_a_third_cannot_be_saved() {
    fill_and_expire(3, 9, 3);
}
