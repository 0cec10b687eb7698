//! A bulk load keeps its claim to a checkpoint through any number of failures.
//!
//! A *bulk load* is an epoch whose input is large, both for the cluster and beside all that came
//! before it. Until a checkpoint covers it, any failure means computing it again, which can take far
//! longer than a recovery is promised to. So its close records that it is *unsaved*, and the nodes
//! do not announce it while it is.
//!
//! Every generation cuts its state at such an epoch, so any of them can save it. The invariant is
//! that while there is an unsaved bulk load that a running generation may compute, a checkpoint that
//! covers it is pending. That ends when one is sealed, or is abandoned because it cannot be stored.

use tidewater_progress::Epoch;

use super::{Changes, Checkpoint, State};
use crate::Cut;

impl State {
    /// The bulk load that waits for its checkpoint. Neither it nor a later epoch may be announced.
    pub fn unsaved_bulk_load(&self) -> Option<Epoch> {
        self.unsaved_bulk_load
    }

    /// Decides whether the epoch that is closing is a bulk load. There is at most one between two
    /// sealed checkpoints. If each could take the checkpoint from the last, a run of them would never
    /// be announced; and if the last could not be saved, the next would only wait in vain.
    pub(super) fn recognize_bulk_load(&mut self) {
        let untrimmed = || self.epochs.range(..self.open).map(|(_, record)| record);
        let is_first = !untrimmed().any(|record| record.is_bulk_load);
        let earlier_input: u64 = untrimmed().map(|record| record.bytes).sum();
        let earlier = earlier_input + self.checkpoint().map_or(0, Checkpoint::bytes);
        let voters = self.membership.voter_count().into();
        let least = self.charter.bulk_bytes_per_node.saturating_mul(voters).max(earlier / 2);
        let record = self.epochs.entry(self.open).or_default();
        if is_first && record.bytes >= least {
            record.is_bulk_load = true;
            self.unsaved_bulk_load = Some(self.open);
        }
    }

    /// Restores the invariant after any command. The oldest generation is likely to be furthest on.
    pub(super) fn plan_for_bulk_load(&mut self, changes: &mut Changes) {
        let is_computable = |&epoch: &Epoch| !self.builds.is_fenced(epoch);
        let Some(epoch) = self.unsaved_bulk_load.filter(is_computable) else { return };
        let is_planned = self.pending.as_ref().is_some_and(|it| it.cut().epoch >= epoch);
        let running = self.generations.values().filter(|record| !record.members.is_empty());
        if !is_planned && let Some(generation) = running.map(|record| record.generation).min() {
            self.drop_pending_checkpoint(changes);
            self.plan_cut(generation, epoch, changes);
        }
    }

    /// The checkpoint at `cut` is sealed or abandoned, so no load that it covers waits any longer.
    pub(super) fn release_bulk_load(&mut self, cut: Cut) {
        self.unsaved_bulk_load.take_if(|epoch| *epoch <= cut.epoch);
    }
}
