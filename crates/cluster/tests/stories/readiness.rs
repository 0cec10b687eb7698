//! A node that says that it is ready has got the answers that were announced.

use std::time::Duration;

use crate::job;
use crate::world::World;

#[test]
fn a_node_whose_replay_gives_other_digests_is_not_ready_before_the_job_has_halted() {
    let mut world = World::new(1, |_| {});
    world.finish_epochs(0, 2);
    world.kill(0);
    world.slow_syncs(Duration::from_millis(500));
    world.start_running(0, job::counting_by(2));
    world.run_until(|world| {
        let has_halted = world.node(0).status().builds.failure.is_some();
        assert!(has_halted || world.node(0).ready(world.now).is_err());
        has_halted
    });
}
