//! Every run of an epoch is told the same closing time, however far behind its replica is.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_cluster::ledger::Timestamp;
use tidewater_dataflow::{Dataflow, Epoch, Scope, Watch};

use crate::world::World;
use crate::{job, seconds};

const NODES: u32 = 12;

/// The job that keeps cargo, which counts the closes that have no time.
fn counting_timeless(timeless: Arc<AtomicUsize>) -> Dataflow {
    Arc::new(move |scope: &Scope| {
        job::keeping_cargo()(scope);
        let (closed_at, timeless) = (scope.closed_at(), timeless.clone());
        scope.epochs().unary::<()>("time", Watch::Nothing, move |input, _, _| {
            timeless.fetch_add(
                input.filter(|(it, _)| closed_at(it.epoch()).is_none()).count(),
                Relaxed,
            );
        });
    })
}

fn send_epochs(world: &mut World, node: u32, count: usize) -> Epoch {
    let mut send = |_| {
        let epoch = world.send_epoch(node);
        world.run_for(seconds(1));
        assert_eq!(world.node(node).status().builds.failure, None);
        epoch
    };
    (0..count).map(&mut send).max().unwrap()
}

#[test]
fn a_replica_that_is_behind_the_kept_closing_times_starts_again_and_halts_nothing() {
    let timeless = Arc::new(AtomicUsize::new(0));
    let mut world = World::running(counting_timeless(timeless.clone()), NODES, |config| {
        (config.replicas, config.checkpoints.every_epochs) = (2, 10);
        config.checkpoints.keeps_undo = false;
        (config.ledger.retained_epochs, config.ledger.keep) = (5, seconds(0));
    });
    (0..NODES).for_each(|it| world.act(it, |node, now| node.set_clock(Timestamp(1 << 40), now)));
    world.run_for(seconds(2));
    let leader = world.leader(0);
    for sequence in 0..32 {
        world.request(leader, |node, now| node.submit(job::cargo(sequence), now)).unwrap();
    }
    send_epochs(&mut world, leader, 20);

    // The restore takes a long round trip for each chunk, while the other replica seals checkpoints.
    world.slow_down((leader + 1) % NODES, 1, 347);
    world.kill_process((leader + 3) % NODES);
    let mut has_outlived_a_time = false;
    for _ in 0..40 {
        send_epochs(&mut world, leader, 1);
        let state = world.node(leader).ledger().state();
        has_outlived_a_time |= state.closed_at(state.checkpoints().first_untrimmed()).is_none()
            && state.checkpoints().first_untrimmed() < state.open_epoch();
    }
    assert!(has_outlived_a_time, "no epoch was kept for longer than its time");

    world.slow_down((leader + 1) % NODES, 1, 1);
    world.start((leader + 3) % NODES);
    world.act((leader + 3) % NODES, |node, now| node.set_clock(Timestamp(1 << 40), now));
    let last = send_epochs(&mut world, leader, 20);
    let status = world.node(leader).status();
    assert_eq!((status.announced_epoch, status.generations.len()), (Some(last), 2));
    assert_eq!(timeless.load(Relaxed), 0, "epochs were computed without their times");
}
