//! A later phase, for some runs: every machine comes back, and the cluster must become whole again.
//!
//! None of the five promises covers this. But a cluster that never repairs, never takes a machine
//! back or never frees its disks would keep them only until the next fault.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::BlobId;
use tidewater_dataflow::Epoch;

use crate::cluster::promise::{Promise, Verdict};
use crate::cluster::random::seconds;
use crate::cluster::simulation::Simulation;
use crate::cluster::world::World;

/// Fragments are checked at about ten a second, and a corrupt one is repaired only once found.
pub const REBUILT_WITHIN: Duration = seconds(300);

/// The longest back-off of a node that kept failing, and then the wait for a checkpoint.
const AT_WORK_WITHIN: Duration = seconds(450);

/// An orphan expires after 60 seconds.
const SWEPT_WITHIN: Duration = seconds(90);

pub fn repair_everything(sim: &mut Simulation) -> Verdict {
    let epoch = sim.history.open;
    bring_everything_back(sim)?;
    sim.world.coverage.count("clusters made whole again");
    Promise::Completion
        .require(!is_trim_overdue(sim, epoch), || format!("epoch {epoch} was never trimmed"))
}

/// Whether the ledger still has `epoch`, though enough epochs for two checkpoints have followed it.
fn is_trim_overdue(sim: &Simulation, epoch: Epoch) -> bool {
    let due = epoch.0 + 2 * sim.world.scenario.config.checkpoints.every_epochs + 10;
    sim.history.open.0 >= due && sim.audit.first_epoch() <= epoch
}

/// Makes the cluster whole, without asking for a checkpoint meanwhile.
pub fn bring_everything_back(sim: &mut Simulation) -> Verdict {
    sim.nemesis.heal_everything(&mut sim.world);
    (sim.clients.healed, sim.clients.is_winding_down) = (None, false);
    let old_garbage = garbage(sim);
    let began = sim.now();
    let rebuilt_by = began + REBUILT_WITHIN + sim.world.scenario.extra_time();
    sim.wait_until(rebuilt_by, "the resizing to end", |sim| !sim.world.members.is_changing())?;
    sim.wait("every node to catch up", |sim| sim.world.all(World::is_serving))?;
    sim.wait_until(rebuilt_by, "every disk to be rebuilt", |sim| {
        sim.world.all(|world, node| world.machines[node.index()].disk.damage.is_none())
    })?;
    let at_work_within = AT_WORK_WITHIN + sim.world.scenario.extra_time();
    sim.wait_until(began + at_work_within, "every node to have workers", |sim| {
        sim.world.are_all_at_work()
    })?;
    sim.wait_until(sim.now() + SWEPT_WITHIN, "old fragments to be deleted", |sim| {
        garbage(sim).is_disjoint(&old_garbage)
    })?;
    sim.audit.check_whole_nodes(&sim.world)?;
    sim.check_disks()
}

/// The fragments on any disk that the ledger has no use for.
fn garbage(sim: &Simulation) -> BTreeSet<(NodeId, BlobId)> {
    let on_disk = |node: NodeId| {
        let fragments = sim.world.machines[node.index()].disk.fragments();
        fragments.filter(|&blob| !sim.audit.refers_to(blob)).map(move |blob| (node, blob))
    };
    sim.world.members.all().into_iter().flat_map(on_disk).collect()
}
