//! The fifth promise: what a cluster must have done, some time after its faults have stopped.

use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_dataflow::Epoch;

use crate::cluster::promise::Verdict;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::majority_of;

/// By the deadline, all that was stalled must finish, and new work after it.
pub fn finish_everything(
    sim: &mut Simulation,
    deadline: impl Fn(&Simulation) -> Duration + Copy,
) -> Verdict {
    let old_batches = sim.history.batches.len();
    sim.clients.is_winding_down = false;
    sim.wait_by(deadline, "new input to be accepted", |sim| {
        sim.history.batches[old_batches..].iter().any(|sent| sent.epoch().is_some())
    })?;
    sim.clients.is_winding_down = true;
    sim.wait_by(deadline, "batches in doubt to be settled", |sim| sim.clients.are_settled())?;
    let acknowledged = sim.history.batches.iter().filter_map(|sent| sent.epoch());
    let last = acknowledged.max().expect("a batch was just acknowledged");
    sim.wait_by(deadline, &format!("a majority to announce epoch {last}"), |sim| {
        let voters = sim.world.members.voters();
        let nodes = voters.iter().filter(|&&node| has_announced(sim, node, last));
        nodes.count() >= majority_of(voters)
    })?;
    sim.wait_by(deadline, &format!("epoch {last} to be read"), |sim| {
        let has_looked = sim.history.lookups.iter().any(|&(epoch, _)| epoch >= last);
        has_looked && sim.clients.subscribed_from > last
    })?;
    sim.check_disks()
}

fn has_announced(sim: &Simulation, id: NodeId, epoch: Epoch) -> bool {
    sim.world.is_serving(id)
        && sim.world.awake(id).is_some_and(|it| it.announcements().unannounced() > epoch)
}
