//! Makes members guess wrongly, by cutting the leader off with a minority until another has been elected.
//!
//! A close that it logs meanwhile reaches only that minority, and is then replaced. Random faults seldom
//! bring that about while the misled members keep their workers.

use tidewater_cluster::NodeId;

use crate::cluster::promise::Verdict;
use crate::cluster::random::{millis, seconds};
use crate::cluster::simulation::Simulation;

const PARTITIONS: usize = 4;

/// Does nothing unless the scenario is about guesses.
pub fn lose_some_closes(sim: &mut Simulation) -> Verdict {
    if sim.world.scenario.times_seen.is_none() {
        return Ok(());
    }
    for _ in 0..PARTITIONS {
        let calm = seconds(6) + sim.world.random.up_to(seconds(1));
        sim.run_for(calm)?;
        let world = &mut sim.world;
        let Some(leader) = world.leader() else { continue };
        let mut nodes = Vec::from_iter((0..world.scenario.machines()).map(NodeId));
        world.random.shuffle(&mut nodes);
        nodes.sort_by_key(|&node| node != leader);
        let (minority, majority) = nodes.split_at((nodes.len() - 1) / 2);
        let until = world.now() + millis(1200) + world.random.up_to(millis(600));
        for (&one, &other) in minority.iter().flat_map(|it| majority.iter().map(move |to| (it, to)))
        {
            for (from, to) in [(one, other), (other, one)] {
                let path = world.network.path(from, to);
                path.cut_until = path.cut_until.max(until);
            }
        }
    }
    Ok(())
}
