//! A large epoch, while one member receives far more slowly than the rest.
//! See `journal/bugs/thin-link-holds-up-a-large-epoch.md`.

use std::time::Duration;

use tidewater_progress::Epoch;

use crate::world::World;
use crate::{job, seconds};

const NODES: u32 = 5;
/// The members of each replica.
const FIRST: [u32; 3] = [0, 2, 4];
const SECOND: [u32; 2] = [1, 3];

/// Sends an epoch of 70 MB to `taker`, and says how long after its close it is announced.
fn large_epoch(down: Option<u32>, thin: u32, megabits: u64, taker: u32) -> Duration {
    let mut world = World::running(job::passing_freight(), NODES, |config| {
        (config.replicas, config.checkpoints.chunk_bytes) = (2, 4 << 20);
    });
    world.run_for(seconds(5));
    down.into_iter().for_each(|node| world.kill(node));
    world.run_for(seconds(10));
    assert_eq!(world.node(taker).status().generations.len(), if down.is_some() { 1 } else { 2 });
    world.cap_downlink(thin, megabits);
    for (sequence, megabytes) in (0..).zip([31, 4, 4, 31]) {
        let batch = job::freight(megabytes, sequence);
        world.request(taker, |node, now| node.submit(batch, now)).unwrap();
    }
    world.close_empty_epochs(taker, 1);
    let closed_at = world.now;
    while world.node(taker).announcements().get(Epoch(0)).is_none() {
        assert!(world.now < closed_at + seconds(120), "the epoch never ends");
        world.run_for(Duration::from_millis(100));
    }
    world.now - closed_at
}

/// Tries each of the `members` on a link of 20 Mbit/s, with the input sent to each sound node.
fn expect_no_late_epoch(down: Option<u32>, members: &[u32]) {
    for &thin in members.iter().rev() {
        for taker in (0..NODES).rev().filter(|&node| node != thin && Some(node) != down) {
            let took = large_epoch(down, thin, 20, taker);
            assert!(took < seconds(30), "a sound majority waited for node {thin}, for {took:?}");
        }
    }
}

#[test]
fn a_large_epoch_is_quick_if_the_slowest_member_receives_a_gigabit_a_second() {
    for down in [None, Some(SECOND[0])] {
        assert!(large_epoch(down, FIRST[2], 1000, SECOND[1]) < seconds(2));
    }
}

#[test]
fn a_member_on_a_thin_link_does_not_hold_up_a_large_epoch() {
    expect_no_late_epoch(Some(SECOND[0]), &FIRST);
}

#[test]
fn a_sound_replica_does_not_wait_with_a_bulk_load_for_one_on_a_thin_link() {
    expect_no_late_epoch(None, &SECOND);
}
