//! A bulk load keeps its claim to a checkpoint through any number of failures.
//!
//! A *bulk load* is an epoch whose input is large for the cluster, large beside the state that it
//! adds to, and over twice that of any recent epoch, so that steady input is never one. Until a
//! checkpoint covers it, any failure means computing it again, which can take far longer than a
//! recovery is promised to. So its close records that it is *unsaved*, and the nodes do not announce
//! it while it is.
//!
//! Every generation cuts its state at such an epoch, so any of them can save it. The invariant is
//! that while there is an unsaved bulk load that a running generation may compute, a checkpoint that
//! covers it is pending. That ends when one is sealed, or is abandoned because it cannot be stored.

use tidewater_progress::Epoch;

use super::{Changes, Checkpoint, State};
use crate::Cut;

/// Each close takes one part in this many off the largest epoch, which halves it in 710 epochs.
const PEAK_FADES_BY: u64 = 1024;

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
        let least = self.settings.bulk_bytes_per_node.saturating_mul(voters).max(earlier / 2);
        let record = self.epochs.entry(self.open).or_default();
        let peak = self.peak_epoch_bytes;
        self.peak_epoch_bytes = record.bytes.max(peak - peak.div_ceil(PEAK_FADES_BY));
        if is_first && record.bytes >= least && record.bytes / 2 > peak {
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

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// Which of these epochs are bulk loads on one node. Each is trimmed at once, as if by a
    /// checkpoint of no size, which is the state beside which an epoch looks largest.
    fn bulk_loads(megabytes: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let (mut state, changes) = (State::new(1), &mut Changes::default());
        state.settings.bulk_bytes_per_node = 8 << 20;
        let close = |megabytes| {
            let epoch = state.open;
            state.batch_bytes = megabytes * MB;
            state.epochs.entry(epoch).or_default().bytes = megabytes * MB;
            state.close_open_epoch(changes);
            state.trim_through(epoch, changes);
            state.unsaved_bulk_load.take().map(|it| it.0)
        };
        megabytes.into_iter().filter_map(close).collect()
    }

    #[test]
    fn steady_input_is_no_bulk_load_however_small_the_state() {
        let steady = [34, 30, 0, 0, 45].into_iter().cycle().take(10_000);
        assert_eq!(bulk_loads([170].into_iter().chain(steady.clone())), [0]);
        assert_eq!(bulk_loads(steady), [0], "nothing tells the very first epoch from a load");
    }

    #[test]
    fn nor_is_the_removal_of_what_was_loaded() {
        assert_eq!(bulk_loads([85].into_iter().chain([0; 600]).chain([85])), [0]);
    }

    #[test]
    fn a_second_load_is_one_again_once_the_first_is_long_past() {
        assert_eq!(bulk_loads([17_000].into_iter().chain([34; 1000]).chain([17_000])), [0, 1001]);
    }
}
