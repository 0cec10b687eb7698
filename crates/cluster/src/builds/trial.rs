//! Decides when a rollout's shadow has matched enough announcements to take over.

use std::time::Duration;

use tidewater_ledger::{BuildStep, Cut, GenerationRecord};
use tidewater_progress::Epoch;

use crate::context::Context;
use crate::placement::first_epoch;
use crate::timing::{REPEAT_EVERY, WAIT_FOR_CLOSE};

/// How many epochs a new build is tried on, unless announcements pause first.
pub(super) const TRIAL_EPOCHS: u64 = 20;

/// Whether to seal the checkpoint at `cut` would leave a rollout's trial no epoch to match. Either build may
/// need one at any moment, when the other has just lost the nodes to compute it.
pub(crate) fn is_seal_put_off(cx: &Context, cut: Cut) -> bool {
    let (state, builds) = (cx.state(), cx.state().builds());
    builds.rollout.is_some()
        && state.announcements().unrecorded() <= cut.epoch.next()
        && builds.fence.is_none()
        && state.unreadable_blobs() == 0
}

#[derive(Default)]
pub(crate) struct Trial {
    /// The first epoch that is not recorded, and since when it has been.
    unrecorded: Option<(Epoch, Duration)>,
    next_at: Duration,
}

impl Trial {
    /// What the root of a `shadow` is to tell the ledger now, having matched the epochs `before` that one.
    pub fn step(
        &mut self,
        cx: &Context,
        shadow: &GenerationRecord,
        before: Epoch,
    ) -> Option<BuildStep> {
        let (builds, unrecorded) = (cx.state().builds(), cx.state().announcements().unrecorded());
        if self.unrecorded.take_if(|it| it.0 != unrecorded).is_some() {
            self.next_at = cx.now;
        }
        let (_, since) = *self.unrecorded.get_or_insert((unrecorded, cx.now));
        let are_more_coming = cx.now < since + WAIT_FOR_CLOSE && cx.generations().count() > 0;
        let needed = if are_more_coming { TRIAL_EPOCHS } else { unrecorded.0.min(1) };
        let matched = before.0.saturating_sub(first_epoch(shadow).max(builds.feed_since).0);
        let has_passed = builds.candidate().is_some() && before >= unrecorded && matched >= needed;
        (has_passed && cx.now >= self.next_at).then(|| {
            self.next_at = cx.now + REPEAT_EVERY;
            let replica = shadow.replica % cx.config.replicas;
            BuildStep::Matched { shadow: shadow.generation, before, replica }
        })
    }
}
