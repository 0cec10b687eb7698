//! Where a rollout's trial starts while the sealed checkpoint covers every epoch.

use tidewater_progress::Epoch;

use super::State;
use super::checkpoints::leaves_trial_no_epoch;
use crate::Cut;

impl State {
    /// Where a trial would start, if that is before the sealed checkpoint: its first epoch, and its base.
    pub fn kept_for_trial(&self) -> Option<(Epoch, Option<Cut>)> {
        let unrecorded = self.announcements.unrecorded();
        let is_needed =
            leaves_trial_no_epoch(self.first_epoch(), unrecorded, &self.builds, self.format);
        self.checkpoints.untrimmed().latest_start().filter(|_| is_needed)
    }
}
