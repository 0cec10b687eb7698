//! Holds back the announcement of a bulk load until its checkpoint is sealed.
//!
//! Until then any failure means doing the whole load again, which can take far longer than a
//! recovery is promised to. Clients take the announcement as the sign that the cluster is in
//! service, so the checkpoint is made part of the load, and saved at full speed.

use std::time::Duration;

use tidewater_progress::Epoch;

use crate::Announcement;
use crate::context::Context;
use crate::outlay::is_bulk_load;

/// A checkpoint is waited for as long as its epoch took to compute, and at least this long. If that
/// is not enough at full speed, it is finished at the usual pace.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Embargo {
    /// The bulk load's announcement and any that followed, in the order in which they came.
    withheld: Vec<Announcement>,
    /// The last epoch to be held back, and until when. None is held twice.
    terms: Option<(Epoch, Duration)>,
}

impl Embargo {
    /// Considers an epoch that has just completed, so long after its close.
    pub fn consider(&mut self, cx: &Context, epoch: Epoch, took: Duration) {
        let is_new = self.terms.is_none_or(|(last, _)| last < epoch);
        if is_new && took > cx.config.slow_epoch && is_bulk_load(cx, epoch) {
            self.terms = Some((epoch, cx.now + took.max(LEAST_PATIENCE)));
        }
    }

    /// The first epoch that may not be announced for now.
    pub fn first_withheld(&self, cx: &Context) -> Option<Epoch> {
        let (epoch, until) = self.terms?;
        let cut = cx.state().pending_checkpoint()?.cut();
        (cut.epoch == epoch && cx.now < until).then_some(epoch)
    }

    /// When it will end at the latest, if it is in force.
    pub fn ends_by(&self, cx: &Context) -> Option<Duration> {
        self.first_withheld(cx).and(self.terms).map(|(_, until)| until)
    }

    /// Keeps the announcement for later, if it falls under the embargo.
    pub fn withholds(&mut self, cx: &Context, announcement: Announcement) -> bool {
        let applies = self.first_withheld(cx).is_some_and(|first| announcement.epoch >= first);
        self.withheld.extend(applies.then_some(announcement));
        applies
    }

    pub fn get(&self, epoch: Epoch) -> Option<Announcement> {
        self.withheld.iter().copied().find(|announcement| announcement.epoch == epoch)
    }

    /// What was withheld, once it no longer is.
    pub fn lift(&mut self, cx: &Context) -> Vec<Announcement> {
        match self.first_withheld(cx) {
            Some(_) => Vec::new(),
            None => std::mem::take(&mut self.withheld),
        }
    }
}
