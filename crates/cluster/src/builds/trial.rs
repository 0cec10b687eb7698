//! Decides when a rollout's shadow has matched enough announcements to take over.

use std::time::Duration;

use tidewater_ledger::{BuildStep, Checkpoint, Cut, GenerationRecord};
use tidewater_progress::{Epoch, WorkerId};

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

/// Whether a seal now could leave the build that a rollout has left to take over again above a checkpoint that it
/// has never loaded, and may be unable to. Its trial begins from the sealed one, so the newcomer's first waits for
/// a trial that is running. It is also summarized last, so that none begins before it is sealed.
pub(crate) fn may_strand_old_build(cx: &Context) -> bool {
    let (state, builds) = (cx.state(), cx.state().builds());
    let is_first = state.newcomer() == Some(builds.current)
        && state.checkpoint().and_then(Checkpoint::build) != Some(builds.current);
    let is_tried = builds.candidate().is_some()
        && cx.generations_and_shadows().any(|it| builds.is_shadow(it.generation));
    let lacks_chunks =
        |it: &Checkpoint| !(0..cx.config.workers).all(|worker| it.has_all_of(WorkerId(worker)));
    is_first && (is_tried || state.pending_checkpoint().is_some_and(lacks_chunks))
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
