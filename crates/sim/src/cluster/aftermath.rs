//! A fourth act, for some runs: every machine comes back, and the cluster must become whole again.
//!
//! None of the five promises covers this. But a cluster that never repairs, never takes a machine
//! back or never frees its disks would keep them only until the next fault.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_cluster::NodeId;
use tidewater_cluster::ledger::BlobId;

use super::Promise;
use super::dice::seconds;
use super::promises::Verdict;
use super::world::World;

/// Fragments are checked at about ten a second, and a spoiled one is repaired only once found.
pub(super) const REBUILT_WITHIN: Duration = seconds(300);

/// The longest probation of a node that kept failing, and then the wait for a checkpoint.
const SEATED_WITHIN: Duration = seconds(450);

/// An orphan expires after 60 seconds.
const SWEPT_WITHIN: Duration = seconds(90);

impl World {
    pub(super) fn become_whole(&mut self) -> Verdict {
        self.bring_everyone_back();
        (self.clients.healed, self.clients.is_winding_down) = (None, false);
        let litter = self.litter();
        let (began, epoch) = (self.now(), self.history.open);
        self.wait_until(began + REBUILT_WITHIN, "the resizing to end", |it| {
            !it.operator.is_changing()
        })?;
        self.wait("every node to catch up", |world| world.all(World::vouches))?;
        self.wait_until(began + REBUILT_WITHIN, "every disk to be rebuilt", |world| {
            world.all(|world, node| world.machines[node.index()].disk.damage.is_none())
        })?;
        self.wait_until(began + SEATED_WITHIN, "every node to have a seat", |world| {
            world.all(|world, node| world.seated(node).is_some())
        })?;
        self.wait_until(self.now() + SWEPT_WITHIN, "old fragments to be deleted", |world| {
            world.litter().is_disjoint(&litter)
        })?;
        let due = epoch.0 + 2 * self.scenario.config.checkpoints.every_epochs + 10;
        let is_trimmed = self.history.open.0 < due || self.audit.first_epoch() > epoch;
        self.coverage.count("clusters made whole again");
        Promise::Completion.require(is_trimmed, || format!("epoch {epoch} was never trimmed"))?;
        self.check_disks()
    }

    /// The fragments on any disk that the ledger has no use for.
    fn litter(&self) -> BTreeSet<(NodeId, BlobId)> {
        let on_disk = |node: NodeId| {
            let fragments = self.machines[node.index()].disk.fragments();
            fragments.filter(|&blob| !self.audit.refers_to(blob)).map(move |blob| (node, blob))
        };
        self.operator.members().into_iter().flat_map(on_disk).collect()
    }
}
