//! When nodes take their snapshots, during which they hear nothing.

use crate::checkpoints::finish;
use crate::world::*;

const EVERY: u64 = 200;

fn log_lengths(world: &World) -> [u64; 3] {
    [0, 1, 2].map(|node| world.ledger(node).statistics().log_entries)
}

/// How many nodes take a snapshot while that happens.
fn snapshots_during(world: &mut World, happen: impl FnOnce(&mut World)) -> usize {
    let before = log_lengths(world);
    happen(world);
    log_lengths(world).into_iter().zip(before).filter(|(now, before)| now < before).count()
}

#[test]
fn no_node_takes_a_snapshot_between_a_close_and_its_announcement() {
    let mut world = World::with(3, 0, |config| config.snapshot_every = EVERY);
    let mut in_lulls = 0;
    for epoch in 0..100 {
        assert_eq!(snapshots_during(&mut world, |world| finish(world, epoch)), 0, "epoch {epoch}");
        in_lulls += snapshots_during(&mut world, |world| world.run_for(millis(500)));
    }
    assert!((6..12).contains(&in_lulls), "{in_lulls} snapshots");
}

#[test]
fn a_log_is_trimmed_even_if_nothing_is_ever_announced() {
    let mut world = World::with(3, 0, |config| config.snapshot_every = EVERY);
    for epoch in 0..EVERY {
        world.close(0, epoch).unwrap();
        assert!(log_lengths(&world).iter().all(|&it| it < EVERY * 5 / 4));
    }
}
