//! However long faults last, a recovery has only so much to do.

use std::time::Duration;

use tidewater_cluster::{Config, NewBatch};
use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

fn on_a_timer(config: &mut Config) {
    config.ledger.epoch_every = Some(Duration::from_millis(100));
}

fn open(world: &World) -> u64 {
    world.node(0).ledger().state().open_epoch().0
}

fn backlog(world: &World) -> u64 {
    open(world) - world.node(0).ledger().state().unannounced().0
}

fn stall(world: &mut World, is_stalled: bool) {
    (0..3).for_each(|node| world.slow_down(node, if is_stalled { u64::MAX } else { 1 }, 1));
}

#[test]
fn timer_epochs_do_not_pile_up_during_a_stall_whoever_leads() {
    let mut world = World::running(job::hearing_closes(), 3, on_a_timer);
    world.run_for(seconds(2));
    for _ in 0..4 {
        stall(&mut world, true);
        world.run_for(seconds(15));
        assert_eq!(backlog(&world), 21);
        let leader = world.leader(0);
        world.kill(leader);
        world.start(leader);
    }
    stall(&mut world, false);
    world.run_until(|world| world.node(0).serving().is_ok() && backlog(world) == 0);
    world.run_for(seconds(10));
    let before = open(&world);
    world.run_for(seconds(5));
    assert_eq!(open(&world) - before, 50, "the timer keeps its period again");
}

#[test]
fn a_timer_that_waits_holds_back_neither_acknowledged_input_nor_a_request_to_close() {
    let mut world = World::running(job::hearing_closes(), 3, on_a_timer);
    stall(&mut world, true);
    world.run_until(|world| backlog(world) == 15);
    let epoch = Epoch(open(&world) + 15);
    let batch = NewBatch { epoch: Some(epoch), ..job::ballast_of(1, 0) };
    world.request(0, |node, now| node.submit(batch, now)).unwrap();
    world.run_for(seconds(10));
    assert_eq!(open(&world), epoch.0 + 1);
    world.close(0, epoch.next());
    assert_eq!(open(&world), epoch.0 + 2);
}
