//! Where a rollout's trial starts while the sealed checkpoint covers every epoch.

use tidewater_progress::Epoch;

use super::State;
use super::checkpoints::leaves_trial_no_epoch;
use crate::Cut;

impl State {
    /// The first epoch that the current build may work out answers about. Its job may vouch that all its builds answer
    /// alike about the epochs that closed in some format or a later one.
    pub fn first_answered(&self, alike_since: Option<u32>) -> Epoch {
        let (job_since, feed_since) = (self.builds.job_since, self.builds.feed_since);
        let vouched =
            self.formats_since.iter().find(|it| alike_since.is_some_and(|format| it.0 >= format));
        vouched.map_or(job_since, |it| it.1.min(job_since)).max(feed_since)
    }

    /// Whether a hold on `epoch` would be forgotten if every node stopped now, though the log could have it.
    pub fn lacks_hold(&self, epoch: Epoch) -> bool {
        self.format >= 17 && !self.holds.has(epoch)
    }

    /// The last epoch that has set the time back.
    pub fn last_set_back(&self) -> Option<Epoch> {
        self.sections.leaps.last_set_back()
    }

    /// Whether `epoch` closed during a load only on the word of tokens that may not send to every input.
    pub fn was_narrowly_loading(&self, epoch: Epoch) -> bool {
        self.sections.narrow_loads.has(epoch)
    }

    /// Where a trial would start, if that is before the sealed checkpoint: its first epoch, and its base.
    pub fn kept_for_trial(&self) -> Option<(Epoch, Option<Cut>)> {
        let unrecorded = self.announcements.unrecorded();
        let is_needed =
            leaves_trial_no_epoch(self.first_epoch(), unrecorded, &self.builds, self.format);
        self.checkpoints.untrimmed().latest_start().filter(|_| is_needed)
    }
}
